//! Storing an object's [parity](crate::parity), and mending the object from it.
//!
//! Parity is an object of its own, so a release that knows none reads everything else as before.
//! A page or a pack that has been mended is put back, which heals every backup that shares it.

use std::sync::atomic::Ordering::Relaxed;

use super::Vm;
use crate::parity::{self, Parity, SHARD_BYTES};
use crate::tasks::blocking;
use crate::{Error, Location, Result};

impl Vm {
    /// Returns the bytes that it takes.
    pub(super) async fn put_parity(&self, path: &str, stored: Vec<u8>) -> Result<u64> {
        self.put_bytes(path, blocking(move || Ok(parity::encode(&stored))).await?).await
    }

    /// Stores an object's parity at `path`, unless the right one is there. Returns the bytes sent.
    pub(super) async fn renew_parity(&self, path: &str, stored: Vec<u8>) -> Result<u64> {
        let right = blocking(move || Ok(parity::encode(&stored))).await?;
        match self.shared.storage.get(path, None).await {
            Ok(Some(found)) if found == right => Ok(0),
            _ => self.put_bytes(path, right).await,
        }
    }

    /// What `path` should hold by its parity, given what was `found` there if it could be read.
    pub(super) async fn mend(
        &self,
        path: &str,
        parity_path: &str,
        found: Option<Vec<u8>>,
    ) -> Result<Option<Vec<u8>>> {
        let parity = match self.get_stored(parity_path).await {
            Err(Error::Unreadable { .. }) => None,
            parity => parity?,
        };
        let Some(parity) = parity else { return Ok(None) };
        let found = match (found, Parity::parse(&parity)) {
            (Some(found), _) => found,
            (None, Some(parity)) => self.readable_sectors(path, parity.object_bytes()).await,
            (None, None) => return Ok(None),
        };
        blocking(move || Ok(Parity::parse(&parity).and_then(|it| it.mend(found)))).await
    }

    /// One bad sector fails the read of a whole file. A bucket has no such sectors.
    async fn readable_sectors(&self, path: &str, length: usize) -> Vec<u8> {
        let mut found = Vec::new();
        if let Location::Folder(_) = self.location() {
            for start in (0..length).step_by(SHARD_BYTES) {
                let end = length.min(start + SHARD_BYTES);
                let sector = self.shared.storage.get(path, Some(start as u64..end as u64));
                found.extend_from_slice(&sector.await.ok().flatten().unwrap_or_default());
                found.resize(end, 0);
                self.step();
            }
        }
        found
    }

    /// For a write that a reader can do without. Returns whether it was made.
    pub(super) async fn try_writing(&self, write: impl Future<Output = Result<u64>>) -> bool {
        if self.is_read_only.load(Relaxed) {
            return false;
        }
        let written = write.await;
        self.is_read_only.fetch_or(matches!(written, Err(Error::Denied(_))), Relaxed);
        written.is_ok()
    }

    pub(super) fn report_mended(&self, path: &str, is_put_back: bool) {
        let outcome = match is_put_back {
            true => "has been mended from its parity",
            false => "was read with the help of its parity",
        };
        if let Some(report) = self.shared.on_mended.get() {
            report(&format!("the repository's object {path} was damaged, and {outcome}"));
        }
    }
}
