//! Whether a survey has accounted for every disk, so that no volume can be hidden from it.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::{DiskId, Member, NodeId, ShardId};

pub struct Attendance {
    expected: BTreeMap<ShardId, DiskId>,
    with_lost_disks: BTreeSet<NodeId>,
    /// The disk of each shard that has begun to answer.
    disks: BTreeMap<ShardId, DiskId>,
    finished: BTreeSet<ShardId>,
}

/// Why the catalog can't be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Absent(BTreeSet<NodeId>),
    /// These wait for write-offs, and what they can't read may be all that is left of some volume.
    Unreadable(BTreeSet<NodeId>),
    /// These have had a disk that is not accounted for, and two of them may have been a quorum.
    LastCopies(BTreeSet<NodeId>),
    /// These are to be expelled, and the other copies of so many of their volumes are still being read.
    Unread(BTreeSet<NodeId>, usize),
    /// These are to be expelled, or may have gone back in time, and may have confirmed a roster between them.
    LastRosters(BTreeSet<NodeId>),
}

impl Attendance {
    /// `expected` has every shard of the nodes that are not expelled, with its disk by the roster.
    /// Volumes may still count on a disk that one of `with_lost_disks` no longer brings.
    pub fn new(expected: BTreeMap<ShardId, DiskId>, with_lost_disks: BTreeSet<NodeId>) -> Self {
        Self { expected, with_lost_disks, disks: BTreeMap::new(), finished: BTreeSet::new() }
    }

    pub fn expected(&self) -> &BTreeMap<ShardId, DiskId> {
        &self.expected
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.expected.keys().copied()
    }

    /// `waiting` are the nodes that ask for a write-off. One of those can't say what it holds. But each
    /// quorum has another node, so it hides nothing if all the others have their disks.
    pub fn obstacle(&self, waiting: &BTreeSet<NodeId>) -> Option<Obstacle> {
        let (silent, unaccounted) = (self.silent(), self.unaccounted());
        match &silent - waiting {
            absent if !absent.is_empty() => Some(Obstacle::Absent(absent)),
            _ if !silent.is_empty() && unaccounted.len() > 1 => Some(Obstacle::Unreadable(silent)),
            _ => None,
        }
    }

    /// Without a catalog, nothing says which volumes an expelled node had. One such node hides no volume.
    pub fn obstacle_to_expelling(&self) -> Option<Obstacle> {
        Some(self.unaccounted()).filter(|it| it.len() > 1).map(Obstacle::LastCopies)
    }

    fn unaccounted(&self) -> BTreeSet<NodeId> {
        &(&self.silent() | &self.with_lost_disks) | &self.with_other_disks()
    }

    /// The nodes of which some shard has not said all that it holds.
    pub fn silent(&self) -> BTreeSet<NodeId> {
        self.shards().filter(|shard| !self.finished.contains(shard)).map(|it| it.node).collect()
    }

    /// The nodes that have answered from a disk which the roster does not know.
    fn with_other_disks(&self) -> BTreeSet<NodeId> {
        let others =
            self.disks.iter().filter(|&(shard, disk)| self.expected.get(shard) != Some(disk));
        others.map(|(shard, _)| shard.node).collect()
    }

    /// Whether the member's node is expelled, or its disk has been struck off the roster.
    pub(super) fn has_given_up(&self, member: &Member) -> bool {
        self.expected.get(&member.shard).is_none_or(|&disk| {
            let is_replaced = disk != member.disk && self.disk(member.shard) == Some(disk);
            is_replaced && !self.with_lost_disks.contains(&member.shard.node)
        })
    }

    pub(super) fn disk(&self, shard: ShardId) -> Option<DiskId> {
        self.disks.get(&shard).copied()
    }

    pub(super) fn note_disk(&mut self, shard: ShardId, disk: DiskId) {
        self.disks.insert(shard, disk);
    }

    /// The node runs only so many shards. It has dropped the rest, which it does only once they are empty.
    pub(super) fn note_shard_count(&mut self, node: NodeId, count: u16) {
        let dropped = self.expected.keys().filter(|it| it.node == node && it.index >= count);
        self.finished.extend(dropped);
    }

    pub(super) fn note_finished(&mut self, shard: ShardId) {
        self.finished.insert(shard);
    }
}
