//! A shard whose log was cut short never passes for the disk that it was.

use std::time::Duration;

use baton_core::shard::Shard;
use baton_core::store::prelude::*;
use baton_proto::peer::{Heartbeat, PeerMessage};
use baton_proto::{BootId, DiskId, Mark, Message, NodeId, Party, Position, ShardId};
use baton_proto::{Time, VolumeId};
use baton_store::{Config, Pool, Roster, ShardStore};

use crate::memory_disk::{MemoryDisk, MemoryQueue, Platter};
use crate::rig::spec;

struct Run(Shard<ShardStore<MemoryQueue>>, Time, MemoryDisk);

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId(node), index: 0 }
}

impl Run {
    fn start(platter: Platter, seed: u64) -> Self {
        let disk = MemoryDisk::new(seed);
        disk.drive().platter = platter;
        let pool = Pool::open(
            vec![spec(0, disk.clone())],
            &Roster::default(),
            1,
            1,
            Config::default(),
            seed,
        )
        .unwrap();
        let store = ShardStore::open_all(&pool, [MemoryQueue::default()]).unwrap().remove(0);
        Self(Shard::new(shard(0), store, seed, Time(1)), Time(1), disk)
    }

    fn turn(&mut self, turns: usize) {
        for _ in 0..turns {
            self.1 = self.1 + Duration::from_millis(100);
            self.0.turn(self.1);
        }
    }

    fn platter(&self) -> Platter {
        self.2.drive().platter.clone()
    }

    /// Its notes then take several frames.
    fn witness_many_disks(&mut self) {
        for peer in 1..1000 {
            let (boot, disk, health) = (BootId(u64::MAX - peer), DiskId(peer), Default::default());
            let mark = Some(Mark { run: 1, boot, position: Position(1) });
            let heartbeat =
                Heartbeat { boot, disk, sent: self.1, mark, health, ..Heartbeat::default() };
            let message = Message::Peer(PeerMessage::Heartbeat(heartbeat.into()));
            self.0.handle_message(self.1, Party::Shard(shard(peer)), message);
        }
    }
}

#[test]
fn a_cut_is_not_forgotten_wherever_the_first_commit_after_it_is_torn() {
    let mut first = Run::start(Platter::default(), 1);
    first.witness_many_disks();
    first.turn(30);
    assert!(first.0.store().notes().len() > 2 * 4096);
    let cut_at = first.platter().blocks.last_key_value().unwrap().0 + 1;
    for volume in 0..3 {
        first.0.store_mut().remove(VolumeId(volume), Default::default());
        first.turn(2);
    }
    first.2.drive().flip_bit(cut_at);

    let mut second = Run::start(first.platter(), 2);
    let mut torn = second.platter();
    second.turn(2);
    for (number, block) in second.platter().blocks.split_off(&cut_at) {
        torn.blocks.insert(number, block);
        let mut third = Run::start(torn.clone(), 3);
        third.turn(15);
        assert_ne!(third.0.report().disk, first.0.report().disk, "torn after block {number}");
    }
}
