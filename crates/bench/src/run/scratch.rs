//! The run's folder, which is removed however the run ends.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs};

use rustix::fs::{FsWord, statfs};

use crate::Error;
use crate::error::Doing;

/// Waits until its input closes, as it does even if we are killed. The cluster's processes then die
/// with us, but may be writing for a moment yet.
const SWEEPER: &str =
    r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$0" || { sleep 2; rm -rf -- "$0"; }"#;

pub struct Scratch {
    path: PathBuf,
    sweeper: Option<Child>,
}

impl Scratch {
    pub fn new(parent: Option<PathBuf>, keep: bool) -> Result<Self, Error> {
        let parent = parent.unwrap_or_else(on_a_disk);
        let make = || {
            fs::create_dir_all(&parent)?;
            tempfile::Builder::new().prefix("baton-").tempdir_in(&parent)
        };
        let path = make().doing(format!("make a folder in {}", parent.display()))?.keep();
        if keep {
            eprintln!("The cluster's data and logs will be left in {}", path.display());
            return Ok(Self { path, sweeper: None });
        }
        let mut sweeper = Command::new("sh");
        sweeper.args(["-c", SWEEPER]).arg(&path).process_group(0);
        sweeper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { sweeper: Some(sweeper.spawn().doing("start sh")?), path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.sweeper.as_mut().map(Child::wait);
    }
}

/// A flush to memory would measure nothing, and `/tmp` is often in memory.
fn on_a_disk() -> PathBuf {
    const TMPFS_MAGIC: FsWord = 0x0102_1994;
    let is_in_memory = statfs("/tmp").is_ok_and(|it| it.f_type == TMPFS_MAGIC);
    let usual = if is_in_memory { "/var/tmp" } else { "/tmp" };
    env::var_os("TMPDIR").map_or(usual.into(), PathBuf::from)
}

/// The space that a folder takes, as far as can be told while it changes.
pub fn bytes_under(path: &Path) -> u64 {
    let own = fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() * 512);
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    own + entries.map(|entry| bytes_under(&entry.path())).sum::<u64>()
}

/// Runs a tool to its end.
pub fn execute(command: &mut Command) -> Result<(), Error> {
    let tool = command.get_program().to_string_lossy().into_owned();
    // nft and ip are in sbin, which an ordinary user's path may lack.
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let output = command.env("PATH", path).output().doing(format!("run {tool}"))?;
    let complaint = || format!("{tool}: {}", String::from_utf8_lossy(&output.stderr).trim());
    if output.status.success() { Ok(()) } else { Err(Error::Impossible(complaint())) }
}
