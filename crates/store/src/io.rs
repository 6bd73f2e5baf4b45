//! The disk operations under way, and what each is for.

use std::collections::BTreeMap;

use crate::disk::{Buffer, Completion, Disk, Operation, Tag};
use crate::jobs::FetchId;
use crate::layout::{Location, Pointer, Segment, bytes};

/// A read that fails this often counts as damage.
const READ_ATTEMPTS: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Commit,
    Cold,
    Superblock,
    Page(Pointer),
    /// The blocks of a fetch, from this one on.
    Blocks(FetchId, usize),
    Summary,
    Zeroing,
    Discard(Segment),
}

pub struct Io<D> {
    pub disk: D,
    next_tag: Tag,
    /// With the attempts made so far.
    under_way: BTreeMap<Tag, (Purpose, u8)>,
}

impl<D: Disk> Io<D> {
    pub fn new(disk: D) -> Self {
        Self { disk, next_tag: 0, under_way: BTreeMap::new() }
    }

    pub fn start(&mut self, purpose: Purpose, operation: Operation) {
        self.under_way.insert(self.next_tag, (purpose, 1));
        self.disk.push(self.next_tag, operation);
        self.next_tag += 1;
    }

    pub fn read(&mut self, purpose: Purpose, location: Location, blocks: u64) {
        let buffer = Buffer::zeroed(bytes(blocks) as usize);
        self.start(purpose, Operation::Read { offset: bytes(location), buffer });
    }

    pub fn poll(&mut self) -> Option<(Purpose, Completion)> {
        loop {
            let done = self.disk.poll()?;
            let (purpose, attempts) =
                self.under_way.remove(&done.tag).expect("the disk finishes what it was given");
            let is_read = matches!(done.operation, Operation::Read { .. });
            if done.result.is_ok() || !is_read || attempts == READ_ATTEMPTS {
                return Some((purpose, done));
            }
            self.under_way.insert(done.tag, (purpose, attempts + 1));
            self.disk.push(done.tag, done.operation);
        }
    }

    /// Divides the operations started so far from those to come.
    pub fn watermark(&self) -> Tag {
        self.next_tag
    }

    pub fn has_finished_up_to(&self, watermark: Tag) -> bool {
        self.under_way.first_key_value().is_none_or(|(oldest, _)| *oldest >= watermark)
    }
}
