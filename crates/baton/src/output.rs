//! Tables for people, JSON for scripts.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use comfy_table::Table;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::error::Error;

/// How a progress bar spells its position, if that is in bytes.
pub const BYTES: &str = "{bytes} of {total_bytes}";

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

/// Something that has a line in a table.
pub trait Row {
    const HEADER: &[&str];

    fn cells(&self) -> Vec<String>;
}

impl Output {
    /// Prints the value as JSON, or the text that describes it.
    pub fn show<T: Serialize>(
        self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> Result<(), Error> {
        if self.json {
            print(&serde_json::to_string_pretty(value).map_err(io::Error::from)?)
        } else {
            print(&text(value))
        }
    }

    pub fn list<T: Serialize + Row>(self, items: Vec<T>) -> Result<(), Error> {
        self.show(&items, |items| table(items))
    }

    pub fn one<T: Serialize + Row>(self, item: T) -> Result<(), Error> {
        self.show(&item, |item| table([item]))
    }

    /// For a command whose only result is that it is done.
    pub fn done(self, news: String) -> Result<(), Error> {
        self.show(&serde_json::json!({}), |_| news)
    }

    /// A bar on stderr, if that is a terminal. `count` is how it spells its position.
    pub fn progress(self, label: String, length: u64, count: &str) -> ProgressBar {
        if self.json {
            return ProgressBar::hidden();
        }
        let template = format!("{{msg}} [{{bar:30}}] {count}, {{elapsed}}");
        let style = ProgressStyle::with_template(&template).expect("the template is valid");
        ProgressBar::new(length).with_style(style.progress_chars("=> ")).with_message(label)
    }
}

/// Unlike `println!`, this does not panic when the reader is `head`.
pub fn print(text: &str) -> Result<(), Error> {
    match writeln!(io::stdout().lock(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn table<'a, T: Row + 'a>(items: impl IntoIterator<Item = &'a T>) -> String {
    let header = T::HEADER.iter().map(ToString::to_string).collect();
    columns([header].into_iter().chain(items.into_iter().map(Row::cells)))
}

/// One line for each name and value.
pub fn fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    columns(fields.into_iter().map(|(name, value)| vec![name.to_owned(), value]))
}

pub fn columns(rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(comfy_table::presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
