//! The links by which users reach the devices.
//!
//! A user may point a link at a mapping on top of its device. OpenStack's os-brick does so for an encrypted
//! volume, and then expects whatever goes through the link to be encrypted. So while a device has a mapping,
//! its link is never led back to it.
//!
//! A link whose device has ended is left leading nowhere. If its name were free, a program that came late
//! would make a plain file there, and its writes would succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tracing::info;

use super::kernel::{self, Index};

const MARK_PREFIX: &str = "retired.";
/// Nobody can make a file there.
const NOWHERE: &str = "/proc/baton-device-has-ended";
/// The oldest beyond so many are removed.
const ENDED_MAX: usize = 1024;

pub fn is_made(link: &Path) -> bool {
    link.is_symlink() && !has_ended(link)
}

/// Makes the link of a device that has none.
pub fn make(link: &Path, index: Index) -> io::Result<()> {
    let by_os_brick = format!("crypt-{}", name_of(link));
    let target = match index.mappings()?.contains(&by_os_brick) {
        true => Path::new("/dev/mapper").join(by_os_brick),
        false => index.path(),
    };
    replace(link, &target)?;
    info!(link = %link.display(), device = %target.display(), "presenting");
    Ok(())
}

/// Ends all links but those that lead to these devices, and removes all marks but those of the `retired` links.
pub fn end_all_but(
    folder: &Path,
    devices: &BTreeMap<PathBuf, Index>,
    retired: &BTreeSet<PathBuf>,
) -> io::Result<()> {
    // In case it has been removed. If that fails, so does the reading below.
    fs::create_dir(folder).ok();
    let marks: BTreeSet<_> = retired.iter().map(|link| mark_of(link)).collect();
    let mut ended = Vec::new();
    for entry in Vec::from_iter(fs::read_dir(folder)?) {
        let path = entry?.path();
        if has_ended(&path) {
            ended.push(path);
            continue;
        }
        let is_kept = match devices.get(&path) {
            Some(index) => leads_to(&path, *index)?,
            // `ln --force` makes its link under another name first.
            None => marks.contains(&path) || !is_link_or_mark(&path),
        };
        match is_kept {
            true => {}
            false if name_of(&path).starts_with(MARK_PREFIX) => fs::remove_file(path)?,
            false => replace(&path, Path::new(NOWHERE))?,
        }
    }
    if ended.len() > ENDED_MAX {
        ended.sort_by_cached_key(|it| it.symlink_metadata().and_then(|it| it.modified()).ok());
        ended[..ended.len() - ENDED_MAX].iter().try_for_each(fs::remove_file)?;
    }
    Ok(())
}

fn has_ended(link: &Path) -> bool {
    fs::read_link(link).is_ok_and(|it| it == Path::new(NOWHERE))
}

/// The name is not free at any moment.
fn replace(link: &Path, target: &Path) -> io::Result<()> {
    let new = link.with_file_name(".new");
    fs::remove_file(&new).ok();
    symlink(target, &new)?;
    fs::rename(new, link)
}

/// The link is read first, since a mapping is made before a link is pointed at it. Whether its target exists
/// says nothing: the user's `/dev` may be a container's.
fn leads_to(link: &Path, index: Index) -> io::Result<bool> {
    Ok(match fs::read_link(link) {
        Ok(target) if kernel::is_device(&target) => target == index.path(),
        _ => !index.mappings()?.is_empty(),
    })
}

/// Ends the link, and leaves a mark, which says that the device is to fail all I/O. The agent's next run then offers
/// it no connection either. Linux before 6.14 may take one, and then send what a dead guest had left in its cache.
pub fn retire(link: &Path, index: Index) -> io::Result<()> {
    if !is_retired(link) {
        symlink(index.path(), mark_of(link))?;
    }
    replace(link, Path::new(NOWHERE))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// W1121.
    #[test]
    fn no_file_can_be_made_in_the_place_of_the_links_that_have_ended_last() {
        let folder = tempfile::tempdir().unwrap();
        let end_all = || end_all_but(folder.path(), &BTreeMap::new(), &BTreeSet::new()).unwrap();
        let link = |generation| folder.path().join(format!("g{generation}.a"));
        (0..=ENDED_MAX).for_each(|it| symlink("/dev/nbd0", link(it)).unwrap());
        end_all();
        assert!(fs::write(link(0), "data").is_err() && !link(0).exists());
        end_all();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), ENDED_MAX);
    }
}
