//! A volume's snapshots, who may read them, and the snapshot that the volume itself comes from.
//!
//! ```text
//!          Snapshot, or Marker          DeleteSnapshot               the last Unpin
//!  unseen ─────────────────────▶ live ─────────────────▶ deleted ───────────────────▶ gone
//!     │                                                  (pins can still read it)      ▲
//!     └──────────────────────────────── DeleteSnapshot ────────────────────────────────┘
//! ```
//!
//! A snapshot is no more than an index of the log. Its contents are, for each block, the highest
//! version up to that index, and every replica keeps those versions until the snapshot is gone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::limits::{PINS_MAX, SNAPSHOTS_MAX};
use crate::planted::Bug;
use crate::trims::Trims;
use crate::{Blocks, INHERITED, Record, Stamp, VolumeId};
use crate::{Epoch, Generation, Grant, HostId, Index, Outcome, Placement, SnapshotId};

/// How many of the latest snapshots and pins to end are remembered one by one.
const ENDED_MAX: usize = 64;

/// An order to take a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Take {
    pub id: SnapshotId,
    /// Drawn at random at the instant of the order. Snapshots of several volumes are of one instant
    /// only if they have the same.
    pub cut: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub cut: u64,
    /// The entry that took it.
    pub index: Index,
    pub epoch: Epoch,
    pub size_blocks: u64,
    #[serde(default)]
    pub overhang: crate::Overhang,
    is_deleted: bool,
}

impl Snapshot {
    /// What fixes its contents. An order that was repeated may be in a deposed target's log too.
    pub fn entry(&self) -> Stamp {
        Stamp { epoch: self.epoch, index: self.index }
    }

    /// Each volume's part of a snapshot, if they all have one and those are of one instant.
    pub fn if_whole<'a>(
        id: SnapshotId,
        volumes: impl IntoIterator<Item = &'a Snapshots>,
    ) -> Option<Vec<Self>> {
        let parts: Vec<Self> =
            volumes.into_iter().map(|it| it.get(id).copied()).collect::<Option<_>>()?;
        parts.iter().all(|part| part.cut == parts[0].cut).then_some(parts)
    }
}

/// The right to read a snapshot, which also keeps it from going.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pin {
    pub generation: Generation,
    pub snapshot: SnapshotId,
    /// An earlier snapshot, with which the reader may compare it. That is kept too.
    pub since: Option<SnapshotId>,
    pub reader: Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reader {
    Host(HostId),
    Clone(VolumeId),
}

/// The snapshot that a clone or a reverted volume is being filled from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// A clone's source, and where that was last known to be. A revert has none.
    pub source: Option<(VolumeId, Placement)>,
    pub snapshot: SnapshotId,
    /// The entry that took it, in its own volume's log.
    pub index: Index,
    /// The version that its blocks have here, as if this one entry had written them all.
    pub version: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    /// Oldest first.
    kept: Vec<Snapshot>,
    pins: Vec<Pin>,
    origin: Option<Box<Origin>>,
    /// That of the latest revert.
    reverted_by: Generation,
    ended: Ended,
    changed_at: Index,
    trims: Trims,
}

/// The numbers of snapshots and pins that must not begin, since their end came first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Ended {
    /// And all below it.
    floor: u64,
    /// In order.
    latest: Vec<u64>,
}

impl Snapshots {
    /// A snapshot that has not been deleted.
    pub fn get(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.live().find(|snapshot| snapshot.id == id)
    }

    pub fn live(&self) -> impl Iterator<Item = &Snapshot> {
        self.kept.iter().filter(|snapshot| !snapshot.is_deleted)
    }

    /// Those that can be read, oldest first: the live ones, and deleted ones that are still needed.
    pub fn kept(&self) -> &[Snapshot] {
        &self.kept
    }

    pub fn get_kept(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.kept.iter().find(|snapshot| snapshot.id == id)
    }

    pub fn is_full(&self) -> bool {
        self.kept.len() >= SNAPSHOTS_MAX
    }

