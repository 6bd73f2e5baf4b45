//! Tells a panic in the store from one in its caller.
//!
//! A replica that panics is started again from the store. That is sound only if the store is, and a
//! call that did not return may have left it half changed.

use std::cell::Cell;

use baton_proto::peer::{Content, Health, Patch, Want};
use baton_proto::{BaseId, Blocks, Entry, Extent, Index, Outcome, Payload, Position, ReplicaId};
use baton_proto::{Snapshot, SnapshotId, State, Time, Version, VolumeId};
use roaring::RoaringBitmap;

use super::{BaseShare, DriveSample, Store, StoreEvent, Ticket, Usage, Vote};
use super::{Capacity, Fills, Logs, MissingBlocks, Reads, Room, ShardRecord, Turns, Volumes};

/// A store that is poisoned, as a mutex is, once any call to it has panicked.
pub struct Poisonable<S> {
    pub inner: S,
    is_poisoned: Cell<bool>,
}

impl<S> Poisonable<S> {
    pub fn new(inner: S) -> Self {
        Self { inner, is_poisoned: Cell::new(false) }
    }

    pub fn is_poisoned(&self) -> bool {
        self.is_poisoned.get()
    }
}

/// It is dropped only by a panic, so a call that returns pays nothing for it.
struct Trap<'a>(&'a Cell<bool>);

impl Drop for Trap<'_> {
    fn drop(&mut self) {
        self.0.set(true);
    }
}

#[inline(always)]
fn trapped<R>(is_poisoned: &Cell<bool>, call: impl FnOnce() -> R) -> R {
    let trap = Trap(is_poisoned);
    let result = call();
    std::mem::forget(trap);
    result
}

/// Passes each of these calls on to the inner store.
macro_rules! forward {
    () => {};
    (fn $name:ident(&self $(, $arg:ident: $type:ty)*) $(-> $result:ty)?; $($rest:tt)*) => {
        fn $name(&self $(, $arg: $type)*) $(-> $result)? {
            trapped(&self.is_poisoned, || self.inner.$name($($arg),*))
        }
        forward!($($rest)*);
    };
    (fn $name:ident(&mut self $(, $arg:ident: $type:ty)*) $(-> $result:ty)?; $($rest:tt)*) => {
        fn $name(&mut self $(, $arg: $type)*) $(-> $result)? {
            trapped(&self.is_poisoned, || self.inner.$name($($arg),*))
        }
        forward!($($rest)*);
    };
}

impl<S: Store> ShardRecord for Poisonable<S> {
    forward! {
        fn version(&self) -> Version;
        fn notes(&self) -> &[u8];
        fn save_notes(&mut self, notes: Vec<u8>) -> Position;
        fn flushed(&self) -> Position;
        fn has_lost_writes(&self) -> bool;
        fn distrust(&mut self);
        fn sync(&mut self) -> Position;
    }
}

