//! The log's latest writes, kept in memory so that neither write-back nor a VM need read them.

use std::collections::BTreeMap;

use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;

use crate::layout::{Address, bytes};

/// Freeing a whole segment's writes in one turn would hold up requests.
const TURN_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub struct Cache {
    writes: BTreeMap<Address, Bytes>,
    bytes: u64,
}

impl Cache {
    pub fn add(&mut self, address: Address, data: Bytes) {
        self.bytes += data.len() as u64;
        self.writes.insert(address, data);
    }

    pub fn block(&self, address: Address) -> Option<Bytes> {
        let (first, data) = self.writes.range(..=address).next_back()?;
        let start = bytes(address - first) as usize;
        (start < data.len()).then(|| data.slice(start..start + BLOCK_BYTES))
    }

    /// Drops some of the writes that begin before `address`, and the oldest of any that don't fit.
    pub fn trim(&mut self, address: Address, bytes_max: u64) {
        let least_bytes = self.bytes.saturating_sub(TURN_BYTES);
        while let Some(oldest) = self.writes.first_entry()
            && ((*oldest.key() < address && self.bytes > least_bytes) || self.bytes > bytes_max)
        {
            self.bytes -= oldest.remove().len() as u64;
        }
    }
}
