//! A node with many drives and few shards uses them all.

use baton_proto::Blocks;
use baton_store::{Config, DriveStatus};

use crate::memory_disk::MemoryQueue;
use crate::pools::{VOLUME, disk};
use crate::rig::{Rig, Setup};

const DRIVES: u64 = 12;

fn node(shards: u16, drives: u64, is_thick: bool) -> Rig {
    let disks = (0..drives).map(|seed| disk(seed, is_thick)).collect();
    let config = Config { log_stay_bytes: 4 << 20, checkpoint_bytes: 8 << 20, ..Config::tiny() };
    let setup = Setup { shards, config, ..Setup::default() };
    let mut rig = Rig::open_with(disks, MemoryQueue::default, setup).unwrap();
    (0..shards.into()).for_each(|shard| rig.select(shard).create(VOLUME));
    rig
}

fn busiest_over_mean(rig: &Rig, of: fn(&DriveStatus) -> u64) -> f64 {
    let drives = rig.pool.status().drives;
    let figures = drives.iter().map(of);
    (figures.clone().max().unwrap() * DRIVES) as f64 / figures.sum::<u64>() as f64
}

#[test]
fn twelve_drives_share_two_shards_writes_and_data_evenly() {
    for (count, is_thick) in [(64, false), (64, true), (8, false), (8, true)] {
        let mut rig = node(2, DRIVES, is_thick);
        for first in (0..48 * 256).step_by(count as usize) {
            (0..2).for_each(|shard| rig.select(shard).commit(VOLUME, Blocks { first, count }, 1));
        }
        let written = busiest_over_mean(&rig, |it| it.counts.written_bytes);
        let held = busiest_over_mean(&rig, |it| it.used_bytes);
        assert!(written < 1.5 && held < 1.5, "{written} and {held}, with {count} blocks a write");
    }
}

#[test]
fn a_log_that_moves_from_drive_to_drive_is_seldom_lost_with_more_than_one_of_them() {
    let (mut rig, mut fatal) = (node(1, 4, true), Vec::new());
    for number in 0..1200 {
        rig.commit(VOLUME, Blocks { first: number % 64 * 8, count: 8 }, 1);
        if number % 37 == 0 {
            let is_fatal = |lost: &usize| {
                let copies = Vec::from_iter((0..4).map(|seed| disk(seed, true)));
                for at in (0..4).filter(|at| at != lost) {
                    copies[at].drive().platter = rig.disks[at].drive().platter.clone();
                }
                let recovery = *Rig::open(copies, Config::tiny()).unwrap().store.recovery();
                recovery.is_replaced || recovery.cut_short
            };
            fatal.push(Vec::from_iter((0..4).filter(is_fatal)));
        }
    }
    assert!((0..4).all(|drive| fatal.contains(&vec![drive])), "{fatal:?}");
    assert!(fatal.iter().all(|it| it.len() <= 2), "{fatal:?}");
    assert!(2 * fatal.concat().len() < 3 * fatal.len(), "{fatal:?}");
}

#[test]
fn logs_stay_where_they_are_if_each_drive_has_one() {
    let mut rig = node(2, 2, true);
    rig.flush();
    let before = rig.pool.status().drives[1].log_bytes;
    for _ in 0..400 {
        rig.select(0).commit(VOLUME, Blocks { first: 0, count: 8 }, 1);
        assert_eq!(rig.pool.status().drives[1].log_bytes, before);
    }
}
