//! All that a volume's log has decided, apart from the data.

use serde::{Deserialize, Serialize};

use crate::limits::REPLICAS;
use crate::planted::Bug;
use crate::v18::Ancestor;
use crate::{
    Base, Blocks, BootId, DiskId, Entry, Epoch, Generation, Grant, Index, Labels, Member,
    MemberRole, Outcome, Ownership, Pin, Placement, RackId, Record, ReplicaId, ShardId, Since,
    Snapshot, SnapshotId, Snapshots, Stamp, Undone, VolumeId, Writer,
};

/// How many epochs' first entries are remembered even if no member needs them.
const EPOCHS_KEPT: usize = 16;
/// A state must fit in a frame, however long a member has been away.
const EPOCHS_MAX: usize = 1 << 15;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The last entry applied.
    pub applied: Stamp,
    pub size_blocks: u64,
    #[serde(default)]
    pub overhang: crate::Overhang,
    pub ownership: Ownership,
    pub snapshots: Snapshots,
    pub labels: Labels,
    pub placement: Placement,
    /// The version of the last placement whose leftovers an operator has given up.
    pub written_off: Option<u64>,
    pub members: Vec<Member>,
    /// The highest id that any member has had.
    pub last_member: ReplicaId,
    /// A run of each founder's shard from before the volume was first used. A founder that has not
    /// rebooted since can't have had its replica and lost it. Replicas may name different runs.
    pub founded_in: [BootId; REPLICAS],
    /// The index at which its [history](crate::v18) began. No copy from before that is a part of it.
    pub salvaged_at: Index,
    /// Unused.
    salvaged_from: Option<Box<Ancestor>>,
    /// The first entry of each recent epoch, oldest first. A member that returns needs all those
    /// since it left, to tell which of its entries were committed.
    epochs: Vec<Stamp>,
    /// What it shares with the other clones of its snapshot. That never changes.
    #[serde(default)]
    base: Since<19, Option<Box<Base>>>,
    #[serde(default)]
    undone: Since<21, Undone>,
}

#[derive(Clone, Copy, Debug)]
pub enum Access<'a> {
    Volume,
    Snapshot { snapshot: &'a Snapshot, since: Option<&'a Snapshot> },
}

impl<'a> Access<'a> {
    pub fn snapshot(self) -> Option<&'a Snapshot> {
        if let Self::Snapshot { snapshot, .. } = self { Some(snapshot) } else { None }
    }
}

impl State {
    /// A new volume, whose first target will be the first of these shards.
    pub fn new(size_blocks: u64, founders: [(ShardId, RackId, DiskId); REPLICAS]) -> Self {
        let role = MemberRole::Voter;
        let member =
            |(id, (shard, rack, disk))| Member { id: ReplicaId(id), shard, rack, disk, role };
        let (shards, racks) = (founders.map(|it| it.0), founders.map(|it| it.1));
        Self {
            applied: Stamp::default(),
            size_blocks,
            overhang: Since(0),
            ownership: Ownership::default(),
            snapshots: Snapshots::default(),
            labels: Labels::default(),
            placement: Placement::new(0, shards, racks),
            written_off: None,
            members: (1..).zip(founders).map(member).collect(),
            last_member: ReplicaId(REPLICAS as u64),
            founded_in: Default::default(),
            salvaged_at: 0,
            salvaged_from: None,
            epochs: Vec::new(),
            base: Since(None),
            undone: Since::default(),
        }
    }

    /// Makes a new volume a clone of another's snapshot, which must be pinned for it.
    pub fn cloned_from(
        self,
        source: VolumeId,
        snapshot: SnapshotId,
        index: Index,
        at: Placement,
    ) -> Self {
        Self { snapshots: Snapshots::of_clone((source, at), snapshot, index), ..self }
    }

    /// Makes a new clone share its snapshot's blocks. With no base, it takes a full copy.
    pub fn sharing(self, base: Option<Base>) -> Self {
        Self { base: Since(base.map(Box::new)), ..self }
    }

    pub fn size_bytes(&self) -> u64 {
        crate::in_bytes(self.size_blocks, self.overhang)
    }

    pub fn base(&self) -> Option<Base> {
        self.base.0.as_deref().copied()
    }

