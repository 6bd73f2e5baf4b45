//! A text file with a sample of every variant of some types. Each line has four cells: the type, the
//! route to the variant, the value spelled out, and its encoding.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Write;

use baton_proto::Version;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::specimen;

pub struct Sheet<'a> {
    version: Version,
    /// An earlier version's lines, which are checked. The newest's are made afresh instead.
    pinned: Option<&'a str>,
    lines: String,
}

/// How a type is encoded, as one line of text.
pub trait Encoding<T> {
    fn encode(&self, value: &T) -> String;
    fn decode(&self, text: &str) -> Option<T>;
}

pub struct Postcard;

impl<'a> Sheet<'a> {
    pub(crate) fn new(version: Version, pinned: Option<&'a str>) -> Self {
        Self { version, pinned, lines: String::new() }
    }

    /// Of an earlier version, it has the pinned lines as this build would write them.
    pub(crate) fn into_lines(self) -> String {
        self.lines
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// A type that may gain `Since` fields.
    pub fn add<T: DeserializeOwned>(&mut self, name: &str, encoding: impl Encoding<T>) {
        self.version.coding(|| self.add_fixed(name, encoding));
    }

    /// A type that is encoded with no word of its version, and so can't.
    pub fn add_fixed<T: DeserializeOwned>(&mut self, name: &str, encoding: impl Encoding<T>) {
        let make = |route: &[usize]| {
            specimen::make::<T>(route).unwrap_or_else(|error| panic!("{name} {route:?}: {error}"))
        };
        if self.pinned.is_some() {
            for [_, route, _, old] in self.pinned_lines(name) {
                let steps: Vec<_> = route.split_terminator('.').flat_map(str::parse).collect();
                let (value, made) = make(&steps);
                let new = encoding.encode(&value);
                // JSON may have gained keys, as long as the old text is still read aright.
                let is_read = encoding.decode(old).is_some_and(|it| encoding.encode(&it) == new);
                self.push([name, route, &made.text, if is_read { old } else { &new }]);
            }
            return;
        }
        let (mut routes, mut seen) = (VecDeque::from([Vec::new()]), BTreeSet::new());
        while let Some(route) = routes.pop_front() {
            let (value, made) = make(&route);
            for (at, fork) in made.forks.iter().enumerate().filter(|(_, it)| seen.insert(it.kind)) {
                let before = || (0..at).map(|step| route.get(step).copied().unwrap_or(0));
                routes.extend((1..fork.variants).map(|index| before().chain([index]).collect()));
            }
            let route: String = route.iter().map(|index| format!("{index}.")).collect();
            self.push([name, &route, &made.text, &encoding.encode(&value)]);
        }
    }

    /// Something that is laid out by hand.
    pub fn add_text(&mut self, name: &str, text: &str) {
        if self.pinned.is_none() || !self.pinned_lines(name).is_empty() {
            self.push([name, "", "", text]);
        }
    }

    /// What `run` makes of each input. An earlier version's inputs are those that it has pinned.
    pub fn add_runs(
        &mut self,
        name: &str,
        inputs: impl FnOnce() -> Vec<String>,
        run: impl Fn(&str) -> String,
    ) {
        let inputs = match self.pinned {
            Some(_) => self.pinned_lines(name).iter().map(|cells| cells[2].to_owned()).collect(),
            None => self.version.coding(inputs),
        };
        for input in inputs {
            let result = self.version.coding(|| run(&input));
            self.push([name, "", &input, &result]);
        }
    }

    fn pinned_lines(&self, name: &str) -> Vec<[&'a str; 4]> {
        let cells = |line: &'a str| line.split('\t').collect::<Vec<_>>().try_into().ok();
        let lines = self.pinned.into_iter().flat_map(str::lines).filter_map(cells);
        lines.filter(|cells: &[&str; 4]| cells[0] == name).collect()
    }

    fn push(&mut self, cells: [&str; 4]) {
        writeln!(self.lines, "{}", cells.join("\t")).expect("a string takes anything");
    }
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

impl<T: Serialize + DeserializeOwned> Encoding<T> for Postcard {
    fn encode(&self, value: &T) -> String {
        hex(&postcard::to_stdvec(value).expect("it is plain data"))
    }

    fn decode(&self, text: &str) -> Option<T> {
        let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
        let bytes: Vec<_> = (0..text.len()).step_by(2).map(byte).collect::<Option<_>>()?;
        postcard::take_from_bytes(&bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|it| it.0)
    }
}

impl<T, E: Fn(&T) -> String, D: Fn(&str) -> Option<T>> Encoding<T> for (E, D) {
    fn encode(&self, value: &T) -> String {
        self.0(value)
    }

    fn decode(&self, text: &str) -> Option<T> {
        self.1(text)
    }
}