impl<S: Store> Volumes for Poisonable<S> {
    forward! {
        fn volumes(&self) -> Vec<VolumeId>;
        fn volumes_after(&self, after: VolumeId, limit: usize) -> Vec<VolumeId>;
        fn state(&self, volume: VolumeId) -> Option<&State>;
        fn install(&mut self, volume: VolumeId, vote: Vote, state: State, changed: &RoaringBitmap) -> Position;
        fn remove(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
        fn undelete(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
        fn rename(&mut self, from: VolumeId, to: VolumeId) -> Position;
        fn tombstone(&self, volume: VolumeId) -> ReplicaId;
        fn deleted(&self, after: VolumeId, limit: usize) -> Vec<VolumeId>;
    }
}

impl<S: Store> Logs for Poisonable<S> {
    forward! {
        fn vote(&self, volume: VolumeId) -> Vote;
        fn save_vote(&mut self, volume: VolumeId, vote: Vote) -> Position;
        fn unapplied(&self, volume: VolumeId) -> Vec<Entry>;
        fn append(&mut self, volume: VolumeId, entry: Entry) -> Position;
        fn apply(&mut self, volume: VolumeId) -> Outcome;
        fn prefetch(&self, volume: VolumeId);
        fn prefetch_map(&self, volume: VolumeId, blocks: Blocks);
    }
}

impl<S: Store> Reads for Poisonable<S> {
    forward! {
        fn read(&mut self, ticket: Ticket, volume: VolumeId, blocks: Blocks);
        fn allocated(&self, volume: VolumeId, blocks: Blocks) -> Vec<Blocks>;
        fn used_bytes(&self, volume: VolumeId) -> u64;
        fn read_snapshot(&mut self, ticket: Ticket, volume: VolumeId, id: SnapshotId, blocks: Blocks);
        fn allocated_in(&self, volume: VolumeId, snapshot: &Snapshot, blocks: Blocks) -> Vec<Blocks>;
        fn extents_in(&self, volume: VolumeId, snapshot: &Snapshot) -> RoaringBitmap;
        fn written_between(&self, volume: VolumeId, two: [&Snapshot; 2], blocks: Blocks) -> Vec<Blocks>;
        fn held_alone(&self, volume: VolumeId, of: &Snapshot, from: Extent) -> (u64, Option<Extent>);
        fn read_as_filled(&mut self, ticket: Ticket, volume: VolumeId, snapshot: Option<SnapshotId>, blocks: Blocks, origin: &Payload);
        fn growth_by_revert(&self, volume: VolumeId, to: &Snapshot, from: Extent) -> (i64, Option<Extent>);
    }
}

impl<S: Store> Fills for Poisonable<S> {
    forward! {
        fn gather_snapshot(&mut self, ticket: Ticket, volume: VolumeId, id: Option<SnapshotId>, extent: Extent, blocks: &[u8]);
        fn next_unfilled(&self, volume: VolumeId, from: Extent) -> Option<Extent>;
        fn unfilled_extents(&self, volume: VolumeId) -> u64;
        fn fill(&mut self, ticket: Ticket, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
        fn keep_for_reads(&mut self, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
        fn check_base(&mut self, volume: VolumeId) -> bool;
    }
}

impl<S: Store> MissingBlocks for Poisonable<S> {
    forward! {
        fn has_gaps(&self, volume: VolumeId) -> bool;
        fn changed_since(&self, volume: VolumeId, index: Index) -> RoaringBitmap;
        fn last_change(&self, volume: VolumeId) -> Option<Index>;
        fn extents_ahead_of(&self, volume: VolumeId, index: Index) -> u64;
        fn incomplete_extents(&self, volume: VolumeId) -> u64;
        fn gaps_end(&self, volume: VolumeId) -> Option<Index>;
        fn is_verifying(&self, volume: VolumeId) -> bool;
        fn is_rereading(&self, volume: VolumeId) -> bool;
        fn next_missing_block(&self, volume: VolumeId, from: Extent) -> Option<Want>;
        fn next_damaged(&self, volume: VolumeId, from: Extent) -> Option<Extent>;
        fn has_unread(&self, volume: VolumeId, extent: Extent) -> bool;
        fn may_yet_read(&self, volume: VolumeId, extent: Extent) -> bool;
        fn set_rereading(&mut self, volume: VolumeId, is_wanted: bool);
        fn gather(&mut self, ticket: Ticket, volume: VolumeId, want: Want);
        fn merge(&mut self, ticket: Ticket, volume: VolumeId, patch: Patch);
        fn trim(&mut self, volume: VolumeId, blocks: Blocks, version: Index);
    }
}

impl<S: Store> Turns for Poisonable<S> {
    forward! {
        fn poll_event(&mut self, now: Time) -> Option<StoreEvent>;
        fn submit(&mut self, now: Time);
        fn poll_timeout(&self) -> Option<Time>;
    }
}

impl<S: Store> Capacity for Poisonable<S> {
    forward! {
        fn health(&self, now: Time) -> Health;
        fn drive_sample(&self, now: Time) -> DriveSample;
        fn takes_writes(&self) -> bool;
        fn has_room_for(&self, writes: u64, blocks: u64) -> bool;
        fn usage(&self) -> Usage;
    }
}

impl<S: Store> Room for Poisonable<S> {
    forward! {
        fn footprint_bytes(&self, volume: VolumeId) -> u64;
        fn clones_on_base(&self, volume: VolumeId) -> u64;
        fn base_share(&self, volume: VolumeId) -> BaseShare;
        fn growth_by_clone(&self, volume: VolumeId, of: Option<&Snapshot>) -> u64;
        fn expect_size(&mut self, volume: VolumeId, bytes: u64);
        fn reserve(&mut self, volume: VolumeId, bytes: u64, base: Option<BaseId>, until: Time) -> u64;
        fn has_room_to_fetch(&self, volume: VolumeId, extent: Extent) -> bool;
        fn is_overwrite(&self, volume: VolumeId, blocks: Blocks) -> bool;
        fn blocks_per_allocation(&self, volume: VolumeId) -> u32;
        fn has_room_to_merge(&self, volume: VolumeId, patch: &Patch) -> bool;
        fn repairs_in_place(&self, volume: VolumeId, patch: Patch) -> Option<Patch>;
    }
}
