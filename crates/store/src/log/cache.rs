//! The log's latest writes, kept in memory so that neither write-back nor a VM need read them.

use std::collections::VecDeque;

use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;

use crate::layout::{Address, bytes};

/// Freeing a whole segment's writes in one turn would hold up requests.
const TURN_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub struct Cache {
    /// In the order of their addresses.
    writes: VecDeque<(Address, Bytes)>,
    bytes: u64,
}

impl Cache {
    pub fn add(&mut self, address: Address, data: Bytes) {
        self.bytes += data.len() as u64;
        let later = self.writes.iter().rev().take_while(|(first, _)| *first > address).count();
        self.writes.insert(self.writes.len() - later, (address, data));
    }

    pub fn block(&self, address: Address) -> Option<Bytes> {
        let mut blocks = self.blocks_from(address)?;
        blocks.truncate(BLOCK_BYTES);
        Some(blocks)
    }

    /// That block, and those that follow it in the same write.
    pub fn blocks_from(&self, address: Address) -> Option<Bytes> {
        let after = self.writes.partition_point(|(first, _)| *first <= address);
        let (first, data) = &self.writes[after.checked_sub(1)?];
        let start = bytes(address - first) as usize;
        (start < data.len()).then(|| data.slice(start..))
    }

    /// Drops some of the writes that begin before `address`, and the oldest of any that don't fit.
    pub fn trim(&mut self, address: Address, bytes_max: u64) {
        let least_bytes = self.bytes.saturating_sub(TURN_BYTES);
        while let Some((_, data)) = self.writes.pop_front_if(|(first, _)| {
            (*first < address && self.bytes > least_bytes) || self.bytes > bytes_max
        }) {
            self.bytes -= data.len() as u64;
        }
    }
}
