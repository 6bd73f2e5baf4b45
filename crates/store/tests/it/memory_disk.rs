//! A disk that finishes operations in any order, fails some, and tears writes at a power loss.

use std::collections::BTreeMap;
use std::io;

use baton_proto::limits::BLOCK_BYTES;
use baton_store::disk::{Completion, Disk, Operation, Tag};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

const SECTOR_BYTES: usize = 512;

type Block = Box<[u8; BLOCK_BYTES]>;

#[derive(Clone)]
pub struct Platter {
    pub blocks: BTreeMap<u64, Block>,
    /// What blocks held before writes that are not yet durable.
    before: BTreeMap<u64, Block>,
}

pub struct MemoryDisk {
    pub platter: Platter,
    pub size_bytes: u64,
    /// The chance that a poll finishes an operation.
    pub eagerness: f64,
    /// The chance that a write fails.
    pub failures: f64,
    /// Reads and writes that start at this block never happen.
    pub stuck_at: Option<u64>,
    /// Reads that cover this block fail.
    pub unreadable: Option<u64>,
    under_way: Vec<(Tag, Operation)>,
    random: Pcg64,
}

fn zeros() -> Block {
    Box::new([0; BLOCK_BYTES])
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            platter: Platter { blocks: BTreeMap::new(), before: BTreeMap::new() },
            size_bytes: 1 << 40,
            eagerness: 1.0,
            failures: 0.0,
            stuck_at: None,
            unreadable: None,
            under_way: Vec::new(),
            random: Pcg64::seed_from_u64(seed),
        }
    }

    pub fn used_bytes(&self) -> u64 {
        (self.platter.blocks.len() * BLOCK_BYTES) as u64
    }

    /// Writes under way may land, though not durably.
    pub fn kill_process(&mut self) {
        for (_, mut operation) in std::mem::take(&mut self.under_way) {
            if self.random.random_bool(0.7) {
                self.perform(&mut operation, false);
            }
        }
    }

    pub fn lose_power(&mut self) {
        let loss = [0.0, 0.01, 0.1, 1.0][self.random.random_range(0..4)];
        for (number, before) in std::mem::take(&mut self.platter.before) {
            let block = self.platter.blocks.entry(number).or_insert_with(zeros);
            for (now, before) in block.chunks_mut(SECTOR_BYTES).zip(before.chunks(SECTOR_BYTES)) {
                if self.random.random_bool(loss) {
                    now.copy_from_slice(before);
                }
            }
        }
    }

    pub fn flip_bit(&mut self, block: u64) {
        let bit = self.random.random_range(0..8 * BLOCK_BYTES);
        self.platter.blocks.get_mut(&block).unwrap()[bit / 8] ^= 1 << (bit % 8);
    }

    /// The numbers of the blocks that hold exactly this.
    pub fn find(&self, contents: &[u8]) -> Vec<u64> {
        let found = self.platter.blocks.iter().filter(|(_, block)| block[..] == *contents);
        found.map(|(number, _)| *number).collect()
    }

    fn is_unreadable(&self, operation: &Operation) -> bool {
        let Operation::Read { offset, buffer } = operation else { return false };
        let covered = *offset..offset + buffer.len() as u64;
        self.unreadable.is_some_and(|block| covered.contains(&(block * BLOCK_BYTES as u64)))
    }

    fn perform(&mut self, operation: &mut Operation, may_be_durable: bool) {
        let Platter { blocks, before } = &mut self.platter;
        let numbers = |offset: u64| offset / BLOCK_BYTES as u64..;
        match operation {
            Operation::Read { offset, buffer } => {
                for (number, chunk) in numbers(*offset).zip(buffer.chunks_mut(BLOCK_BYTES)) {
                    chunk.copy_from_slice(blocks.get(&number).map_or(&[0; BLOCK_BYTES], |b| &**b));
                }
            }
            Operation::Write { offset, buffer, durable } => {
                assert!(buffer.as_ptr().addr().is_multiple_of(BLOCK_BYTES));
                for (number, chunk) in numbers(*offset).zip(buffer.chunks(BLOCK_BYTES)) {
                    let old = blocks.insert(number, Box::new(chunk.try_into().unwrap()));
                    if *durable && may_be_durable {
                        before.remove(&number);
                    } else {
                        before.entry(number).or_insert(old.unwrap_or_else(zeros));
                    }
                }
            }
            Operation::Flush => before.clear(),
            Operation::Discard { offset, bytes } => {
                for number in numbers(*offset).take(*bytes as usize / BLOCK_BYTES) {
                    blocks.remove(&number);
                }
            }
        }
    }
}

impl Disk for MemoryDisk {
    fn push(&mut self, tag: Tag, operation: Operation) {
        if let Operation::Read { offset, .. } | Operation::Write { offset, .. } = operation
            && self.stuck_at == Some(offset / BLOCK_BYTES as u64)
        {
            return;
        }
        self.under_way.push((tag, operation));
    }

    fn submit(&mut self) {}

    fn poll(&mut self) -> Option<Completion> {
        if self.under_way.is_empty() || !self.random.random_bool(self.eagerness) {
            return None;
        }
        let chosen = self.random.random_range(0..self.under_way.len());
        let (tag, mut operation) = self.under_way.swap_remove(chosen);
        let is_write = matches!(operation, Operation::Write { .. });
        let fails =
            self.is_unreadable(&operation) || is_write && self.random.random_bool(self.failures);
        if !fails || self.random.random_bool(0.5) {
            self.perform(&mut operation, !fails);
        }
        let result = if fails { Err(io::Error::other("injected")) } else { Ok(()) };
        Some(Completion { tag, operation, result })
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        if self.is_unreadable(operation) {
            return Err(io::Error::other("a bad sector"));
        }
        self.perform(operation, true);
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.used_bytes())
    }
}
