//! The node's drives: which it has, and opening them as one pool.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use baton_net::entropy;
use baton_store::drive::FileDevice;
use baton_store::{DriveSpec, Pool};
use tracing::error;

use crate::{Config, Error};

pub struct Drives {
    pool: Pool<FileDevice>,
    devices: Vec<Option<FileDevice>>,
}

impl Drives {
    /// A drive that can't be opened is left out, unless it is the only one.
    pub fn open(config: &Config, owner: u64, shards: u16) -> Result<Self, Error> {
        let paths = config.drive_paths();
        let capacity_bytes = config.capacity.map(|bytes| bytes / paths.len() as u64);
        let (mut specs, mut devices) = (Vec::new(), Vec::new());
        for path in &paths {
            let opened = match open_device(path, &config.data) {
                Err(error) if paths.len() == 1 && has_lost_a_file(path, &error) => {
                    set_aside(path).and_then(|()| FileDevice::open(path))
                }
                opened => opened,
            };
            let device = match opened {
                Ok(device) => Some(device),
                Err(error) if paths.len() == 1 => {
                    return Err(Error::File { path: path.clone(), error });
                }
                Err(error) => {
                    error!(?path, %error, "going on without a drive; its contents will be rebuilt");
                    None
                }
            };
            let name = path.display().to_string();
            specs.extend(device.clone().map(|device| DriveSpec { name, device, capacity_bytes }));
            devices.push(device);
        }
        let pool = Pool::open(specs, owner, shards, Default::default(), entropy())?;
        Ok(Self { pool, devices })
    }

    pub fn pool(&self) -> &Pool<FileDevice> {
        &self.pool
    }

    /// In the order of the configuration, with `None` for one that could not be opened.
    pub fn devices(&self) -> Vec<Option<FileDevice>> {
        self.devices.clone()
    }
}

/// A folder elsewhere that is missing is most likely on a file system that is not mounted.
fn open_device(path: &Path, data: &Path) -> io::Result<FileDevice> {
    if path.starts_with(data) && !path.exists() {
        fs::create_dir_all(path)?;
    }
    FileDevice::open(path)
}

fn has_lost_a_file(path: &Path, error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound && path.is_dir()
}

/// A folder that can't be read is as good as a replaced drive, and its replicas are rebuilt. It is
/// not erased, in case it turns out to hold the last copy of something.
fn set_aside(folder: &Path) -> io::Result<()> {
    let kept = folder.with_added_extension(format!("damaged-{:08x}", entropy() as u32));
    fs::rename(folder, &kept)?;
    error!(?kept, "a drive has lost a file; delete what is kept once all volumes are healthy");
    fs::create_dir(folder)
}
