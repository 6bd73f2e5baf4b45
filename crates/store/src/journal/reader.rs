//! Reads the journal back, and finds where it ends.
//!
//! The last commit may be torn anywhere, so a frame is trusted once a later one says that it was
//! flushed, or else once its payload has been checked. If a frame is missing although a later one
//! says that it was flushed, that is no torn write but damage.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Position, checksum};

use super::frame::{Header, Kind};
use crate::disk::{Buffer, Disk, Operation};
use crate::layout::{Checkpoint, Location, Segment, Superblock, blocks, bytes, unseal};

const WINDOW_BLOCKS: u64 = 256;

pub struct Found {
    pub location: Location,
    pub header: Header,
    pub changes: Vec<u8>,
}

pub struct Reader<'a, D> {
    disk: &'a mut D,
    superblock: &'a Superblock,
    window: (Location, Buffer),
    /// A window that could not be read whole. Its blocks are read one at a time.
    faulty: Range<Location>,
    /// Where the next frame should be, and its position. `None` at the end.
    expected: Option<(Location, Position)>,
    /// Of the latest frame. Runs never go back, but an earlier one may have left frames ahead.
    run: u64,
    next_segment: Option<Segment>,
    /// Every frame up to here was once durable.
    attested: Position,
    unconfirmed: VecDeque<Found>,
}

pub fn read(disk: &mut impl Disk, location: Location, blocks: u64) -> io::Result<Buffer> {
    let buffer = Buffer::zeroed(bytes(blocks) as usize);
    let mut operation = Operation::Read { offset: bytes(location), buffer };
    if blocks > 0 {
        disk.run(&mut operation)?;
    }
    Ok(operation.into_buffer().expect("a read has a buffer"))
}

impl<'a, D: Disk> Reader<'a, D> {
    pub fn new(disk: &'a mut D, superblock: &'a Superblock, from: Checkpoint) -> Self {
        Self {
            disk,
            superblock,
            window: (0, Buffer::zeroed(0)),
            faulty: 0..0,
            expected: Some((superblock.geometry.start(from.segment), from.first)),
            run: 0,
            next_segment: None,
            attested: superblock.inherited.max(superblock.checkpoint.last),
            unconfirmed: VecDeque::new(),
        }
    }

    /// Once the end is reached: how far the journal is known to have been durable.
    pub fn attested(&self) -> Position {
        self.attested
    }

    pub fn next(&mut self) -> io::Result<Option<Found>> {
        while let Some((location, position)) = self.expected
            && self.unconfirmed.front().is_none_or(|found| found.header.position > self.attested)
        {
            match self.frame_at(location)?.filter(|found| found.header.position == position) {
                Some(found) => self.follow(found),
                None => self.look_beyond(location),
            }
        }
        let Some(found) = self.unconfirmed.pop_front() else { return Ok(None) };
        if found.header.position > self.attested {
            let payload = read(self.disk, found.location + 1, found.header.payload_blocks.into())?;
            if checksum(&payload) != found.header.payload_sum {
                self.unconfirmed.clear();
                return Ok(None);
            }
        }
        Ok(Some(found))
    }

    fn follow(&mut self, found: Found) {
        let Header { run, position, flushed, next, kind, payload_blocks, .. } = found.header;
        let (location, next_segment) = match kind {
            Kind::Closing => (self.superblock.geometry.start(next), None),
            _ => (found.location + 1 + u64::from(payload_blocks), Some(next)),
        };
        self.expected = Some((location, Position(position.0 + 1)));
        (self.run, self.next_segment) = (run, next_segment);
        self.attested = self.attested.max(flushed);
        self.unconfirmed.push_back(found);
    }

    /// Searches the rest of this segment, and the next, for word of frames that are missing.
    fn look_beyond(&mut self, end: Location) {
        let (_, missing) = self.expected.take().expect("the end is reached once");
        let geometry = self.superblock.geometry;
        self.search(end..geometry.end(geometry.segment(end)), missing);
        if let Some(next) = self.next_segment {
            self.search(geometry.start(next)..geometry.end(next), missing);
        }
    }

    /// A block that cannot be read says as little as one that is damaged.
    fn search(&mut self, range: Range<Location>, missing: Position) {
        for location in range {
            if let Ok(Some(Found { header, .. })) = self.frame_at(location)
                && header.position > missing
            {
                self.attested = self.attested.max(header.flushed);
                self.next_segment = Some(header.next);
            }
        }
    }

    /// Moves the window to start at `location`.
    fn slide(&mut self, location: Location, segment_end: Location) -> io::Result<()> {
        if !self.faulty.contains(&location) {
            let end = segment_end.min(location + WINDOW_BLOCKS);
            if let Ok(window) = read(self.disk, location, end - location) {
                self.window = (location, window);
                return Ok(());
            }
            self.faulty = location..end;
        }
        self.window = (location, read(self.disk, location, 1)?);
        Ok(())
    }

    fn frame_at(&mut self, location: Location) -> io::Result<Option<Found>> {
        let Superblock { geometry, salt, run, inherited, .. } = *self.superblock;
        let segment_end = geometry.end(geometry.segment(location));
        let (start, window) = &self.window;
        if !(*start..*start + blocks(window.len() as u64)).contains(&location) {
            self.slide(location, segment_end)?;
        }
        let (start, window) = &self.window;
        let block = &window[bytes(location - *start) as usize..][..BLOCK_BYTES];
        Ok(unseal::<Header>(block).and_then(|(header, rest)| {
            let changes = rest.get(..header.change_bytes.into())?.to_vec();
            let current = header.run >= if header.position > inherited { run } else { self.run };
            let fits = location + u64::from(header.payload_blocks) < segment_end;
            (header.salt == salt && current && fits).then_some(Found { location, header, changes })
        }))
    }
}
