//! A second copy of the list of added drives, for when the data folder is lost. It lies beside the node's
//! key, without which the node would not be the same one.

use std::path::PathBuf;

use baton_daemon::write_atomically;
use baton_net::Credentials;
use baton_store::DriveSpec;
use baton_store::drive::FileDevice;

use super::Changes;
use crate::Config;

pub struct SpareList(PathBuf);

impl SpareList {
    /// A node that joins again has another serial, and so begins with no list.
    pub fn of(config: &Config) -> Self {
        let credentials = Credentials::load(&config.credentials);
        let serial = credentials.map_or(0, |it| it.certificate().certified().serial.0);
        Self(config.credentials.join(format!("drives-{serial}.toml")))
    }

    /// The node does without it if this fails.
    pub(super) fn save(&self, changes: &Changes) {
        if !Changes::read(&self.0).is_ok_and(|saved| saved == *changes)
            && let Ok(text) = toml::to_string(changes)
            && let Err(error) = write_atomically(&self.0, text.as_bytes())
        {
            tracing::warn!(file = ?self.0, %error, "can't save the spare list of drives");
        }
    }

    /// A path that is gone or blank may have been put to another use, and is left out.
    pub fn drives_with_data(&self) -> Vec<PathBuf> {
        let has_data = |path: &PathBuf| {
            let spec = |device| DriveSpec { name: String::new(), device, capacity_bytes: None };
            // To open an empty folder would make files in it.
            !path.read_dir().is_ok_and(|mut it| it.next().is_none())
                && FileDevice::open(path).is_ok_and(|device| !spec(device).is_blank())
        };
        Changes::read(&self.0).unwrap_or_default().added.into_iter().filter(has_data).collect()
    }
}
