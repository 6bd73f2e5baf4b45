//! Opening a store: the superblock, then the journal from the latest checkpoint on.

use std::io;

use baton_proto::Position;
use baton_proto::limits::BLOCK_BYTES;

use crate::Config;
use crate::change::{Change, written};
use crate::disk::{Buffer, Disk, Operation};
use crate::journal::reader::{Found, Reader, read};
use crate::journal::{Head, Kind};
use crate::layout::{Checkpoint, Format, Geometry, Location, Pointer, Segment, Superblock};
use crate::layout::{bytes, seal, unseal};
use crate::segments::{Status, Summary};
use crate::tables::Tables;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Trying again may help.
    #[error("the disk failed: {0}")]
    Io(#[from] io::Error),
    /// Nothing here can be used. The replicas must be rebuilt on an empty disk.
    #[error("the store's {0} is damaged")]
    Damaged(&'static str),
    #[error("the store has format {0}, which this version of Baton cannot read")]
    Format(u32),
}

/// What opening the store found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// The journal is damaged before its end, so changes that were reported flushed are lost. The
    /// store is as it was at some earlier time, and its flushed position says when: an old disk.
    pub cut_short: bool,
    /// Unapplied writes whose data fails its checksums. They keep their place in the log, and
    /// their blocks count as damaged once they are applied and read.
    pub damaged_entries: u64,
    pub replayed_bytes: u64,
}

pub struct Recovered {
    /// As written for this run.
    pub superblock: Superblock,
    pub tables: Tables,
    pub head: Head,
    pub recovery: Recovery,
}

pub fn recover(disk: &mut impl Disk, config: &Config, seed: u64) -> Result<Recovered, OpenError> {
    let found = read_superblock(disk)?;
    let mut superblock = found.clone().unwrap_or_else(|| new_superblock(config.geometry(), seed));
    let mut replay = Replay::new(&superblock, superblock.checkpoint, config);
    if found.is_some() {
        // A process that was killed may have left writes that can be read, but are not durable.
        disk.run(&mut Operation::Flush)?;
        replay.run(disk, &superblock)?;
        if !replay.is_whole() {
            replay = Replay::new(&superblock, superblock.previous, config);
            replay.run(disk, &superblock)?;
        }
        if !replay.is_whole() {
            return Err(OpenError::Damaged("checkpoint"));
        }
    }
    replay.finish(disk)?;

    superblock.revision += 1;
    superblock.run += 1;
    superblock.inherited = replay.last;
    superblock.checkpoint = replay.checkpoint;
    superblock.cut_short = replay.recovery.cut_short;
    for copy in Superblock::COPIES {
        disk.run(&mut write_superblock(&superblock, copy))?;
    }
    let Replay { tables, head, recovery, .. } = replay;
    Ok(Recovered { superblock, tables, head, recovery })
}

pub fn write_superblock(superblock: &Superblock, copy: Location) -> Operation {
    let mut buffer = Buffer::zeroed(BLOCK_BYTES);
    seal(&mut buffer, superblock, &[]);
    Operation::Write { offset: bytes(copy), buffer, durable: true }
}

/// `None` on a disk that has never been opened to the end.
fn read_superblock(disk: &mut impl Disk) -> Result<Option<Superblock>, OpenError> {
    let [first, second] = Superblock::COPIES.map(|copy| read(disk, copy, 1));
    let mut newest = None::<Superblock>;
    for block in [&first, &second].into_iter().flatten() {
        if let Some((format, _)) = unseal::<Format>(block)
            && format.magic == Format::CURRENT.magic
            && format != Format::CURRENT
        {
            return Err(OpenError::Format(format.version));
        }
        let copy = unseal::<Superblock>(block).map(|(copy, _)| copy).filter(|copy| {
            let segment_bytes = copy.geometry.segment_blocks.saturating_mul(bytes(1));
            copy.format == Format::CURRENT && copy.geometry == Geometry::at_most(segment_bytes)
        });
        newest = newest.into_iter().chain(copy).max_by_key(|copy| copy.revision);
    }
    if newest.is_none() {
        first?;
        if second?.iter().any(|byte| *byte != 0) {
            return Err(OpenError::Damaged("superblock"));
        }
    }
    Ok(newest)
}

