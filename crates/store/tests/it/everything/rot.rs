//! One reading of every copy, or one round of the scrub, finds all rot, whatever is cached or merges meanwhile.
//!
//! What it has found is repaired. Then a restart empties the caches, and nothing more may be found.

use baton_proto::limits::BLOCK_BYTES;

use super::*;

/// So long that a round begins only when the test skips ahead.
const SCRUB_REST: Duration = Duration::from_secs(100_000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reading {
    Reread,
    Scrub,
}

/// A damaged header or checkpoint is another matter (H257).
fn is_data_or_page(block: &[u8; BLOCK_BYTES]) -> bool {
    let is_version = |slot: &[u8]| u64::from_le_bytes(*slot.first_chunk().unwrap()) < 1 << 20;
    let is_data = block[..BLOCK_BYTES - 8] == block[8..];
    let is_own_page = block.chunks(16).all(is_version);
    let is_shared_page = block.chunks_exact(18).all(|it| it[0] <= 16 && is_version(&it[2..]));
    (is_data || is_own_page || is_shared_page) && block.iter().any(|it| *it > 0)
}

impl World {
    fn count(&self, of: fn(baton_store::Stats) -> u64) -> u64 {
        self.stores.iter().map(|it| of(it.stats())).sum()
    }

    fn is_rereading(&self) -> bool {
        self.volumes.iter().any(|it| self.stores[it.shard].is_rereading(it.id))
    }

    fn add_layers(&mut self) {
        for at in 0..self.volumes.len() {
            for _ in 0..self.random.random_range(1..=3) {
                let id = SnapshotId(self.fresh());
                self.commit(at, Op::Take(id));
                for _ in 0..self.random.random_range(1..12) {
                    let op = if self.has_room() { self.any_write(at) } else { self.any_trim(at) };
                    self.commit(at, op);
                }
            }
        }
    }

    fn delete_a_snapshot(&mut self) {
        let at = self.random.random_range(0..self.volumes.len());
        let snapshots = &self.volumes[at].head.snapshots;
        let mut ids = Vec::from_iter(snapshots.kept().iter().map(|it| it.id));
        ids.retain(|id| snapshots.get(*id).is_some());
        if !ids.is_empty() {
            let id = pick(&mut self.random, &ids);
            self.commit(at, Op::Delete(id));
        }
    }

    fn rot(&mut self) {
        let shares = [pick(&mut self.random, &[0.0, 0.02]), pick(&mut self.random, &[0.05, 0.3])];
        for disk in self.disks.values() {
            let drive = &mut *disk.drive();
            let mut chosen = Vec::new();
            for (number, block) in drive.platter.blocks.range(1024..) {
                let share = shares[usize::from(block[..8] != block[8..16])];
                if self.random.random_bool(share) && is_data_or_page(block) {
                    chosen.push(*number);
                }
            }
            chosen.into_iter().for_each(|number| drive.flip_bit(number));
        }
        (self.is_harmed, self.needs_witness) = (true, true);
    }

    /// Until it has checked nothing for a second.
    fn let_the_scrub_end(&mut self, mut meanwhile: impl FnMut(&mut Self)) {
        let mut last = (u64::MAX, self.now);
        self.wait_until("the scrub", |world| {
            let count = world.count(|it| it.scrubbed_blocks);
            if count != last.0 {
                last = (count, world.now);
                meanwhile(world);
            }
            world.now - last.1 > 1000 * MS
        });
    }

    fn read_through(&mut self, reading: Reading) {
        let chance = pick(&mut self.random, &[0.05, 0.3]);
        let delete = |world: &mut Self| {
            if world.random.random_bool(chance) {
                world.delete_a_snapshot();
            }
        };
        if reading == Reading::Scrub {
            self.turn(SCRUB_REST);
            // Write-back checks a damaged block of the log again and again, until it is repaired.
            return self.let_the_scrub_end(|world| {
                delete(world);
                (0..world.volumes.len()).for_each(|at| world.repair(at));
            });
        }
        self.volumes.iter().for_each(|it| self.stores[it.shard].set_rereading(it.id, true));
        self.wait_until("the reading", |world| {
            delete(world);
            !world.is_rereading()
        });
    }

    /// Returns false if there is no room for that.
    fn repair_what_is_known(&mut self) -> bool {
        self.wait_until("repair", |world| {
            (0..world.volumes.len()).for_each(|at| world.repair(at));
            let is_done = world.is_whole() && world.count(|it| it.merging_layers) == 0;
            !world.has_room() || (is_done && !world.is_rereading())
        });
        self.is_whole()
    }

    /// Returns false if a lack of room has left it with no verdict.
    fn judge(&mut self, reading: Reading) -> bool {
        self.heal();
        self.add_layers();
        // This reads all of it, and so fills the caches.
        self.settle();
        (0..pick(&mut self.random, &[0, 150])).for_each(|_| self.turn(50 * MS));
        self.let_the_scrub_end(|_| {});
        if !self.is_whole() {
            return false;
        }
        self.rot();
        self.read_through(reading);
        if !self.repair_what_is_known() {
            return false;
        }
        self.restart();
        self.settle();
        let missed = [self.count(|it| it.damaged_blocks), self.count(|it| it.damaged_pages)];
        assert!(missed == [0, 0], "rot was missed: {missed:?} blocks and pages, by a {reading:?}");
        true
    }
}

/// Returns how many verdicts it has had.
fn run(seed: u64, reading: Reading) -> usize {
    let mut world = World::new(seed, false);
    (world.config.scrub_rest, world.config.scrub_bytes_per_s) = (SCRUB_REST, 4 * MIB);
    world.restart();
    (0..300).for_each(|_| world.act());
    (0..2).take_while(|_| world.judge(reading)).count()
}

fn sweep(reading: Reading) {
    let (seeds, verdicts) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    for_each_seed(|seed| {
        seeds.update(|it| it + 1);
        verdicts.update(|it| it + run(seed, reading));
    });
    assert!(verdicts >= seeds, "most runs lack the room to be judged");
}

#[test]
fn one_reading_finds_all_rot_beside_merges_and_caches() {
    sweep(Reading::Reread);
}

#[test]
fn one_round_of_the_scrub_finds_all_rot_beside_merges_and_caches() {
    sweep(Reading::Scrub);
}

/// L1601.
#[test]
fn rot_is_found_in_the_seeds_that_hid_it_behind_a_bad_page() {
    [28, 31, 73, 125].into_iter().for_each(|seed| assert!(run(seed, Reading::Reread) > 0));
    [44, 125].into_iter().for_each(|seed| assert!(run(seed, Reading::Scrub) > 0));
}

fn assert_both_catch(bug: Bug) {
    for reading in [Reading::Reread, Reading::Scrub] {
        assert_caught(bug, "rot was missed", |seed| _ = run(seed, reading));
    }
}

/// L910.
#[test]
fn a_walk_that_a_merge_can_pass_is_caught() {
    assert_both_catch(Bug::WalkGoesUpTheLayers);
}

/// L911.
#[test]
fn a_check_that_trusts_a_cached_page_is_caught() {
    assert_both_catch(Bug::CheckTrustsCachedPage);
}
