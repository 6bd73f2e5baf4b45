//! The ledger, the sizes that volumes report and what plans go by must agree, with up to 128 snapshots
//! and however much memory the node has.

use baton_core::store::Usage;
use baton_proto::Snapshot;

use super::*;

const UNIT_BYTES: u64 = 64 << 10;

/// Adds up an answer that comes a few extents at a time.
fn total<T: std::iter::Sum>(step: impl Fn(Extent) -> (T, Option<Extent>)) -> T {
    std::iter::successors(Some(step(0)), |(_, next)| next.map(&step)).map(|it| it.0).sum()
}

impl World {
    fn rest(&mut self) {
        self.wait_until("repair and merging", |world| {
            (0..world.volumes.len()).for_each(|at| world.repair(at));
            world.is_whole() && world.stores.iter().all(|it| it.stats().merging_layers == 0)
        });
        (0..400).for_each(|_| self.turn(25 * MS));
    }

    fn size(&self, at: usize) -> u64 {
        self.stores[self.volumes[at].shard].footprint_bytes(self.volumes[at].id)
    }

    fn page_bytes(&self, at: usize) -> u64 {
        4096 * self.volumes[at].extents.len() as u64
    }

    /// A volume counts a page for each row, though neighbours share one. A shard's last units of pages
    /// and of cells are partly empty.
    fn judge_sizes(&self) {
        let (used, shards) = (self.pool.status().used_bytes, self.stores.len() as u64);
        let said: u64 = (0..self.volumes.len()).map(|at| self.size(at)).sum();
        let reported: u64 = self.stores.iter().map(|it| it.usage().used_bytes).sum();
        assert!(used.abs_diff(reported) < shards, "it uses {used}, and reports {reported}");
        let slack = 4 * UNIT_BYTES * shards + said / 4;
        assert!(used <= said + slack, "room goes unshown: {used} is used, and volumes say {said}");
        assert!(said <= 2 * used + slack, "volumes say {said}, and only {used} is used");
        assert!(self.stores.iter().all(|it| it.usage().reserved_bytes == 0));
    }

    /// A planner reserves a volume's size for its copy. More than is free is refused.
    fn judge_a_reservation(&mut self, at: usize) {
        let (id, size, until) = (VolumeId(self.fresh()), self.size(at), self.now + 1000 * MS);
        let store = &mut self.stores[0];
        let Usage { capacity_bytes, used_bytes, .. } = store.usage();
        let free = (capacity_bytes - used_bytes + 1) * u64::from(self.pool.shards());
        assert!(
            store.reserve(id, free + UNIT_BYTES, None, until) > 0,
            "more than is free is granted"
        );
        if store.reserve(id, size, None, until) == 0 {
            (0..10).for_each(|_| self.turn(10 * MS));
            let reserved: u64 = self.stores.iter().map(|it| it.usage().reserved_bytes).sum();
            assert!(reserved.abs_diff(size) < UNIT_BYTES, "{reserved} is reserved for {size}");
        }
        self.stores[0].reserve(id, 0, None, until);
        self.rest();
    }

    fn judge_a_deletion(&mut self, at: usize, snapshot: Snapshot) {
        let (volume, before) = (&self.volumes[at], self.size(at));
        let said = total(|from| self.stores[volume.shard].held_alone(volume.id, &snapshot, from));
        self.commit(at, Op::Delete(snapshot.id));
        self.rest();
        let freed = before.saturating_sub(self.size(at));
        assert!(
            (said..=said + self.page_bytes(at)).contains(&freed),
            "a snapshot was said to hold {said} of {before}, and {freed} went with it"
        );
    }

    /// The estimate is only "about" right, so it may be an eighth short.
    fn judge_a_revert(&mut self, at: usize, snapshot: Snapshot) {
        let (volume, before) = (&self.volumes[at], self.size(at));
        let said =
            total(|from| self.stores[volume.shard].growth_by_revert(volume.id, &snapshot, from));
        self.volumes[at].revert(snapshot.id);
        self.wait_until("room in the log", |world| world.follow(at, 0));
        self.rest();
        let version = self.volumes[at].head.snapshots.origin().unwrap().version;
        self.commit(at, Op::Filled(version));
        self.rest();
        let grown = self.size(at) as i64 - before as i64;
        assert!(
            grown <= said.max(0) * 9 / 8 + self.page_bytes(at) as i64,
            "a revert was said to add {said} to {before}, and has added {grown}"
        );
    }

    fn any_snapshot(&mut self, at: usize) -> Option<Snapshot> {
        let kept = self.volumes[at].head.snapshots.kept();
        (!kept.is_empty()).then(|| pick(&mut self.random, kept))
    }
}

fn run(seed: u64) {
    let mut world = World::new(seed, false);
    world.drive_bytes = 512 * MIB;
    world.add_drive();
    world.config.memory_bytes = pick(&mut world.random, &[0, 0, 4 * MIB, 1024 * MIB]);
    world.restart();
    world.large_share /= 4.0;
    let snapshots = [128, 31, 7, 128][seed as usize % 4];
    world.volumes.truncate(2);
    for taken in 1..=snapshots {
        for at in 0..world.volumes.len() {
            for _ in 0..world.random.random_range(0..6) {
                let is_trim = world.random.random_bool(0.1);
                let op = if is_trim { world.any_trim(at) } else { world.any_write(at) };
                world.commit(at, op);
            }
            let id = SnapshotId(world.fresh());
            world.commit(at, Op::Take(id));
        }
        if taken % 64 == 0 {
            world.rest();
            world.judge_sizes();
        }
    }
    world.rest();
    for _ in 0..8 {
        let at = world.random.random_range(0..world.volumes.len());
        match (world.random.random_range(0..6), world.any_snapshot(at)) {
            (0, _) => world.judge_a_reservation(at),
            (1, Some(snapshot)) => world.judge_a_revert(at, snapshot),
            (2.., Some(snapshot)) => world.judge_a_deletion(at, snapshot),
            _ => {}
        }
        world.judge_sizes();
    }
    world.restart();
    world.wait_until("room in the log", |it| (0..it.volumes.len()).all(|at| it.follow(at, 0)));
    world.rest();
    world.judge_sizes();
}

#[test]
fn the_ledger_the_plans_and_the_reports_agree() {
    for_each_seed(run);
}

/// W1602.
#[test]
fn a_revert_that_frees_blocks_still_asks_for_the_rows_that_it_adds() {
    [295, 363].into_iter().for_each(run);
}

/// W937.
#[test]
fn sizes_that_leave_out_the_price_of_rows_are_caught() {
    assert_caught(Bug::SizesLeaveOutRows, "room goes unshown", run);
}
