//! The links by which users reach the devices.
//!
//! A user may point a link at a mapping on top of its device. OpenStack's os-brick does so for an encrypted
//! volume, and then expects whatever goes through the link to be encrypted. So while a device has a mapping,
//! its link is never led back to it.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tracing::info;

use super::kernel::{self, Index};

const MARK_PREFIX: &str = "retired.";

/// Makes the link of a device that has none.
pub fn make(link: &Path, index: Index) -> io::Result<()> {
    let by_os_brick = format!("crypt-{}", name_of(link));
    let target = match index.mappings()?.contains(&by_os_brick) {
        true => Path::new("/dev/mapper").join(by_os_brick),
        false => index.path(),
    };
    symlink(&target, link)?;
    info!(link = %link.display(), device = %target.display(), "presenting");
    Ok(())
}

/// Removes all links but those that lead to these devices, and all marks but those of the `retired` links.
pub fn remove_all_but(
    folder: &Path,
    devices: &BTreeMap<PathBuf, Index>,
    retired: &BTreeSet<PathBuf>,
) -> io::Result<()> {
    // In case it has been removed. If that fails, so does the reading below.
    fs::create_dir(folder).ok();
    let marks: BTreeSet<_> = retired.iter().map(|link| mark_of(link)).collect();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let is_kept = match devices.get(&path) {
            Some(index) => leads_to(&path, *index)?,
            // `ln --force` makes its link under another name first.
            None => marks.contains(&path) || !is_link_or_mark(&path),
        };
        if !is_kept {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// The link is read first, since a mapping is made before a link is pointed at it. Whether its target exists
/// says nothing: the user's `/dev` may be a container's.
fn leads_to(link: &Path, index: Index) -> io::Result<bool> {
    Ok(match fs::read_link(link) {
        Ok(target) if kernel::is_device(&target) => target == index.path(),
        _ => !index.mappings()?.is_empty(),
    })
}

/// Puts a mark in the link's place, which says that the device is to fail all I/O. The agent's next run then offers
/// it no connection either. Linux before 6.14 may take one, and then send what a dead guest had left in its cache.
pub fn retire(link: &Path, index: Index) -> io::Result<()> {
    if !is_retired(link) {
        symlink(index.path(), mark_of(link))?;
    }
    fs::remove_file(link).ok();
    Ok(())
}

pub fn is_retired(link: &Path) -> bool {
    mark_of(link).is_symlink()
}

fn mark_of(link: &Path) -> PathBuf {
    link.with_file_name(format!("{MARK_PREFIX}{}", name_of(link)))
}

fn is_link_or_mark(path: &Path) -> bool {
    let name = name_of(path);
    name.starts_with(MARK_PREFIX) || name.starts_with('g') && name.contains('.')
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().display().to_string()
}
