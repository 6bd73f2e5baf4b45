//! What the controller does with snapshots. Whatever it reads of them goes to the checks.

use std::collections::BTreeMap;

use baton_proto::admin::Command;
use baton_proto::limits::{EXTENT_BYTES, IO_BLOCKS_MAX};
use baton_proto::{
    Answer, Blocks, Extents, Generation, Grant, HostId, Op, Outcome, Party, Pin, Placement,
};
use baton_proto::{
    Base, BaseId, Reader, Record, Refusal, Snapshot, SnapshotId, State, Take, VolumeId,
};
use bytes::Bytes;

use super::calls::{Call, Response};
use super::scripts::{POLL, Script};
use crate::check::{Reading, Verdict, require};

/// A clone's id is its pin's generation, above this.
const CLONE_IDS: u64 = 1000;

#[derive(Default)]
pub struct Snapshots {
    pub rows: BTreeMap<SnapshotId, Row>,
    /// As in the guests' logbook.
    pub unreadable: Vec<std::ops::Range<baton_proto::Time>>,
    /// Each with its volume.
    pub pins: BTreeMap<Generation, VolumeId>,
    /// Clones that have their pins, and wait for a moment at which they can be founded.
    pub unfounded: Vec<Source>,
    /// No clone is founded with a pin up to this one.
    pub abandoned: Generation,
    /// New clones share nothing, as in version 18.
    pub copies_in_full: bool,
}

pub struct Row {
    pub volumes: Vec<VolumeId>,
    /// One for each volume, from when it is known to be whole until it is deleted.
    pub taken: Vec<Snapshot>,
}

#[derive(Clone)]
pub struct Source {
    pub clone: VolumeId,
    pub volume: VolumeId,
    pub placement: Placement,
    pub snapshot: SnapshotId,
    pub index: baton_proto::Index,
    pub size_blocks: u64,
    pub pin: Generation,
    pub unfilled: Extents,
    pub base: Option<Base>,
}

#[derive(Debug)]
pub enum Finding {
    Called(SnapshotId),
    Taken(SnapshotId),
    Read(Reading),
    /// A remnant, and the blocks that it lacks.
    Frozen(Reading, Vec<Blocks>),
    Changed([SnapshotId; 2], VolumeId, Vec<Blocks>),
    Reverting(Generation, VolumeId, SnapshotId),
    Reverted(Generation, VolumeId, bool),
}

impl Snapshots {
    /// Each volume of each whole snapshot, oldest first.
    pub fn taken(&self) -> Vec<(VolumeId, Snapshot)> {
        let disks = |row: &Row| row.volumes.clone().into_iter().zip(row.taken.clone());
        self.rows.values().flat_map(disks).collect()
    }

    /// Whether any call about this volume's snapshots is under way.
    pub fn is_busy(&self, volume: VolumeId) -> bool {
        self.rows.values().any(|row| row.taken.is_empty() && row.volumes.contains(&volume))
            || self.pins.values().any(|pinned| *pinned == volume)
    }
}

impl Script {
    pub async fn take_snapshot(self, id: SnapshotId) -> Verdict {
        let volumes = self.catalog().snapshots.rows[&id].volumes.clone();
        self.find(Finding::Called(id));
        if let [_] = volumes[..] {
            let cut = self.0.borrow_mut().dice.entropy();
            self.commit(&volumes, Record::Snapshot(Take { id, cut })).await;
        } else {
            let states = self.states(&volumes).await;
            let owner = |state: &State| state.ownership.owner.as_ref().map(|it| it.grant);
            let grant = owner(&states[0]).filter(|it| states.iter().all(|s| owner(s) == Some(*it)));
            if let Some(Grant { generation, host }) = grant {
                let disks = volumes.iter().map(|volume| (*volume, generation)).collect();
                self.call(Call::Tell(Party::Host(host), Command::Mark { snapshot: id, disks }))
                    .await;
            }
        }
        let states = self.states(&volumes).await;
        let Some(taken) = Snapshot::if_whole(id, states.iter().map(|it| &it.snapshots)) else {
            return self.delete_snapshot(id).await;
        };
        self.catalog().snapshots.rows.entry(id).and_modify(|row| row.taken = taken);
        self.find(Finding::Taken(id));
        Ok(())
    }