fn new_superblock(geometry: Geometry, salt: u64) -> Superblock {
    let checkpoint = Checkpoint { segment: 1, first: Position(1), last: Position(0) };
    Superblock {
        format: Format::CURRENT,
        revision: 0,
        geometry,
        salt,
        run: 0,
        inherited: Position(0),
        checkpoint,
        previous: checkpoint,
        cut_short: false,
    }
}

struct Replay {
    checkpoint: Checkpoint,
    tables: Tables,
    head: Head,
    last: Position,
    /// The last frame that ended a change.
    last_change: Position,
    /// The segments that replay has been through.
    closed: Vec<(Segment, Status)>,
    /// The parts so far of a long change.
    parts: Option<Vec<u8>>,
    recovery: Recovery,
}

impl Replay {
    fn new(superblock: &Superblock, checkpoint: Checkpoint, config: &Config) -> Self {
        let Checkpoint { segment, first, .. } = checkpoint;
        let end = superblock.geometry.start(segment);
        Self {
            checkpoint,
            tables: Tables::new(superblock.geometry, config.cached_pages),
            head: Head { segment, first, end, keys: Vec::new() },
            last: Position(first.0.saturating_sub(1)),
            last_change: Position(0),
            closed: Vec::new(),
            parts: None,
            recovery: Recovery::default(),
        }
    }

    fn is_whole(&self) -> bool {
        self.last >= self.checkpoint.last
    }

    fn run(&mut self, disk: &mut impl Disk, superblock: &Superblock) -> Result<(), OpenError> {
        let mut reader = Reader::new(disk, superblock, self.checkpoint);
        while let Some(found) = reader.next()? {
            self.take(found)?;
        }
        let unheeded = superblock.cut_short && self.last_change <= superblock.inherited;
        self.recovery.cut_short = unheeded || reader.attested() > self.last;
        Ok(())
    }

    fn take(&mut self, Found { location, header, changes }: Found) -> Result<(), OpenError> {
        let blocks = 1 + u64::from(header.payload_blocks);
        self.recovery.replayed_bytes += bytes(blocks);
        (self.last, self.head.end) = (header.position, location + blocks);
        match header.kind {
            Kind::Changes => self.make(&changes, location + 1)?,
            Kind::Part { first, last } => {
                if first {
                    self.parts = Some(Vec::new());
                }
                // Replay may begin in the middle of a change that is older than the checkpoint.
                self.parts.iter_mut().for_each(|parts| parts.extend_from_slice(&changes));
                if let Some(whole) = self.parts.take_if(|_| last) {
                    self.make(&whole, location + 1)?;
                }
            }
            Kind::Closing => {
                let pointer = Pointer { location: location + 1, sum: header.payload_sum };
                let summary = Some(Summary { pointer, blocks: header.payload_blocks });
                let status = Status::Used { first: self.head.first, summary };
                self.closed.push((self.head.segment, status));
                let (segment, first) = (header.next, Position(self.last.0 + 1));
                let end = self.tables.segments.geometry.start(segment);
                self.head = Head { segment, first, end, keys: Vec::new() };
            }
        }
        Ok(())
    }

    fn make(&mut self, mut changes: &[u8], mut payload: Location) -> Result<(), OpenError> {
        self.last_change = self.last;
        while !changes.is_empty() {
            let (change, rest) = postcard::take_from_bytes::<Change>(changes)
                .map_err(|_| OpenError::Damaged("journal"))?;
            let (key, blocks) = change.payload().unzip();
            self.head.keys.extend(key);
            self.tables.make(change, payload);
            (changes, payload) = (rest, payload + blocks.unwrap_or(0));
        }
        Ok(())
    }

    fn finish(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        let segments = &mut self.tables.segments;
        self.closed.drain(..).for_each(|(segment, status)| segments.set(segment, status));
        segments.set(self.head.segment, Status::Used { first: self.head.first, summary: None });
        segments.fill_pools();

        let volumes = self.tables.volumes.values_mut();
        for logged in volumes.flat_map(|volume| &mut volume.replica.unapplied) {
            if let Some((_, blocks)) = written(&logged.entry) {
                logged.data = read(disk, logged.location, blocks.into())?.into();
                self.recovery.damaged_entries += u64::from(!logged.whole().record.is_well_formed());
            }
        }
        Ok(())
    }
}
