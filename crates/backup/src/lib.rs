//! A repository of VMs' backups, in a folder or in object storage.
//!
//! ```text
//! baton-backups.json           the format's number, and which key the rest is sealed with
//! vms/VM/backups/ID            a manifest: for each disk, the page of each GiB that has data
//! vms/VM/backups/ID.made       its parity, or empty: it tells a manifest that is lost from one that was deleted
//! vms/VM/backups/RANDOM.hold   what a running backup or restore needs
//! vms/VM/data/RUN-SUM          a page, which says where each block of its GiB is; or a pack of blocks
//! vms/VM/data/RUN-SUM.parity   what mends that
//! vms/VM/data/RUN-SUM.suspect  empty: a reader has found that pack damaged
//! ```
//!
//! No object's contents ever change. A backup shares the pages and packs of the one before it, and names them
//! itself, so no manifest needs another. [`hold`] says why pruning needs no lock, and [`history`] which backup is the newest.
//! Users keep these objects for years: `samples/backups` must open in every later release.

mod audit;
mod descent;
mod disk;
mod error;
mod folder;
mod history;
mod hold;
mod listing;
mod location;
mod makers;
mod manifest;
mod markers;
mod mounts;
mod page;
mod parity;
mod prune;
mod read;
mod repository;
mod retention;
mod seal;
mod storage;
mod tasks;
#[cfg(test)]
mod tests;
mod write;
mod zeros_last;

pub use baton_nbd_client::{Bulk, Map, Uri};
pub use descent::{Evidence, Late, Position};
pub use disk::{Progress, Sink, Source};
pub use error::Error;
pub use history::{Doubt, History};
pub use hold::Hold;
pub use location::Location;
pub use manifest::{BackupId, Disk, Manifest, Origin, Summary, Unplugged};
pub use prune::{ABANDON_AFTER, Swept};
pub use read::{Before, Lost, Verdict};
pub use repository::{Repository, Vm};
pub use retention::Expiry;
pub use seal::Key;
pub use write::{NewBackup, NewDisk};
pub use zeros_last::ZerosLast;

type Result<T, E = Error> = std::result::Result<T, E>;