    pub async fn delete_snapshot(self, id: SnapshotId) -> Verdict {
        let volumes = self.catalog().snapshots.rows[&id].volumes.clone();
        self.commit(&volumes, Record::DeleteSnapshot(id)).await;
        self.catalog().snapshots.rows.remove(&id);
        Ok(())
    }

    pub async fn read_snapshot(self, volume: VolumeId, snapshot: Snapshot, pin: Pin) -> Verdict {
        if self.pin(volume, pin).await? {
            let Reader::Host(host) = pin.reader else { unreachable!("a clone reads for itself") };
            let grant = Grant { generation: pin.generation, host };
            let blocks = self.catalog().window.blocks(snapshot.size_blocks);
            let mut data = Vec::new();
            for run in self.runs(volume, Op::Allocation { grant, blocks }).await? {
                for blocks in pieces(run) {
                    data.push((blocks, self.read(volume, grant, blocks).await?));
                }
            }
            let Snapshot { id, size_blocks, .. } = snapshot;
            self.find(Finding::Read(Reading { snapshot: id, volume, size_blocks, data }));
            if let Some(since) = pin.since {
                let runs = self.runs(volume, Op::Changes { grant, blocks }).await?;
                self.find(Finding::Changed([since, id], volume, runs));
            }
        }
        self.unpin(pin.generation).await
    }

    pub async fn pin_for_clone(self, volume: VolumeId, snapshot: Snapshot, pin: Pin) -> Verdict {
        if !self.pin(volume, pin).await? {
            return self.unpin(pin.generation).await;
        }
        let answer = self.ask(volume, Op::Extents { snapshot: snapshot.id }).await;
        require!(TrueSnapshots, matches!(answer, Answer::Extents(_)), "{pin:?}: {answer:?}");
        if pin.generation <= self.catalog().snapshots.abandoned {
            return self.unpin(pin.generation).await;
        }
        if let (Answer::Extents(unfilled), Reader::Clone(clone)) = (answer, pin.reader) {
            let (catalog, pin) = (&mut *self.catalog(), pin.generation);
            let placement = catalog.volumes[&volume].placement.clone();
            let (id, bytes) =
                (BaseId::of(volume, &snapshot), unfilled.0.len() * EXTENT_BYTES as u64);
            let base = (!catalog.snapshots.copies_in_full).then_some(Base { id, bytes });
            catalog.snapshots.unfounded.push(Source {
                clone,
                volume,
                placement,
                snapshot: snapshot.id,
                index: snapshot.index,
                size_blocks: snapshot.size_blocks,
                pin,
                unfilled,
                base,
            });
        }
        Ok(())
    }

    /// Tells a clone where its source has moved to, until it no longer needs that.
    pub async fn tend_clone(self, source: Source) -> Verdict {
        loop {
            let state = self.states(&[source.clone]).await.remove(0);
            let Some((_, known)) = state.snapshots.origin().and_then(|it| it.source.clone()) else {
                return self.unpin(source.pin).await;
            };
            // A deleted clone has let go of its source, which may be erased first.
            if state.labels.is_deleted && !self.catalog().volumes.contains_key(&source.volume) {
                return Ok(());
            }
            let placement = self.catalog().volumes[&source.volume].placement.clone();
            if placement.version > known.version {
                self.commit(&[source.clone], Record::Relocate(placement)).await;
            }
            self.sleep(POLL).await;
        }
    }

    pub async fn unpin(self, pin: Generation) -> Verdict {
        // A remnant's is in no log.
        let Some(volume) = self.catalog().snapshots.pins.get(&pin).copied() else { return Ok(()) };
        self.commit(&[volume], Record::Unpin(pin)).await;
        self.catalog().snapshots.pins.remove(&pin);
        Ok(())
    }