    /// Whether deleting the snapshot would free each block that a revert to it copies. It would not if
    /// that block were also a base's or another snapshot's, or if someone still read it.
    pub fn would_free_all_of(&self, snapshot: SnapshotId) -> bool {
        let is_read = |pin: &Pin| pin.snapshot == snapshot || pin.since == Some(snapshot);
        let reverted_at = self.snapshots.origin().map_or(Index::MAX, |it| it.version);
        self.snapshots.kept().iter().all(|it| it.id == snapshot || it.index > reverted_at)
            && !self.snapshots.pins().iter().any(is_read)
            && self.base().is_none()
    }

    pub fn undone(&self) -> &Undone {
        &self.undone.0
    }

    /// Applies the next committed entry. The blocks of a write change only if it is `Applied`.
    pub fn apply(&mut self, entry: &Entry) -> Outcome {
        self.advance(entry.stamp);
        let index = entry.stamp.index;
        let outcome = match &entry.record {
            Record::Noop => Outcome::Applied,
            Record::Write { writer, blocks, .. } => return self.write(*writer, *blocks),
            Record::Zero { writer, blocks } => return self.trim(*writer, *blocks),
            &Record::ZeroSectors { writer, block, .. } => {
                return self.trim(writer, Blocks { first: block, count: 1 });
            }
            Record::Open { grant, serial, .. } if !self.ownership.admit(*grant, serial.0) => {
                Outcome::Fenced
            }
            Record::Open { grant, previous, session, .. } => {
                self.ownership.open(*grant, *previous, *session)
            }
            Record::Offer(grant) => self.ownership.offer(*grant),
            Record::HeldOffer(offer) => {
                let outcome = self.ownership.offer_held(offer);
                if let (Outcome::Applied, Some(label)) = (outcome, &offer.label) {
                    self.labels.add_grant(label);
                }
                outcome
            }
            Record::Yield(word) => self.ownership.yield_to(*word),
            Record::WithdrawAsOwner(word) => self.ownership.withdraw_as_owner(*word),
            Record::Claim(grant) => self.claim(*grant, Ownership::claim),
            Record::Switch(grant) => self.claim(*grant, Ownership::switch),
            Record::ClaimWithKey(grant, key) => {
                self.claim(*grant, |ownership, grant| ownership.claim_with(grant, Some(*key)))
            }
            Record::Lock(lock) => self.ownership.lock(*lock),
            Record::LiftHold(grant) => self.ownership.lift_abandoned_hold(*grant),
            Record::Withdraw(generation) => self.ownership.withdraw(*generation),
            Record::Release(generation) => self.ownership.release(*generation),
            &Record::Grow { blocks, overhang } => {
                if crate::in_bytes(blocks, overhang) > self.size_bytes() {
                    (self.size_blocks, self.overhang) = (blocks, overhang);
                }
                Outcome::Applied
            }
            Record::Place(placement) if placement.version > self.placement.version => {
                self.placement = placement.clone();
                Outcome::Applied
            }
            Record::Place(_) => Outcome::Repeated,
            Record::Members(members) => {
                self.last_member = members.iter().map(|m| m.id).fold(self.last_member, Ord::max);
                self.members.clone_from(members);
                Outcome::Applied
            }
            Record::Snapshot(take) => {
                self.snapshots.take(*take, entry.stamp, (self.size_blocks, self.overhang))
            }
            Record::Marker { writer, take } => {
                let outcome = self.ownership.write(*writer);
                if outcome == Outcome::Applied {
                    self.snapshots.take(*take, entry.stamp, (self.size_blocks, self.overhang));
                }
                outcome
            }
            Record::DeleteSnapshot(id) => self.snapshots.delete(*id, index),
            Record::DeleteClonedSnapshot { snapshot, pins } => {
                pins.iter().for_each(|&pin| _ = self.snapshots.pin(pin));
                self.snapshots.delete(*snapshot, index)
            }
            Record::Pin(pin) => self.snapshots.pin(*pin),
            Record::Unpin(generation) => self.snapshots.unpin(*generation, index),
            &Record::Revert { snapshot, generation, .. } => {
                self.revert(generation, |it| it.revert(snapshot, generation, index))
            }
            &Record::Rewind { snapshot, generation } => {
                let outcome = self.revert(generation, |it| it.rewind(snapshot, generation, index));
                if let (Outcome::Applied, Some(to)) = (outcome, self.snapshots.get(snapshot)) {
                    self.undone.0.add(to.index, index);
                }
                outcome
            }
            Record::Relocate(placement) => self.snapshots.relocate(placement),
            Record::Filled { version } | Record::WriteOffOrigin { version } => {
                self.snapshots.end_fill(*version, index)
            }
            Record::WriteOffLeftovers { placement } if *placement == self.placement.version => {
                self.written_off = Some(*placement);
                Outcome::Applied
            }
            Record::WriteOffLeftovers { .. } => Outcome::Fenced,
            Record::LabelledOffer(label) => {
                let outcome = self.ownership.offer(label.grant());
                if outcome == Outcome::Applied {
                    self.labels.add_grant(label);
                }
                outcome
            }
            Record::Label(label) => self.labels.add(label),
            Record::AskIfFinished(grant) if self.has_finished(*grant) => Outcome::Finished,
            Record::AskIfFinished(grant) if self.ownership.has_owned(grant.generation) => {
                Outcome::Repeated
            }
            Record::AskIfFinished(_) => Outcome::Applied,
            &Record::ForgetEpochs { before } => {
                self.epochs.drain(..self.epochs_to_forget(before));
                self.undone.0.forget(self.undone.0.needless(before));
                Outcome::Applied
            }
        };
        self.labels.prune(&self.ownership, &self.snapshots);
        outcome
    }

