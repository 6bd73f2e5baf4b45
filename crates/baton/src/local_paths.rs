//! Every path on the command line or in a config is a local one. To the kernel, `s3://bucket/x` is one too: it
//! lies in the folder `s3:`.

use std::any::TypeId;
use std::path::{Path, PathBuf};
use std::slice;

use clap::{ArgMatches, Command};

use crate::error::Error;

/// Refuses a URL in any argument whose type is a path, in whichever subcommand.
pub fn check(command: &Command, given: &ArgMatches) -> Result<(), Error> {
    let arguments = command.get_arguments();
    let paths = arguments.filter(|it| it.get_value_parser().type_id() == TypeId::of::<PathBuf>());
    let wants_json = matches!(given.try_get_one("json"), Ok(Some(true)));
    for path in paths.filter_map(|it| given.get_raw(it.get_id().as_str())).flatten() {
        let checked = check_one(&path.to_string_lossy());
        checked.map_err(|error| if wants_json { Error::Json(error.into()) } else { error })?;
    }
    given.subcommand().map_or(Ok(()), |(name, given)| {
        check(command.find_subcommand(name).expect("it has just been parsed"), given)
    })
}

/// Refuses a URL as one of the folders that a role would create.
pub fn check_config(config: &toml::Table) -> Result<(), Error> {
    let values =
        ["data", "drives", "runtime", "sockets"].into_iter().filter_map(|it| config.get(it));
    let values = values.flat_map(|it| it.as_array().map_or(slice::from_ref(it), Vec::as_slice));
    values.filter_map(toml::Value::as_str).try_for_each(check_one)
}

fn check_one(path: &str) -> Result<(), Error> {
    if let Some(slip) = slip_in(path).filter(|_| !Path::new(path).exists()) {
        return Err(Error::Usage(format!("the path {path:?} {slip}")));
    }
    match is_remote(path) {
        true => Err(Error::Usage(format!(
            "{path} is a URL or a remote address, and only a local path will do here. Mount that \
             storage, or copy the files yourself. If it is a local path, begin it with ./"
        ))),
        false => Ok(()),
    }
}

fn slip_in(path: &str) -> Option<&'static str> {
    if path.starts_with("~/") {
        Some("begins with a ~ that no shell has expanded: spell the home folder out")
    } else {
        (crate::pasted::bare(path) != path)
            .then_some("has quotes, a space or a line's end around it")
    }
}

/// A colon alone is not enough: names of backups often have the time of day.
fn is_remote(path: &str) -> bool {
    /// QEMU and backup tools write these with no slash after the colon.
    const PROTOCOLS: &[&str] = &["file", "json", "nbd", "rbd", "s3", "sftp"];
    path.split_once(':').is_some_and(|(before, after)| {
        let is_login = before.contains('@') && !after.starts_with(|it: char| it.is_ascii_digit());
        let is_url = after.starts_with('/') || after.contains("://") || PROTOCOLS.contains(&before);
        !before.contains('/') && (is_url || is_login)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_and_remote_addresses_are_told_from_local_names_with_a_colon() {
        for remote in [
            "s3://bucket/x",
            "FILE:///x",
            "nbd+unix:///disk?socket=s",
            "rest:https://example.invalid",
            "rbd:pool/disk",
            "filer:/backups",
            "me@filer:backups",
        ] {
            assert!(is_remote(remote), "{remote}");
        }
        for local in ["db@monday.qcow2", "db@10:30.raw", "10:30/db", "./s3://x", "/a:/b", "a:b"] {
            assert!(!is_remote(local), "{local}");
        }
    }
}
