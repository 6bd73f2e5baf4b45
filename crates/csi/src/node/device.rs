//! A block device that the host's agent presents, by a link such as `/run/baton/devices/g7.VOLUME`.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use tonic::Status;

use super::failure;

/// While it is open, the kernel gives its number to no other volume.
pub struct Device {
    _file: File,
    number: u64,
    /// In `/dev`.
    path: PathBuf,
    link: PathBuf,
    /// The link's own name, which no other device ever has.
    name: String,
}

impl Device {
    pub fn open(link: &str, volume: &str) -> Result<Self, Status> {
        let link = Path::new(link);
        let name = link.file_name().and_then(|it| it.to_str());
        let Some(name) = name.filter(|it| it.split_once('.').is_some_and(|it| it.1 == volume))
        else {
            return Err(Status::invalid_argument(format!(
                "{link:?} is no device of volume {volume}"
            )));
        };
        let gone = |why: &dyn std::fmt::Display| {
            Status::unavailable(format!(
                "the agent presents no device at {link:?}: {why}. Its connection may have ended, or the agent \
                 may be down"
            ))
        };
        let file = File::open(link).map_err(|error| gone(&error))?;
        let number = file.metadata().map_err(failure(link))?.rdev();
        // The link may be out of date. The kernel's own record is not.
        let backend =
            fs::read_to_string(in_sysfs(number).join("backend")).map_err(|error| gone(&error))?;
        if Path::new(backend.trim_end()) != link {
            return Err(gone(&"that device is another's by now"));
        }
        Ok(Self {
            _file: file,
            number,
            path: path_of(number)?,
            link: link.to_owned(),
            name: name.to_owned(),
        })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Tells the agent whose libvirt speaks for this device's generation (`host/libvirt/launchers.rs`).
    /// A generation never has a second launcher.
    pub fn record_launcher(&self, uid: &str, kubelet: &Path) -> Result<(), Status> {
        let folder = self.link.with_file_name("").with_file_name("launchers");
        if fs::read_link(folder.join("kubelet")).ok().as_deref() != Some(kubelet) {
            return Err(Status::failed_precondition(format!(
                "this node's agent does not watch KubeVirt's launchers: set `kubelet = {kubelet:?}` in its host.toml"
            )));
        }
        let record = folder.join(Path::new(self.name.split('.').next().unwrap_or_default()));
        match symlink(uid, &record) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                Err(failure(&record)(error))
            }
            _ if fs::read_link(&record).map_err(failure(&record))? == Path::new(uid) => Ok(()),
            _ => Err(Status::failed_precondition(
                "another launcher has had this device, so this one can't",
            )),
        }
    }
}

pub fn path_of(number: u64) -> Result<PathBuf, Status> {
    let entry = in_sysfs(number);
    let place = fs::read_link(&entry).map_err(failure(&entry))?;
    Ok(Path::new("/dev").join(place.file_name().unwrap_or_default()))
}

pub fn size(device: &Path) -> Result<u64, Status> {
    File::open(device).and_then(|mut it| it.seek(SeekFrom::End(0))).map_err(failure(device))
}

fn in_sysfs(number: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(number), minor(number)).into()
}
