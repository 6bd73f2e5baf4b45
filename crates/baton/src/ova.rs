//! Finding a disk in an OVA, which is a tar archive, and the digest that its manifest gives that disk.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use ring::digest::{self, Context};

use crate::error::Error;

const MANIFEST_BYTES_MAX: u64 = 1 << 20;
pub const WAY_ROUND: &str = "To import it all the same, run `tar -xf` on it, and import the disk";

/// A plain file in the archive.
pub struct Member {
    pub name: PathBuf,
    pub at: u64,
    pub length: u64,
    /// If so, those bytes are not its contents: its holes are left out.
    pub is_sparse: bool,
}

pub struct Contents {
    pub members: Vec<Member>,
    /// The lines of every `.mf` file.
    manifest: String,
}

impl Contents {
    pub fn of(file: &File) -> io::Result<Self> {
        let (mut members, mut manifest) = (Vec::new(), Vec::new());
        for entry in tar::Archive::new(file).entries_with_seek()? {
            let mut entry =
                entry.map_err(|_| io::Error::other("it is damaged, or is no tar archive"))?;
            let kind = entry.header().entry_type();
            if !kind.is_file() && !kind.is_gnu_sparse() {
                continue;
            }
            let mut extensions = entry.pax_extensions()?.into_iter().flatten().flatten();
            let is_sparse = kind.is_gnu_sparse()
                || extensions.any(|it| it.key_bytes().starts_with(b"GNU.sparse."));
            let (name, at) = (entry.path()?.into_owned(), entry.raw_file_position());
            let member = Member { name, at, length: entry.size(), is_sparse };
            if member.name.extension().is_some_and(|it| it.eq_ignore_ascii_case("mf")) {
                if manifest.len() as u64 + member.length > MANIFEST_BYTES_MAX {
                    return Err(io::Error::other(format!(
                        "its manifest is over 1 MiB. {WAY_ROUND}"
                    )));
                }
                entry.chain(&b"\n"[..]).read_to_end(&mut manifest)?;
            }
            members.push(member);
        }
        Ok(Self { members, manifest: String::from_utf8_lossy(&manifest).into_owned() })
    }

    /// With no line for the member in a manifest, the check passes.
    pub fn check_of(&self, member: &Member) -> Result<Check, Error> {
        let lines = self.manifest.lines().filter_map(parse);
        let lines =
            lines.filter(|(_, file, _)| Path::new(file).file_name() == member.name.file_name());
        let begin = |(algorithm, _, sum): (&str, &str, &str)| {
            let known = match algorithm.to_ascii_uppercase().replace('-', "").as_str() {
                "SHA1" => &digest::SHA1_FOR_LEGACY_USE_ONLY,
                "SHA256" | "SHA2256" => &digest::SHA256,
                "SHA512" | "SHA2512" => &digest::SHA512,
                _ => {
                    let why =
                        format!("its manifest has {algorithm:?}, and not SHA1, SHA256 or SHA512");
                    return Err(Error::Usage(format!("{why}. {WAY_ROUND}")));
                }
            };
            Ok((Context::new(known), sum.to_ascii_lowercase()))
        };
        Ok(Check { name: member.name.clone(), sums: lines.map(begin).collect::<Result<_, _>>()? })
    }
}

/// The parts of `SHA256(disk.vmdk)= 9f86…`, which some tools write with more spaces.
fn parse(line: &str) -> Option<(&str, &str, &str)> {
    let (algorithm, rest) = line.trim_start_matches('\u{feff}').split_once('(')?;
    let (file, sum) = rest.rsplit_once(')')?;
    Some((algorithm.trim(), file, sum.trim().strip_prefix('=')?.trim()))
}

/// Compares a member with its manifest, as it is read.
pub struct Check {
    name: PathBuf,
    sums: Vec<(Context, String)>,
}

impl Check {
    pub fn update(&mut self, bytes: &[u8]) {
        self.sums.iter_mut().for_each(|(context, _)| context.update(bytes));
    }

    pub fn finish(self) -> Result<(), Error> {
        match self.sums.into_iter().all(|(context, sum)| hex::encode(context.finish()) == sum) {
            true => Ok(()),
            false => Err(Error::Usage(format!(
                "{:?} does not match its manifest, so it is damaged or has been changed. {WAY_ROUND}",
                self.name
            ))),
        }
    }
}
