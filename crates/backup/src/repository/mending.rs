//! Storing an object's [parity](crate::parity), and mending the object from it.
//!
//! Parity is an object of its own, so a release that knows none reads everything else as before.
//! An object that has been mended is put back, which heals every backup that shares it.

use std::slice;
use std::sync::atomic::Ordering::Relaxed;

use super::{Found, RECEIPT, Shared, Vm};
use crate::hold::Kept;
use crate::parity::{self, Parity, SHARD_BYTES};
use crate::storage::{Storage, until_failure};
use crate::tasks::blocking;
use crate::{Error, Hold, Location, Manifest, Result};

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
            (None, Some(parity)) => self.readable_part(path, parity.object_bytes()).await,
            (None, None) => return Ok(None),
        };
        blocking(move || Ok(Parity::parse(&parity).and_then(|it| it.mend(found)))).await
    }

    /// What can be read of an object that can't be read whole. The rest is zeros.
    async fn readable_part(&self, path: &str, length: usize) -> Vec<u8> {
        let (mut found, storage) = (Vec::new(), &self.shared.storage);
        if let (Storage::Bucket(bucket), Location::S3 { .. }) = (storage, self.location()) {
            // Each failure is repeated for long. So it reads up to the damage, and then skips all that parity mends.
            found = until_failure(bucket, path, 0).await;
            let resumed = found.len() / SHARD_BYTES * SHARD_BYTES + parity::mendable_bytes(length);
            if resumed < length {
                found.resize(resumed, 0);
                found.extend(until_failure(bucket, path, resumed as u64).await);
            }
            found.resize(length, 0);
            return found;
        }
        for start in (0..length).step_by(SHARD_BYTES) {
            let end = length.min(start + SHARD_BYTES);
            let sector = storage.get(path, Some(start as u64..end as u64));
            found.extend_from_slice(&sector.await.ok().flatten().unwrap_or_default());
            found.resize(end, 0);
            self.step();
        }
        found
    }

    /// For a manifest that has been mended. That may undo its deletion for a moment, so a hold keeps its
    /// objects until its receipt has shown that the backup is still wanted.
    pub(super) async fn put_back(
        &self,
        Found { value, stored, .. }: &Found<Manifest>,
    ) -> Result<u64> {
        let (id, receipt) = (value.id, format!("{}{RECEIPT}", value.id));
        let kept = Kept { backup: Some(value.clone()), ..Kept::default() };
        let hold = Hold::take_over(self, "mending", &kept, slice::from_ref(&receipt)).await?;
        let hold = hold.ok_or(Error::Overtaken("this backup has just been deleted"))?;
        let put = self.put_bytes(&self.root_path(id), stored.clone()).await;
        if !self.has_root(&receipt).await? {
            self.delete(id).await?;
        }
        hold.release().await;
        put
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
}

impl Shared {
    pub(super) fn report_mended(&self, path: &str, is_put_back: bool) {
        let outcome = match is_put_back {
            true => "has been mended from its parity",
            false => "was read with the help of its parity",
        };
        if let Some(report) = self.on_mended.get() {
            report(&format!("the repository's object {path} was damaged, and {outcome}"));
        }
    }
}
