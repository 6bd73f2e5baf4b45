//! The disk operations under way, and what each is for.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::disk::{Buffer, Completion, Disk, Operation, Tag};
use crate::jobs::FetchId;
use crate::layout::{Location, Pointer, Segment, bytes};

/// A read that fails even these counts as damage.
const READ_RETRIES: u8 = 2;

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
    under_way: FxHashMap<Tag, UnderWay>,
}

struct UnderWay {
    purpose: Purpose,
    /// Where a read starts, and how many more times it may be tried.
    read: Option<(Location, u8)>,
}

impl<D: Disk> Io<D> {
    pub fn new(disk: D) -> Self {
        Self { disk, next_tag: 0, under_way: FxHashMap::default() }
    }

    pub fn start(&mut self, purpose: Purpose, operation: Operation) {
        self.push(UnderWay { purpose, read: None }, operation);
    }

    pub fn read(&mut self, purpose: Purpose, location: Location, blocks: u64) {
        let buffer = Buffer::zeroed(bytes(blocks) as usize);
        let read = Operation::Read { offset: bytes(location), buffer };
        self.push(UnderWay { purpose, read: Some((location, READ_RETRIES)) }, read);
    }

    pub fn poll(&mut self) -> Option<(Purpose, Completion)> {
        loop {
            let done = self.disk.poll()?;
            let UnderWay { purpose, read } =
                self.under_way.remove(&done.tag).expect("the disk finishes what it was given");
            match read {
                Some((location, retries @ 1..)) if done.result.is_err() => {
                    let read = Some((location, retries - 1));
                    self.push(UnderWay { purpose, read }, done.operation);
                }
                _ => return Some((purpose, done)),
            }
        }
    }

    pub fn is_reading(&self, locations: Range<Location>) -> bool {
        let mut reads = self.under_way.values().filter_map(|under_way| under_way.read);
        reads.any(|(location, _)| locations.contains(&location))
    }

    fn push(&mut self, under_way: UnderWay, operation: Operation) {
        self.under_way.insert(self.next_tag, under_way);
        self.disk.push(self.next_tag, operation);
        self.next_tag += 1;
    }
}
