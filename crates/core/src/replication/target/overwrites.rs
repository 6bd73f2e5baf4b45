//! Which overwrites a full follower has room for, though it is behind.
//!
//! Such a follower overwrites a block in place if it has any version of it since the last snapshot. A block
//! that it has missed altogether would take its last room. Only the follower knows which is which. So
//! when no majority can be had without it, the target fetches the blocks from it first, and goes by which
//! of them come. Every version of the protocol can ask that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use baton_proto::fetch::{Fetch, Members, Step, View};
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Patch, PeerMessage, Want};
use baton_proto::{Blocks, INHERITED, Index, Member, ReplicaId, Time};
use roaring::RoaringBitmap;

use crate::context::Context;
use crate::replication::group::Group;
use crate::tuning::{LASTING, RECENT, STUCK_AFTER};

/// It must be dropped once the volume may grow again, since a full follower then misses writes.
pub struct Overwrites {
    began: Time,
    /// The volume's, to which all answers belong.
    snapshots_changed_at: Index,
    followers: BTreeMap<ReplicaId, Answers>,
}

/// Blocks are numbered within the volume.
#[derive(Default)]
struct Answers {
    /// Those that were asked for lately, and when the first of them was.
    asked: RoaringBitmap,
    asked_at: Time,
    /// Since when it has owed an answer, and given none.
    silent_since: Option<Time>,
    known: RoaringBitmap,
    with_room: RoaringBitmap,
}

impl Overwrites {
    pub fn new(cx: &Context, group: &Group) -> Self {
        let snapshots_changed_at = group.state(cx).snapshots.changed_at();
        Self { began: cx.now, snapshots_changed_at, followers: BTreeMap::new() }
    }

    /// Its age bounds its memory.
    pub fn is_current(&self, cx: &Context, group: &Group) -> bool {
        cx.now - self.began < RECENT
            && self.snapshots_changed_at == group.state(cx).snapshots.changed_at()
    }

    /// Whether the follower has room for all of these blocks. `None` until it has said.
    pub fn fits(&self, follower: ReplicaId, blocks: Blocks) -> Option<bool> {
        let (answers, blocks) = (self.followers.get(&follower)?, numbers(blocks));
        let is_known = answers.known.contains_range(blocks.clone());
        is_known.then(|| answers.with_room.contains_range(blocks))
    }

    /// Asks about the blocks, unless that has just been done. Returns whether an answer is worth waiting for.
    pub fn ask(&mut self, cx: &mut Context, group: &Group, of: &Member, blocks: Blocks) -> bool {
        let answers = self.followers.entry(of.id).or_default();
        if cx.now - answers.asked_at >= LASTING / 4 {
            (answers.asked, answers.asked_at) = (RoaringBitmap::new(), cx.now);
        }
        let asked = widen(numbers(blocks), cx.store.blocks_per_allocation(group.volume));
        if answers.asked.insert_range(asked.clone()) > 0 {
            let damaged = asked.map(|block| (u64::from(block) % EXTENT_BLOCKS) as u8).collect();
            let (extent, from) = (blocks.extent(), group.applied + 1);
            let want = Want { extent, damaged, from, ..Want::default() };
            let view = View::Versions(Members { asker: group.me, source: of.id });
            let step = Step::Get { want, is_awaited: true };
            let fetch = Fetch { volume: group.volume, view, step };
            cx.send_peer(of.shard, PeerMessage::Fetch(Box::new(fetch)));
        }
        cx.now - *answers.silent_since.get_or_insert(cx.now) < STUCK_AFTER
    }

    pub fn handle_patch(&mut self, cx: &Context, group: &Group, from: ReplicaId, patch: &Patch) {
        let is_of_top_layer = patch.snapshots_changed_at == self.snapshots_changed_at
            && patch.want.from > self.snapshots_changed_at;
        let Some(answers) = self.followers.get_mut(&from).filter(|_| is_of_top_layer) else {
            return;
        };
        let number = |block: u8| patch.want.extent * EXTENT_BLOCKS as u32 + u32::from(block);
        answers.silent_since = None;
        answers.known.extend(patch.want.damaged.iter().copied().map(number));
        let grain = cx.store.blocks_per_allocation(group.volume);
        let has_base = group.state(cx).base().is_some();
        for it in &patch.blocks {
            if it.content != Content::Zeros && !(has_base && it.version <= INHERITED) {
                answers.with_room.insert_range(widen(number(it.block)..=number(it.block), grain));
            }
        }
    }
}

/// Of a write, which has at least one. The end of the largest volume is no `u32`.
fn numbers(blocks: Blocks) -> RangeInclusive<u32> {
    blocks.first..=blocks.first + (blocks.count - 1)
}

/// To whole units of this many blocks.
fn widen(blocks: RangeInclusive<u32>, grain: u32) -> RangeInclusive<u32> {
    blocks.start() / grain * grain..=blocks.end() / grain * grain + (grain - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H959.
    #[test]
    fn the_last_blocks_of_the_largest_volume_are_asked_about_like_any_others() {
        let last = numbers(Blocks { first: u32::MAX - 4, count: 5 });
        assert_eq!(widen(last.clone(), 1), u32::MAX - 4..=u32::MAX);
        assert_eq!(widen(last, 16), u32::MAX - 15..=u32::MAX);
        assert_eq!(widen(numbers(Blocks { first: 15, count: 17 }), 16), 0..=31);
    }
}
