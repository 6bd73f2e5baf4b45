//! A thin device may back new slabs far more slowly than it takes writes.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::Blocks;
use baton_store::Config;
use baton_store::drive::Operation;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::MemoryDisk;
use crate::pools::VOLUME;
use crate::rig::{Rig, payload};

const BLOCKS: u32 = 16 * 1024;
const TURN: Duration = Duration::from_millis(1);
const TURNS: u32 = 10_000;

/// Offers a scattered overwrite in each turn, and now and then a write that needs a new home. That fills
/// a slab of the log in 64 turns. Allocations end only in the turns that `may_allocate`.
fn takes_nearly_all_writes(may_allocate: impl Fn(u32) -> bool) {
    [false, true].into_iter().for_each(|is_cpu_bound| offer_writes(&may_allocate, is_cpu_bound));
}

fn offer_writes(may_allocate: impl Fn(u32) -> bool, is_cpu_bound: bool) {
    let config = Config { log_bytes: 32 << 20, cold_log_bytes: 1 << 30, ..Config::tiny() };
    let mut rig = Rig::open(vec![MemoryDisk::new(1)], config).unwrap();
    rig.store.set_cpu_bound(is_cpu_bound);
    rig.create(VOLUME);
    for first in (0..BLOCKS).step_by(64) {
        rig.commit(VOLUME, Blocks { first, count: 64 }, 1 + u64::from(first));
    }
    let (mut random, mut written) = (Pcg64::seed_from_u64(1), std::collections::BTreeMap::new());
    let (mut refused, mut stall, mut longest) = (0, 0, 0);
    for turn in 0..TURNS {
        let is_held = !may_allocate(turn);
        rig.drive().holds =
            Some(Box::new(move |it| is_held && matches!(it, Operation::Allocate { .. })));
        if rig.store.takes_writes() {
            let is_fresh = turn % 100 == 0;
            let first = if is_fresh { BLOCKS + 16 * turn } else { random.random_range(0..BLOCKS) };
            rig.write(VOLUME, Blocks { first, count: 1 }, turn.into());
            written.insert(first, turn);
            stall = 0;
        } else {
            (refused, stall) = (refused + 1, stall + 1);
        }
        longest = longest.max(stall);
        rig.turn(TURN);
    }
    assert!(refused < TURNS / 10 && longest < 100, "{refused} refused, {longest} in a row");
    rig.flush();
    let mut rig = rig.lose_power();
    for (first, fill) in written {
        assert_eq!(rig.read(VOLUME, Blocks { first, count: 1 }), Ok(payload(fill.into(), 1)));
    }
}

#[test]
fn writes_go_on_while_a_slab_takes_300_ms_to_allocate() {
    takes_nearly_all_writes(|turn| turn % 300 == 0);
}

#[test]
fn writes_go_on_while_the_allocating_threads_do_not_run_at_all() {
    takes_nearly_all_writes(|_| false);
    takes_nearly_all_writes(|turn| turn < TURNS / 4);
}
