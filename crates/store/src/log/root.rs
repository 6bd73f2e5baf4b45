//! The root, from which a shard's log is found. Every drive has two copies of it.

use std::collections::BTreeMap;
use std::io;

use baton_proto::{Position, Time};
use serde::{Deserialize, Serialize};

use super::RETRY_PAUSE;
use crate::drive::{Device, Operation, Queue, read_now};
use crate::io::{Finished, Io, Purpose};
use crate::layout::{Address, DriveId, DriveNumber, Slab, header, unseal_sector};
use crate::space::Lease;

/// So that the root fits in a sector. A checkpoint follows each detour, and clears the list.
const DETOURS_MAX: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// Rises with each write. It tells the newest copy of a run: a drive that a later run lacked may
    /// have a higher one.
    pub revision: u64,
    pub salt: u64,
    /// Counts the times that the store was opened.
    pub run: u64,
    /// The end of the log as this run found it. What earlier runs left beyond it is void.
    pub inherited: Position,
    pub checkpoint: Checkpoint,
    /// Of use if the checkpoint proves damaged, unless its segments have been reused by then.
    pub previous: Checkpoint,
    /// Writes were found to be lost, and the shard has yet to act on that. Opening voids the
    /// evidence, so it is kept here.
    pub has_lost_writes: bool,
    /// Those since the checkpoint. No header can name them in time.
    pub detours: Vec<(Address, Slab)>,
}

/// A stretch of the log with an image of the index, as it was at `start`. Replay begins here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub start: Address,
    /// `None` in a new store, whose index is empty and whose log begins with a detour.
    pub slab: Option<Slab>,
    /// The frame with the image's end.
    pub last: Position,
}

impl Root {
    pub fn new(run: u64, salt: u64, start: Address) -> Self {
        let checkpoint = Checkpoint { start, slab: None, last: Position(0) };
        let (revision, inherited, has_lost_writes, detours) = Default::default();
        Self {
            revision,
            salt,
            run,
            inherited,
            checkpoint,
            previous: checkpoint,
            has_lost_writes,
            detours,
        }
    }

    /// The newest copy. It fails if there may be one, but none can be read.
    pub fn read<D: Device>(lease: &Lease<D>) -> io::Result<Option<Self>> {
        let (mut newest, mut failure) = (None::<Self>, None);
        for drive in lease.drives() {
            for copy in header::roots(lease.shard()) {
                match read_now(&drive.device, copy, 1) {
                    Ok(block) => {
                        newest = newest
                            .into_iter()
                            .chain(unseal_sector(&block))
                            .max_by_key(|root| (root.run, root.revision))
                    }
                    Err(error) => failure = Some(error),
                }
            }
        }
        failure.filter(|_| newest.is_none()).map_or(Ok(newest), Err)
    }

    pub fn has_room_for_detour(&self) -> bool {
        self.detours.len() < DETOURS_MAX
    }
}

/// Brings each drive's copies up to date. A revision counts once any drive has it, since the drive
/// that has failed may be the very reason for it.
pub struct RootWriter {
    root: Root,
    durable: u64,
    is_stale: bool,
    copies: BTreeMap<DriveNumber, Copies>,
}

struct Copies {
    drive: DriveId,
    revision: u64,
    in_flight: usize,
    retry_at: Time,
}

impl RootWriter {
    /// Writes the root to the drives, and waits for that.
    pub fn open<D: Device>(root: Root, lease: &Lease<D>) -> io::Result<Self> {
        let (mut copies, mut failure) = (BTreeMap::new(), io::ErrorKind::NotFound.into());
        for drive in lease.drives() {
            for copy in header::roots(lease.shard()) {
                match drive.device.run(&mut Operation::write_sector(copy, &root)) {
                    Ok(()) => {
                        copies.insert(drive.number, Copies::new(drive.id, root.revision));
                    }
                    Err(error) => failure = error,
                }
            }
        }
        if copies.is_empty() {
            Err(failure)
        } else {
            Ok(Self {
                durable: root.revision,
                is_stale: copies.len() < lease.drives().len(),
                root,
                copies,
            })
        }
    }

    pub fn get(&self) -> &Root {
        &self.root
    }

    pub fn update(&mut self, change: impl FnOnce(&mut Root)) -> u64 {
        change(&mut self.root);
        self.root.revision += 1;
        self.root.revision
    }

    pub fn is_durable(&self, revision: u64) -> bool {
        self.durable >= revision
    }

    /// Whether some drive lacks the latest revision. Until it has it, no other may be removed.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Returns when to be called again, if a write has failed.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        io: &mut Io<Q>,
        lease: &Lease<Q::Device>,
    ) -> Option<Time> {
        let mut retry_at = None;
        self.is_stale = false;
        for drive in lease.drives() {
            let copies = self.copies.entry(drive.number).or_insert(Copies::new(drive.id, 0));
            self.is_stale |= copies.drive != drive.id || copies.revision < self.root.revision;
            if copies.in_flight > 0 {
                continue;
            }
            if copies.drive != drive.id {
                *copies = Copies::new(drive.id, 0);
            }
            self.durable = self.durable.max(copies.revision);
            if copies.revision < self.root.revision && now < copies.retry_at {
                retry_at = Some(copies.retry_at);
            } else if copies.revision < self.root.revision {
                (copies.in_flight, copies.retry_at) = (header::LABELS.len(), Time(0));
                for copy in header::roots(lease.shard()) {
                    let write = Operation::write_sector(copy, &self.root);
                    io.start(Purpose::Root(self.root.revision), drive.number, write);
                }
            }
        }
        retry_at
    }

    pub fn finish(&mut self, revision: u64, done: &Finished, now: Time) {
        let copies = self.copies.get_mut(&done.drive).expect("it was written to");
        copies.in_flight -= 1;
        match done.result {
            Ok(()) => copies.revision = revision,
            Err(_) => copies.retry_at = now + RETRY_PAUSE,
        }
    }
}

impl Copies {
    fn new(drive: DriveId, revision: u64) -> Self {
        Self { drive, revision, in_flight: 0, retry_at: Time(0) }
    }
}