    /// What committing the record now would answer, if it would change nothing. It is not a write.
    pub fn outcome_if_idle(&self, record: &Record) -> Option<Outcome> {
        let (mut next, stamp) =
            (self.clone(), Stamp { index: self.applied.index + 1, ..self.applied });
        let outcome = next.apply(&Entry { stamp, record: record.clone() });
        next.applied = self.applied;
        (next == *self).then_some(outcome)
    }

    /// Applies a record to a remnant, outside any log. No block is ever changed or freed by that.
    /// `None` if it is not a record that a remnant takes.
    pub fn amend(&mut self, record: &Record) -> Option<Outcome> {
        let outcome = match record {
            Record::Label(label) => self.labels.amend(label),
            Record::Withdraw(generation) => self.ownership.withdraw(*generation),
            Record::Release(generation) => self.ownership.release(*generation),
            record => self.snapshots.amend(record)?,
        };
        self.labels.prune(&self.ownership, &self.snapshots);
        Some(outcome)
    }

    /// What this id names in the remnant that was that member.
    pub fn view_of_remnant(&self, copy: ReplicaId, id: SnapshotId) -> Option<Access<'_>> {
        match id == SnapshotId::head_of(copy) {
            true => Some(Access::Volume),
            false => Some(Access::Snapshot { snapshot: self.snapshots.get_kept(id)?, since: None }),
        }
    }

    /// Whether an operator has given up whatever is outside the present placement.
    pub fn are_leftovers_written_off(&self) -> bool {
        self.written_off == Some(self.placement.version)
    }

    pub fn contains(&self, blocks: Blocks) -> bool {
        blocks.range().end <= self.size_blocks
    }

    /// What a grant may read, if anything.
    pub fn access(&self, grant: Grant) -> Option<Access<'_>> {
        if self.ownership.may_read(grant) {
            return Some(Access::Volume);
        }
        let pin = self.snapshots.pin_of(grant)?;
        let snapshot = self.snapshots.get_kept(pin.snapshot)?;
        // A snapshot from an earlier history may differ from the one that a backup was made of.
        let since = pin.since.and_then(|id| self.snapshots.get_kept(id));
        let since = since.filter(|since| since.index > self.salvaged_at);
        Some(Access::Snapshot { snapshot, since })
    }

    pub fn member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// A run of this member's shard from before it had promised anything, if it is a founder.
    pub fn founding_run(&self, id: ReplicaId) -> Option<BootId> {
        self.founded_in.get(usize::try_from(id.0.checked_sub(1)?).ok()?).copied()
    }

    /// The epoch of the applied entry at `index`, unless that is too long ago.
    pub fn epoch_at(&self, index: Index) -> Option<Epoch> {
        let first = self.epochs.iter().rev().find(|first| first.index <= index)?;
        (index <= self.applied.index).then_some(first.epoch)
    }

    /// The last applied entry of each epoch that is remembered, oldest first.
    pub fn epoch_ends(&self) -> impl Iterator<Item = Stamp> {
        let ended = self.epochs.windows(2).map(|it| Stamp { index: it[1].index - 1, ..it[0] });
        ended.chain([self.applied])
    }

    /// Whether enough epochs or rewinds had ended before this entry to be worth a [`Record::ForgetEpochs`].
    pub fn has_epochs_to_forget(&self, before: Index) -> bool {
        self.epochs_to_forget(before).max(self.undone.0.needless(before)) >= EPOCHS_KEPT
    }

    /// Whether the two have applied different entries under one index, which takes a lost majority.
    /// It is also true if one has outrun the other, since nothing then shows that they haven't.
    pub fn has_diverged_from(&self, other: &Self) -> bool {
        let index = self.applied.index.min(other.applied.index);
        self.epoch_at(index).zip(other.epoch_at(index)).is_some_and(|(ours, its)| ours != its)
            || self.has_outrun(index)
            || other.has_outrun(index)
            || self.base != other.base
    }

    /// Whether it has had to forget the epochs or rewinds that a member needs which has applied up to `index`.
    /// That member can't tell which of its entries were committed or undone, so it must not catch up from here.
    pub fn has_outrun(&self, index: Index) -> bool {
        (self.are_epochs_full() && index < self.epochs[0].index) || self.undone.0.has_outrun(index)
    }

    fn are_epochs_full(&self) -> bool {
        let few = Bug::FewEpochsRemembered.is_planted();
        self.epochs.len() == if few { 4 * EPOCHS_KEPT } else { EPOCHS_MAX }
    }

    fn epochs_to_forget(&self, before: Index) -> usize {
        let begun = self.epochs.partition_point(|first| first.index <= before);
        begun.saturating_sub(1).min(self.epochs.len().saturating_sub(EPOCHS_KEPT))
    }

    fn write(&mut self, writer: Writer, blocks: Blocks) -> Outcome {
        let outcome =
            if self.contains(blocks) { self.ownership.write(writer) } else { Outcome::OutOfRange };
        if outcome == Outcome::Applied {
            self.ownership.note_change();
        }
        outcome
    }

    fn trim(&mut self, writer: Writer, blocks: Blocks) -> Outcome {
        let outcome = self.write(writer, blocks);
        if outcome == Outcome::Applied {
            self.snapshots.note_trim(blocks);
        }
        outcome
    }

    /// Only the source of its own migration may read what a new owner writes. Any other former
    /// owner is released here, in case no controller knew to.
    fn claim(&mut self, grant: Grant, by: impl Fn(&mut Ownership, Grant) -> Outcome) -> Outcome {
        let outcome = by(&mut self.ownership, grant);
        if let (Outcome::Applied, Some(label)) = (outcome, self.labels.grant(grant.generation)) {
            self.ownership.release_former_but(label.migration.as_ref().map(|it| it.source));
        }
        match (outcome, self.ownership.lock_on(grant.generation)) {
            (Outcome::Applied | Outcome::Repeated, Some(it)) if it.is_lead => Outcome::Key(it.key),
            _ => outcome,
        }
    }

    /// A controller releases a migration's source once every disk has switched, or else on every disk just
    /// before it switches them itself.
    fn has_finished(&self, grant: Grant) -> bool {
        let migration = self.labels.grant(grant.generation).and_then(|it| it.migration.as_ref());
        self.ownership.owner.as_ref().is_some_and(|owner| owner.grant == grant)
            && migration.is_some_and(|it| self.ownership.has_released(it.source))
    }

    fn revert(
        &mut self,
        generation: Generation,
        by: impl FnOnce(&mut Snapshots) -> Outcome,
    ) -> Outcome {
        let Ownership { owner, offered, highest, .. } = &self.ownership;
        if self.snapshots.was_reverted_by(generation) {
            return Outcome::Repeated;
        }
        if owner.is_some() || offered.is_some() || generation <= *highest {
            return Outcome::Fenced;
        }
        let outcome = by(&mut self.snapshots);
        if outcome == Outcome::Applied {
            self.ownership.withdraw(generation);
        }
        outcome
    }

    fn advance(&mut self, stamp: Stamp) {
        assert_eq!(stamp.index, self.applied.index + 1, "entries are applied in order");
        if stamp.epoch != self.applied.epoch {
            if self.are_epochs_full() {
                self.epochs.remove(0);
            }
            self.epochs.push(stamp);
        }
        self.applied = stamp;
    }
}