    /// A refusal is final only once the generation is used up, since a late copy might yet land.
    pub async fn revert(
        &self,
        volume: VolumeId,
        snapshot: SnapshotId,
        generation: Generation,
        may_rewind: bool,
    ) {
        let revert = Record::Revert { snapshot, generation, footprint_bytes: Default::default() };
        self.find(Finding::Reverting(generation, volume, snapshot));
        let rewind = Record::Rewind { snapshot, generation };
        let is_rewound = may_rewind && self.commit(&[volume], rewind).await == [Outcome::Applied];
        if !is_rewound && self.commit(&[volume], revert.clone()).await != [Outcome::Applied] {
            self.commit(&[volume], Record::Withdraw(generation)).await;
        }
        let is_done = self.commit(&[volume], revert).await == [Outcome::Repeated];
        self.find(Finding::Reverted(generation, volume, is_done));
    }

    /// Only a deletion may stand in a pin's way.
    async fn pin(&self, volume: VolumeId, pin: Pin) -> Verdict<bool> {
        let outcome = self.commit(&[volume], Record::Pin(pin)).await[0];
        let rows = &self.catalog().snapshots.rows;
        let is_live = |id| rows.get(&id).is_some_and(|row| !row.taken.is_empty());
        let is_lost = outcome == Outcome::NoSnapshot
            && is_live(pin.snapshot)
            && pin.since.is_none_or(is_live);
        require!(TrueSnapshots, !is_lost, "{volume} has lost a snapshot of {pin:?}");
        Ok(matches!(outcome, Outcome::Applied | Outcome::Repeated))
    }

    async fn read(&self, volume: VolumeId, grant: Grant, blocks: Blocks) -> Verdict<Bytes> {
        loop {
            let asked_at = self.0.borrow().now;
            let answer = self.ask(volume, Op::Read { grant, blocks }).await;
            let now = self.0.borrow().now;
            let spans = self.catalog().snapshots.unreadable.clone();
            let was_unreadable = spans.iter().any(|span| span.start <= now && asked_at < span.end);
            match answer {
                Answer::Refused(Refusal::Damaged) if was_unreadable => self.sleep(10 * POLL).await,
                Answer::Data(payload) => return Ok(payload.data),
                other => require!(TrueSnapshots, false, "{grant:?} was answered with {other:?}"),
            }
        }
    }

    pub async fn runs(&self, volume: VolumeId, op: Op) -> Verdict<Vec<Blocks>> {
        let answer = self.ask(volume, op.clone()).await;
        require!(TrueSnapshots, matches!(answer, Answer::Allocated(_)), "{op:?}: {answer:?}");
        Ok(if let Answer::Allocated(runs) = answer { runs } else { Vec::new() })
    }

    async fn states(&self, volumes: &[VolumeId]) -> Vec<State> {
        let mut states = Vec::new();
        for &volume in volumes {
            match self.ask(volume, Op::Describe).await {
                Answer::Description(description) => states.push(description.state),
                other => panic!("{volume} was described as {other:?}"),
            }
        }
        states
    }

    pub async fn ask(&self, volume: VolumeId, op: Op) -> Answer {
        match self.call(Call::Ask(volume, op)).await {
            Response::Answer(answer) => answer,
            _ => unreachable!("a target gives answers"),
        }
    }

    pub fn find(&self, finding: Finding) {
        self.0.borrow_mut().findings.push(finding);
    }
}

/// The controller reads snapshots in a host's name. With none, the reader is a new clone.
pub fn reader(generation: Generation, host: Option<HostId>) -> Reader {
    host.map_or(Reader::Clone(VolumeId(CLONE_IDS + generation.0)), Reader::Host)
}

/// In pieces that one read may take.
pub fn pieces(run: Blocks) -> impl Iterator<Item = Blocks> {
    let piece = |first: u64| {
        let end = (first + 1).next_multiple_of(IO_BLOCKS_MAX).min(run.range().end);
        (first < end).then(|| Blocks { first: first as u32, count: (end - first) as u32 })
    };
    Vec::from_iter(std::iter::successors(piece(run.first.into()), |last| piece(last.range().end)))
        .into_iter()
}
