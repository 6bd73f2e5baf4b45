//! Whether a folder lies under a mount point on which nothing is mounted.
//!
//! A repository that began there would be on the machine's own disk, and be hidden by the next mount.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const FSTAB: &str = "/etc/fstab";
/// Where an operator puts mount units. A package's own are for the system, and many never start.
const UNIT_FOLDERS: [&str; 2] = ["/etc/systemd/system", "/run/systemd/system"];

/// A place where this machine is set up to mount something.
pub struct MountPoint {
    pub path: PathBuf,
    /// The file that says so.
    pub listed_in: PathBuf,
    is_bind: bool,
}

/// The first that `folder` is under, and that is bare.
pub fn bare_above(folder: &Path) -> Option<MountPoint> {
    let existing = folder.ancestors().find_map(|it| Some((it, it.canonicalize().ok()?)))?;
    let real = existing.1.join(folder.strip_prefix(existing.0).ok()?);
    let is_above = |it: &MountPoint| {
        let point = it.path.canonicalize().unwrap_or_else(|_| it.path.clone());
        point.parent().is_some() && (folder.starts_with(&it.path) || real.starts_with(point))
    };
    in_fstab().into_iter().chain(in_units()).filter(is_above).find(MountPoint::is_bare)
}

impl MountPoint {
    fn new(path: PathBuf, options: &str, listed_in: PathBuf) -> Self {
        let is_bind = options.split(',').any(|it| matches!(it, "bind" | "rbind"));
        Self { path, listed_in, is_bind }
    }

    fn is_bare(&self) -> bool {
        // This also sets off an automount.
        let Ok(path) = fs::read_dir(&self.path).and_then(|_| self.path.canonicalize()) else {
            return !self.path.exists();
        };
        let device = |path: &Path| fs::metadata(path).map(|it| it.dev()).ok();
        let mounts = text_of(Path::new("/proc/self/mountinfo"));
        let is_mount = |line: &str| {
            line.split(' ').nth(4).is_some_and(|it| unescape(it) == path)
                && !line.contains(" - autofs ")
        };
        // A unit's sandbox binds each folder that it may write onto itself, mounted or not.
        let is_the_parents = !self.is_bind && device(&path) == path.parent().and_then(device);
        is_the_parents || !mounts.lines().any(is_mount)
    }
}

fn in_fstab() -> Vec<MountPoint> {
    let entry = |line: &str| {
        let mut fields = line.split_whitespace();
        fields.next().filter(|it| !it.starts_with('#'))?;
        let (path, options) = (unescape(fields.next()?), fields.nth(1).unwrap_or_default());
        Some(MountPoint::new(path, options, FSTAB.into()))
    };
    text_of(Path::new(FSTAB)).lines().filter_map(entry).collect()
}

fn in_units() -> Vec<MountPoint> {
    let files = UNIT_FOLDERS.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let entry = |file: PathBuf| {
        let text = text_of(&file);
        let value = |key: &str| {
            let pairs = text.lines().filter_map(|it| it.split_once('='));
            pairs.rev().find(|it| it.0.trim() == key).map(|it| it.1.trim())
        };
        Some(MountPoint::new(value("Where")?.into(), value("Options").unwrap_or_default(), file))
    };
    files.filter(|it| it.extension().is_some_and(|it| it == "mount")).filter_map(entry).collect()
}

/// Empty if there is no such file.
fn text_of(file: &Path) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned()
}

/// As `fstab` and `mountinfo` spell a path.
fn unescape(field: &str) -> PathBuf {
    field.replace("\\040", " ").replace("\\011", "\t").replace("\\134", "\\").into()
}