    /// No pin has a higher number than this, and no higher one is barred. A snapshot may have one,
    /// since a marker comes from a host, which could make up an id that leaves no numbers above it.
    pub fn highest_number(&self) -> u64 {
        let pins = self.pins.iter().map(|pin| pin.generation.0);
        pins.chain(self.ended.latest.last().copied()).fold(self.ended.floor, Ord::max)
    }

    pub fn pins(&self) -> &[Pin] {
        &self.pins
    }

    /// Those that may still be filling from this volume.
    pub fn clones(&self) -> impl Iterator<Item = VolumeId> {
        self.pins().iter().filter_map(|pin| match pin.reader {
            Reader::Clone(clone) => Some(clone),
            Reader::Host(_) => None,
        })
    }

    pub fn has_ended(&self, pin: Generation) -> bool {
        self.ended.contains(pin.0)
    }

    pub fn pin_of(&self, Grant { generation, host }: Grant) -> Option<&Pin> {
        self.pins
            .iter()
            .find(|pin| (pin.generation, pin.reader) == (generation, Reader::Host(host)))
    }

    /// The hosts to which any is exported.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.pins.iter().filter_map(|pin| match pin.reader {
            Reader::Host(host) => Some(host),
            Reader::Clone(_) => None,
        })
    }

    /// `None` once the replicas have been filled.
    pub fn origin(&self) -> Option<&Origin> {
        self.origin.as_deref()
    }

    /// The last entry that changed which versions a replica must keep. A replica that has yet to
    /// apply it must take no block from one that has.
    pub fn changed_at(&self) -> Index {
        self.changed_at
    }

    /// At least the blocks that were trimmed between two snapshots that are kept, in order.
    pub fn trimmed_between(&self, [earlier, later]: [&Snapshot; 2]) -> Vec<Range<u64>> {
        self.trims.after(earlier.index..later.index)
    }

    pub(crate) fn note_trim(&mut self, blocks: Blocks) {
        if let Some(last) = self.kept.last() {
            self.trims.add(last.index, blocks);
        }
    }

    pub(crate) fn of_clone(
        source: (VolumeId, Placement),
        snapshot: SnapshotId,
        index: Index,
    ) -> Self {
        let origin = Origin { source: Some(source), snapshot, index, version: INHERITED };
        Self { origin: Some(Box::new(origin)), ..Self::default() }
    }

    pub(crate) fn take(
        &mut self,
        Take { id, cut }: Take,
        entry: Stamp,
        (size_blocks, overhang): (u64, crate::Overhang),
    ) -> Outcome {
        let Stamp { epoch, index } = entry;
        if self.ended.contains(id.0) && self.get(id).is_none() {
            Outcome::Fenced
        } else if self.get_kept(id).is_some() {
            Outcome::Repeated
        } else if self.is_full() {
            Outcome::TooMany
        } else {
            self.kept.push(Snapshot {
                id,
                cut,
                index,
                epoch,
                size_blocks,
                overhang,
                is_deleted: false,
            });
            self.changed_at = index;
            Outcome::Applied
        }
    }

    pub(crate) fn delete(&mut self, id: SnapshotId, index: Index) -> Outcome {
        self.mark_deleted(id);
        self.drop_needless(index)
    }

    /// A remnant keeps every snapshot that it has, and its head can be pinned too.
    pub(crate) fn amend(&mut self, record: &Record) -> Option<Outcome> {
        match *record {
            Record::Pin(pin) if self.pins.contains(&pin) => return Some(Outcome::Repeated),
            Record::Pin(Pin { generation, reader: Reader::Host(_), .. })
                if self.ended.contains(generation.0) =>
            {
                return Some(Outcome::Fenced);
            }
            Record::Pin(_) if self.pins.len() >= PINS_MAX => return Some(Outcome::TooMany),
            Record::Pin(pin) => self.pins.push(pin),
            Record::Unpin(generation) => self.end_pin(generation),
            Record::DeleteSnapshot(snapshot) | Record::DeleteClonedSnapshot { snapshot, .. } => {
                self.mark_deleted(snapshot)
            }
            Record::Relocate(ref placement) => return Some(self.relocate(placement)),
            _ => return None,
        }
        Some(Outcome::Applied)
    }

    fn mark_deleted(&mut self, id: SnapshotId) {
        self.ended.insert(id.0);
        self.kept.iter_mut().for_each(|snapshot| snapshot.is_deleted |= snapshot.id == id);
    }

    fn end_pin(&mut self, generation: Generation) {
        self.ended.insert(generation.0);
        self.pins.retain(|it| it.generation != generation);
    }

    pub(crate) fn pin(&mut self, pin: Pin) -> Outcome {
        let index_of = |id| self.get(id).map(|snapshot| snapshot.index);
        let is_earlier =
            |since| index_of(since).is_some_and(|it| Some(it) < index_of(pin.snapshot));
        if self.pins.contains(&pin) {
            Outcome::Repeated
        } else if self.ended.contains(pin.generation.0) {
            Outcome::Fenced
        } else if index_of(pin.snapshot).is_none() || !pin.since.is_none_or(is_earlier) {
            Outcome::NoSnapshot
        } else if self.pins.len() >= PINS_MAX {
            Outcome::TooMany
        } else {
            self.pins.push(pin);
            Outcome::Applied
        }
    }

    pub(crate) fn unpin(&mut self, generation: Generation, index: Index) -> Outcome {
        self.end_pin(generation);
        self.drop_needless(index)
    }

    pub fn was_reverted_by(&self, generation: Generation) -> bool {
        self.reverted_by == generation
    }

    pub(crate) fn revert(&mut self, snapshot: SnapshotId, by: Generation, index: Index) -> Outcome {
        let Some(taken) = self.get(snapshot) else { return Outcome::NoSnapshot };
        if self.origin.is_some() {
            return Outcome::Busy;
        }
        let origin = Origin { source: None, snapshot, index: taken.index, version: index };
        (self.origin, self.reverted_by, self.changed_at) = (Some(Box::new(origin)), by, index);
        Outcome::Applied
    }

    /// Whether the volume can be [rewound](Record::Rewind) to this snapshot.
    pub fn can_rewind_to(&self, snapshot: SnapshotId) -> bool {
        self.origin.is_none() && self.kept.last().is_some_and(|newest| newest.id == snapshot)
    }

    pub(crate) fn rewind(&mut self, snapshot: SnapshotId, by: Generation, index: Index) -> Outcome {
        if self.get(snapshot).is_none() {
            return Outcome::NoSnapshot;
        }
        if !self.can_rewind_to(snapshot) {
            return Outcome::Busy;
        }
        (self.reverted_by, self.changed_at) = (by, index);
        Outcome::Applied
    }

    pub(crate) fn relocate(&mut self, to: &Placement) -> Outcome {
        match self.origin.as_mut().and_then(|origin| origin.source.as_mut()) {
            Some((_, placement)) if placement.version < to.version => {
                placement.clone_from(to);
                Outcome::Applied
            }
            _ => Outcome::Repeated,
        }
    }

    pub(crate) fn end_fill(&mut self, version: Index, index: Index) -> Outcome {
        match self.origin.take_if(|origin| origin.version == version) {
            Some(_) => self.drop_needless(index),
            None => Outcome::Repeated,
        }
    }

    fn drop_needless(&mut self, index: Index) -> Outcome {
        let Self { kept, pins, origin, trims, .. } = self;
        let is_pinned = |id| pins.iter().any(|pin| pin.snapshot == id || pin.since == Some(id));
        let is_origin =
            |id| origin.as_ref().is_some_and(|it| it.source.is_none() && it.snapshot == id);
        let is_needed = |id| (is_pinned(id) && !Bug::PinKeepsNothing.is_planted()) || is_origin(id);
        if kept.extract_if(.., |it| it.is_deleted && !is_needed(it.id)).count() > 0 {
            trims.follow(|gone| kept.iter().map(|it| it.index).rfind(|it| *it <= gone));
            self.changed_at = index;
        }
        Outcome::Applied
    }
}

impl Ended {
    fn contains(&self, number: u64) -> bool {
        number <= self.floor || self.latest.binary_search(&number).is_ok()
    }

    fn insert(&mut self, number: u64) {
        if !self.contains(number) {
            self.latest.insert(self.latest.partition_point(|it| *it < number), number);
        }
        if self.latest.len() > ENDED_MAX {
            self.floor = self.latest.remove(0);
        }
    }
}
