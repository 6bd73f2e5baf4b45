//! What a shard needs of its disk.

use std::time::Duration;

use baton_proto::peer::{Content, Health, Patch, Want};
use baton_proto::{Blocks, Entry, Epoch, Extent, Index, Outcome, Payload, Position};
use baton_proto::{ReplicaId, Snapshot, SnapshotId, State, Time, VolumeCopy, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// The logs, states and data of one shard's volumes.
///
/// No call blocks, and every change is seen at once by later calls, flushed or not. Changes
/// become durable in the order made: a restart finds the store as it was after some call, no
/// earlier than the last one whose [`Position`] was reported [`flushed`](Self::flushed). A change
/// that returns a position starts a flush at the next [`submit`](Self::submit). One that does not
/// may wait for the next flush, or about a second.
///
/// A call that names a volume which the store lacks is a bug, unless it says otherwise.
pub trait Store {
    /// The cluster's version. Nothing that a later one has added may be stored.
    fn version(&self) -> baton_proto::Version;

    // The shard's own record.

    /// What was last given to [`save_notes`](Self::save_notes); empty on a new disk.
    fn notes(&self) -> &[u8];
    fn save_notes(&mut self, notes: Vec<u8>) -> Position;
    /// Just after opening: the end of what was found on the disk.
    fn flushed(&self) -> Position;
    /// Whether opening found that the disk can no longer stand by all that it had flushed. It says
    /// so at every opening until new notes are durable, so those must act on it.
    fn has_lost_writes(&self) -> bool;
    /// The disk has gone back in time, and data is overwritten in place. So each extent is read and
    /// checked, in the background. A volume's end of that is told as [`StoreEvent::Damaged`].
    fn distrust(&mut self);
    /// Makes every change so far durable by the position returned.
    fn sync(&mut self) -> Position;

    // Volumes.

    /// In order.
    fn volumes(&self) -> Vec<VolumeId>;
    /// `None` if the store lacks the volume.
    fn state(&self, volume: VolumeId) -> Option<&State>;
    fn vote(&self, volume: VolumeId) -> Vote;
    fn save_vote(&mut self, volume: VolumeId, vote: Vote) -> Position;
    /// Adds the volume, or moves it on to a `state` that is no earlier, dropping its unapplied
    /// entries. Each `changed` extent keeps its blocks, and gains a gap: it may lack the writes
    /// after the index applied so far, up to and including `state`'s. Those of a
    /// clone that has applied nothing are unfilled instead.
    fn install(
        &mut self,
        volume: VolumeId,
        vote: Vote,
        state: State,
        changed: &RoaringBitmap,
    ) -> Position;
    /// Erases the volume, if the store has it, and raises its tombstone to `up_to`.
    fn remove(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
    /// Lowers its tombstone to `up_to`, if that is a deletion's.
    fn undelete(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
    /// Gives all of a volume another id, which the store must lack, and raises the tombstone of
    /// `from` to its replica's id. A restart finds both done, or neither. It copies no data.
    fn rename(&mut self, from: VolumeId, to: VolumeId) -> Position;
    /// No replica of the volume with an id up to this one may live here again. 0 if there is none.
    fn tombstone(&self, volume: VolumeId) -> ReplicaId;
    /// The first few volumes after this one whose tombstones are deletions'.
    fn deleted(&self, after: VolumeId, limit: usize) -> Vec<VolumeId>;

    // The log.

    /// The entries that follow the applied one, with their payloads.
    fn unapplied(&self, volume: VolumeId) -> Vec<Entry>;
    /// Adds an entry, in place of any unapplied ones from its index on.
    fn append(&mut self, volume: VolumeId, entry: Entry) -> Position;
    /// Applies the first unapplied entry by [`State::apply`]. The blocks of a write that is
    /// `Applied` take its index as their version, unless a patch has given them a higher one.
    fn apply(&mut self, volume: VolumeId) -> Outcome;

    // Data.

    /// Reads blocks of one extent, each as of this call or later. Ends in [`StoreEvent::Read`].
    fn read(&mut self, ticket: Ticket, volume: VolumeId, blocks: Blocks);
    /// Runs that cover all of `blocks` that may be other than zeros.
    fn allocated(&self, volume: VolumeId, blocks: Blocks) -> Vec<Blocks>;
    /// With its snapshots' data.
    fn used_bytes(&self, volume: VolumeId) -> u64;

    // Snapshots. The store keeps each one that the volume's state does, and frees the space of the
    // others in the background.

    /// As [`read`](Self::read). It is [`Flawed`] if the snapshot goes meanwhile.
    fn read_snapshot(&mut self, ticket: Ticket, volume: VolumeId, id: SnapshotId, blocks: Blocks);
    /// Gathers a snapshot's whole extent, in which each block that it can't give is damaged or left
    /// out. Ends in [`StoreEvent::Gathered`].
    fn gather_snapshot(&mut self, ticket: Ticket, volume: VolumeId, id: SnapshotId, extent: Extent);
    /// As [`allocated`](Self::allocated).
    fn allocated_in(&self, volume: VolumeId, snapshot: &Snapshot, blocks: Blocks) -> Vec<Blocks>;
    /// At least the extents in which it has data.
    fn extents_in(&self, volume: VolumeId, snapshot: &Snapshot) -> RoaringBitmap;
    /// Runs that cover all of `blocks` that were written or trimmed between two snapshots.
    fn written_between(&self, volume: VolumeId, two: [&Snapshot; 2], blocks: Blocks)
    -> Vec<Blocks>;
    /// The bytes that would go with a snapshot, in as many extents as a turn has time for; and the
    /// extent to go on from, if any is left.
    fn held_alone(&self, volume: VolumeId, of: &Snapshot, from: Extent) -> (u64, Option<Extent>);

    // The origin. An extent is unfilled while it has a gap of the origin's version. That alone is
    // no flaw, but a read that needs those blocks is [`Flawed`] all the same.

    /// The first at or after `from`.
    fn next_unfilled(&self, volume: VolumeId, from: Extent) -> Option<Extent>;
    fn unfilled_extents(&self, volume: VolumeId) -> u64;
    /// Merges what the origin has in an extent, with the origin's version, and closes that gap. Ends
    /// in [`StoreEvent::Merged`].
    ///
    /// A revert takes only the blocks that have changed since its snapshot, so that every replica
    /// gives the same ones its version. With an earlier gap the store can't tell, and takes them all.
    ///
    /// An extent that is not unfilled takes good blocks alone, in place of those that it has lost.
    fn fill(&mut self, ticket: Ticket, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
    /// For a node that has no room for [`fill`](Self::fill). It changes nothing, but reads that begin
    /// at once find those blocks, and later ones may. A full store does the same with a patch.
    fn keep_for_reads(&mut self, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
    /// Reads blocks of an unfilled extent as they would be after its fill, given what the origin has
    /// in just those. It changes nothing, and ends as [`read`](Self::read) does.
    fn read_as_filled(
        &mut self,
        ticket: Ticket,
        volume: VolumeId,
        snapshot: Option<SnapshotId>,
        blocks: Blocks,
        origin: &Payload,
    );
    /// About how many more bytes the volume would take after a revert, counted as
    /// [`held_alone`](Self::held_alone) does.
    fn growth_by_revert(
        &self,
        volume: VolumeId,
        to: &Snapshot,
        from: Extent,
    ) -> (i64, Option<Extent>);
    /// Whether any extent is unfilled, or has another gap.
    fn has_gaps(&self, volume: VolumeId) -> bool;

    // Repair. An extent is flawed while it has a gap, or a block that is damaged or unreadable.

    /// At least the extents that any entry after `index` changed, those still in a gap included.
    fn changed_since(&self, volume: VolumeId, index: Index) -> RoaringBitmap;
    /// How many extents have a block whose version is above `index`.
    fn extents_ahead_of(&self, volume: VolumeId, index: Index) -> u64;
    fn flawed_extents(&self, volume: VolumeId) -> u64;
    /// Where the latest gap of those ends. `None` if any has a block that is damaged or unread.
    fn gaps_end(&self, volume: VolumeId) -> Option<Index>;
    /// Whether it may have flaws that [`distrust`](Self::distrust) has yet to find.
    fn is_verifying(&self, volume: VolumeId) -> bool;
    /// What the first flawed extent at or after `from` lacks.
    fn next_flaw(&self, volume: VolumeId, from: Extent) -> Option<Want>;
    /// Whether the disk has failed to read some of the extent. That is no proof that it never will.
    fn has_unread(&self, volume: VolumeId, extent: Extent) -> bool;
    /// Whether it has done so this lately that a read should wait for it.
    fn may_yet_read(&self, volume: VolumeId, extent: Extent) -> bool;
    /// Gathers what this replica has of another's want. Ends in [`StoreEvent::Gathered`]. While it
    /// may yet read more, the patch's `applied` is 0, so that it closes no gap and proves no loss.
    fn gather(&mut self, ticket: Ticket, volume: VolumeId, want: Want);
    /// The volume must have applied the patch's `snapshots_changed_at`.
    ///
    /// Keeps the higher version of each block, and a good copy over a damaged one. The extent's
    /// gaps lose whatever was asked for and the sender could speak for: the want's gaps, up to
    /// the patch's `applied`, less the patch's own gaps. A gap goes too if every block of the
    /// extent that lies in the volume has been written since. Ends in [`StoreEvent::Merged`].
    fn merge(&mut self, ticket: Ticket, volume: VolumeId, patch: Patch);
    /// Zeroes those of the blocks whose version is no higher, ahead of the entry that did so. It may
    /// do nothing if the volume has come that far.
    fn trim(&mut self, volume: VolumeId, blocks: Blocks, version: Index);

    fn is_unfilled(&self, volume: VolumeId, extent: Extent) -> bool {
        self.next_unfilled(volume, extent) == Some(extent)
    }

    /// What this extent lacks, if it is flawed.
    fn flaw(&self, volume: VolumeId, extent: Extent) -> Option<Want> {
        self.next_flaw(volume, extent).filter(|want| want.extent == extent)
    }

    /// Whether the extent may lack something of its origin, which has this version.
    fn may_lack_origin(&self, volume: VolumeId, extent: Extent, version: Index) -> bool {
        self.is_unfilled(volume, extent)
            || self.flaw(volume, extent).is_some_and(|flaw| flaw.may_be_of(version))
    }

    fn is_sound(&self, volume: VolumeId) -> bool {
        self.flawed_extents(volume) == 0 && !self.is_verifying(volume)
    }

    /// What the copy lacks, as far as that takes no pass over its extents.
    fn outline(&self, volume: VolumeId) -> VolumeCopy {
        VolumeCopy {
            flawed_extents: self.flawed_extents(volume),
            unfilled_extents: self.unfilled_extents(volume),
            is_verifying: self.is_verifying(volume),
            ..VolumeCopy::default()
        }
    }

    // Driving it.

    /// Takes in what the disk has finished. Called until it returns `None`.
    fn poll_event(&mut self, now: Time) -> Option<StoreEvent>;
    /// Ends a turn: hands the disk the changes so far, and any background work that is due.
    fn submit(&mut self, now: Time);
    /// When to call [`submit`](Self::submit) even if nothing else has happened.
    fn poll_timeout(&self) -> Option<Time>;
    fn health(&self, now: Time) -> Health;

    fn drive_sample(&self, now: Time) -> DriveSample;
    /// While it doesn't, writes must wait. That is no lack of space: write-back will catch up.
    fn takes_writes(&self) -> bool;
    /// Whether it could take that many writes at once, with that many blocks in all. It has room for
    /// one whenever it takes writes.
    fn has_room_for(&self, writes: u64, blocks: u64) -> bool;
    fn usage(&self) -> Usage;
}

/// The tombstone of a volume that has been deleted, to which the deletion's era is added. That of one
/// which has moved away is lower.
pub const DELETED_TOMBSTONE: ReplicaId = ReplicaId(baton_proto::admin::DELETED);

/// Which replica this is, and its promise in the latest election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub me: ReplicaId,
    pub epoch: Epoch,
    pub voted_for: Option<ReplicaId>,
}

/// The caller's number for a read, a gather or a merge. If the volume is removed or renamed
/// meanwhile, its event may never come, or may name another volume.
pub type Ticket = u64;

#[derive(Debug)]
pub enum StoreEvent {
    Read {
        ticket: Ticket,
        volume: VolumeId,
        result: Result<Payload, Flawed>,
    },
    Gathered {
        ticket: Ticket,
        volume: VolumeId,
        patch: Patch,
    },
    Merged {
        ticket: Ticket,
        volume: VolumeId,
    },
    /// A read, the scrub or the cleaner has found damage in this volume.
    Damaged {
        volume: VolumeId,
    },
}

/// One of the blocks is damaged or unreadable, or may have a later version in a gap. The extent
/// needs repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flawed;

/// How a shard's drives are keeping up.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriveSample {
    /// As in [`Health`].
    pub flush: Duration,
    /// How long the oldest unfinished read has taken.
    pub oldest_read: Duration,
    /// These three are totals since the store was opened.
    pub reads: u64,
    pub read_time: Duration,
    pub moved_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The shard's equal part of what its node holds, and can hold.
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Changes held in memory until the disk takes them. The shard pushes back on this.
    pub backlog_bytes: usize,
    /// A drive has had one of its operations for over a second.
    pub waits_for_drive: bool,
}
