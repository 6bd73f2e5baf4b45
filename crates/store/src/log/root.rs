//! The root, from which a shard's log is found. Every drive has two copies of it.
//!
//! A drive has a revision once two of its three places do. The third is a spare, for when a copy can't
//! be written. So any two places that can be read include the latest, and one alone may not.

use std::collections::BTreeMap;
use std::io;

use baton_proto::{Position, Time};
use serde::{Deserialize, Serialize};

use super::RETRY_PAUSE;
use crate::bits::Bits;
use crate::drive::{Device, Operation, Queue, read_now, with_retries};
use crate::io::{Finished, Io, Purpose};
use crate::layout::{Address, DriveId, RootHead, Slab, header, unseal_sector};
use crate::space::{DriveView, Lease};

/// So that the root fits in a sector. A checkpoint follows each detour, and clears the list.
const DETOURS_MAX: usize = 16;
/// The last of them are for a log whose drive has left the pool, where no retry can help.
const DETOURS_KEPT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// It must come first: the pool reads this much of every root.
    pub head: RootHead,
    pub salt: u64,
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
    /// The drives that are being drained, by their numbers. No later revision counts while it is on
    /// those alone, so a start without them lacks none.
    pub leaving: Bits,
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

/// What the drives have of a shard's root.
#[derive(Default)]
pub struct Found {
    pub newest: Option<Root>,
    /// The drives with two places that are damaged or can't be read, and so may have a later one.
    pub unsure: Vec<DriveId>,
    /// Whether any place is. It may have a later one that never came to count.
    pub has_unknown: bool,
    pub has_failed_reads: bool,
}

impl Root {
    pub fn new(run: u64, salt: u64, start: Address) -> Self {
        let checkpoint = Checkpoint { start, slab: None, last: Position(0) };
        let head = RootHead { run, revision: 0, is_in_use: true };
        let (inherited, has_lost_writes, detours, leaving) = Default::default();
        Self {
            head,
            salt,
            inherited,
            checkpoint,
            previous: checkpoint,
            has_lost_writes,
            detours,
            leaving,
        }
    }

    pub fn find<D: Device>(lease: &Lease<D>) -> Found {
        let mut found = Found::default();
        for drive in lease.drives() {
            let mut unknown = 0;
            for place in header::roots(lease.shard()) {
                let read = with_retries(|| {
                    let block = read_now(&drive.device, place, 1)?;
                    let root = unseal_sector::<Self>(&block);
                    let is_known = root.is_some() || block.iter().all(|byte| *byte == 0);
                    is_known.then_some(root).ok_or(io::ErrorKind::InvalidData.into())
                });
                unknown += u32::from(read.is_err());
                found.has_failed_reads |=
                    read.as_ref().is_err_and(|it| it.kind() != io::ErrorKind::InvalidData);
                let roots = found.newest.into_iter().chain(read.ok().flatten());
                found.newest = roots.max_by_key(|root| root.head);
            }
            found.has_unknown |= unknown > 0;
            found.unsure.extend((unknown > 1).then_some(drive.id));
        }
        found
    }

    /// One that has been removed stays among them, since the log may not have recorded that yet.
    fn now_leaving<D: Device>(&self, lease: &Lease<D>) -> Bits {
        let mut leaving = self.leaving;
        lease.drives().iter().for_each(|it| leaving.set(it.number.get(), it.is_draining));
        leaving
    }

    /// A second detour from one address takes the place of the first.
    pub fn has_room_for_detour(&self, from: Address, is_forced: bool) -> bool {
        let others = self.detours.iter().filter(|(earlier, _)| *earlier != from).count();
        others < if is_forced { DETOURS_MAX } else { DETOURS_MAX - DETOURS_KEPT }
    }
}

/// On how many of a pool's drives a revision must be before it counts. It can't be all, since one that
/// has failed may be the very reason for it. Two is enough for it to outlive the loss of any one.
pub fn root_quorum(drives: usize) -> usize {
    if drives > 2 { 2 } else { 1 }
}

/// Brings each drive's copies up to date.
pub struct RootWriter {
    root: Root,
    copies: BTreeMap<DriveId, Copies>,
    /// The drives that are leaving by any revision that a start might find.
    leaving: Bits,
}

#[derive(Default)]
struct Copies {
    /// The latest that each place has taken, and that two have once all writes have ended.
    written: [u64; 3],
    revision: u64,
    /// The latest of which a write has failed.
    refused: u64,
    in_flight: usize,
    /// Zero, unless a write of the last try has failed.
    retry_at: Time,
}

impl Copies {
    fn conclude(&mut self) {
        let mut written = self.written;
        written.sort_unstable();
        self.revision = written[1];
    }
}

impl RootWriter {
    /// Writes some shards' roots to the drives, and waits for that. It takes the time of one flush,
    /// however many shards and drives there are.
    pub fn open_all<D: Device>(roots: Vec<(Root, &Lease<D>)>) -> io::Result<Vec<Self>> {
        let drives = roots.first().map_or(&[][..], |(_, lease)| lease.drives());
        let begun: Vec<_> =
            roots.into_iter().map(|(root, it)| (Self::begin(root, it), it)).collect();
        let flushes = D::flush_all(&Vec::from_iter(drives.iter().map(|drive| &drive.device)));
        let complete = |(mut writer, lease): (Self, _)| {
            for (drive, _) in drives.iter().zip(&flushes).filter(|(_, it)| it.is_err()) {
                writer.copies.remove(&drive.id);
            }
            writer.complete(lease).map(|()| writer)
        };
        begun.into_iter().map(complete).collect()
    }

    /// What it counts as written has yet to be flushed.
    fn begin<D: Device>(root: Root, lease: &Lease<D>) -> Self {
        let (mut all, mut leaving) = (BTreeMap::<_, Copies>::new(), root.leaving);
        for drive in lease.drives() {
            let places = header::roots(lease.shard());
            for place in places {
                let old = read_now(&drive.device, place, 1).ok().and_then(|it| unseal_sector(&it));
                leaving = leaving | old.map_or(Bits::NONE, |old: Root| old.leaving);
            }
            let copies = all.entry(drive.id).or_default();
            for (place, written) in places.into_iter().zip(&mut copies.written).take(2) {
                if drive.device.run(&mut Operation::sector(place, &root, false)).is_ok() {
                    *written = root.head.revision;
                }
            }
            copies.conclude();
        }
        Self { leaving, root, copies: all }
    }

    /// Tries each place by itself, on the drives that lack the root. It fails if none has any copy.
    fn complete<D: Device>(&mut self, lease: &Lease<D>) -> io::Result<()> {
        let (revision, mut failure) = (self.root.head.revision, io::ErrorKind::NotFound.into());
        for drive in lease.drives() {
            let copies = self.copies.entry(drive.id).or_default();
            for (at, place) in header::roots(lease.shard()).into_iter().enumerate() {
                if copies.revision < revision && copies.written[at] < revision {
                    match drive.device.run(&mut Operation::write_sector(place, &self.root)) {
                        Ok(()) => copies.written[at] = revision,
                        Err(error) => failure = error,
                    }
                    copies.conclude();
                }
            }
        }
        self.copies.values().any(|it| it.written.contains(&revision)).then_some(()).ok_or(failure)
    }

    pub fn get(&self) -> &Root {
        &self.root
    }

    pub fn update(&mut self, change: impl FnOnce(&mut Root)) -> u64 {
        change(&mut self.root);
        self.root.head.revision += 1;
        self.root.head.revision
    }

    pub fn is_durable<D: Device>(&self, revision: u64, lease: &Lease<D>) -> bool {
        let has_it =
            |it: &&DriveView<D>| self.copies.get(&it.id).is_some_and(|it| it.revision >= revision);
        let mut staying =
            lease.drives().iter().filter(|it| !self.leaving.contains(it.number.get()));
        // If none stays, any that lacks it may have an earlier one that lets all the others go.
        lease.drives().iter().filter(has_it).count() >= root_quorum(lease.drives().len())
            && (staying.any(|it| has_it(&it)) || lease.drives().iter().all(|it| has_it(&it)))
    }

    /// Whether some drive lacks the latest revision. Until it has it, no other may be removed.
    ///
    /// One that is leaving and has failed to take it holds up nothing, once the revision counts without it.
    pub fn is_stale<D: Device>(&self, lease: &Lease<D>) -> bool {
        let revision = self.root.head.revision;
        self.root.leaving != self.root.now_leaving(lease)
            || lease.drives().iter().any(|drive| {
                let is_excused = |it: &Copies| {
                    drive.is_draining && it.refused == revision && self.is_durable(revision, lease)
                };
                let copies = self.copies.get(&drive.id);
                copies.is_none_or(|copies| copies.revision < revision && !is_excused(copies))
            })
    }

    /// Returns when to be called again, if a write has failed.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        io: &mut Io<Q>,
        lease: &Lease<Q::Device>,
    ) -> Option<Time> {
        if self.root.leaving != self.root.now_leaving(lease) {
            self.update(|root| root.leaving = root.now_leaving(lease));
        }
        let is_known =
            self.leaving != self.root.leaving && self.is_durable(self.root.head.revision, lease);
        self.leaving = self.root.leaving | if is_known { Bits::NONE } else { self.leaving };
        let (revision, mut retry_at) = (self.root.head.revision, None);
        for drive in lease.drives() {
            let copies = self.copies.entry(drive.id).or_default();
            if copies.in_flight > 0 || copies.revision == revision {
                continue;
            }
            if now < copies.retry_at {
                retry_at = Some(copies.retry_at);
                continue;
            }
            let has_failed = std::mem::take(&mut copies.retry_at) > Time(0);
            let places = header::roots(lease.shard()).into_iter().enumerate();
            for (at, place) in places.take(2 + usize::from(has_failed)) {
                if copies.written[at] < revision {
                    copies.in_flight += 1;
                    let write = Operation::write_sector(place, &self.root);
                    io.start(Purpose::Root(drive.id, at, revision), drive.number, write);
                }
            }
        }
        retry_at
    }

    pub fn finish(&mut self, drive: DriveId, at: usize, revision: u64, done: &Finished, now: Time) {
        let copies = self.copies.get_mut(&drive).expect("it was written to");
        copies.in_flight -= 1;
        match done.result {
            Ok(()) => copies.written[at] = revision,
            Err(_) => (copies.refused, copies.retry_at) = (revision, now + RETRY_PAUSE),
        }
        if copies.in_flight == 0 {
            copies.conclude();
        }
    }
}
