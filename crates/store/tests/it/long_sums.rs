//! Wrong bytes that pass a sum of 32 bits, as one wrong block in 2^31 does (W340).

use std::collections::HashMap;

use baton_core::store::Incomplete;
use baton_core::store::prelude::*;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Blocks, Version, checksum};
use baton_store::Config;
use baton_store::drive::Operation;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::damage::{find_page, sum_key};
use crate::memory_disk::{Drive, HOMES, MemoryDisk};
use crate::pools::VOLUME;
use crate::rig::{Rig, block, payload, write_entry};

const SHORT_SUMS: Version = Version(Version::LONG_SUMS.0 - 1);
const BLOCK: Blocks = Blocks { first: 0, count: 1 };
const UNIT: Blocks = Blocks { first: 0, count: 16 };
/// Enough to get a page.
const PAGED: Blocks = Blocks { first: 0, count: 64 };

fn open(version_if_new: Version, seed: u64) -> Rig {
    let config = Config { version_if_new, ..Config::tiny() };
    let mut rig = Rig::open(vec![MemoryDisk::new(seed)], config).unwrap();
    rig.create(VOLUME);
    rig.flush();
    rig
}

/// The fills of two blocks that have the same short sum in this store.
fn twins(rig: &Rig) -> [u64; 2] {
    let (key, mut seen) = (sum_key(&rig.drive(), SHORT_SUMS), HashMap::new());
    let twin = |fill| {
        let data = block(fill);
        Some([seen.insert(key.convert(&data, checksum(&data)), fill)?, fill])
    };
    (1..).find_map(twin).unwrap()
}

fn swap(drive: &mut Drive, [right, wrong]: [u64; 2]) {
    let places = drive.find(&block(right));
    assert!(!places.is_empty());
    for at in places {
        drive.platter.blocks.get_mut(&at).unwrap().copy_from_slice(&block(wrong));
    }
}

/// What the first block reads as, once the drive holds its twin instead.
fn read_twin(rig: Rig, fills: [u64; 2]) -> Result<u64, Incomplete> {
    let mut rig = rig.restart(|drive| swap(drive, fills)).unwrap();
    rig.store.unapplied(VOLUME).iter().for_each(|_| _ = rig.store.apply(VOLUME));
    Ok(u64::from_le_bytes(*rig.read(VOLUME, BLOCK)?.data.first_chunk().unwrap()))
}

#[test]
fn a_block_with_the_same_short_sum_is_refused_wherever_it_lies() {
    for (blocks, is_applied, seconds) in
        [(BLOCK, false, 1), (UNIT, false, 1), (BLOCK, true, 1), (BLOCK, true, 8), (PAGED, true, 8)]
    {
        for version in [SHORT_SUMS, Version::LONG_SUMS] {
            let mut rig = open(version, 1);
            let fills = twins(&rig);
            rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), blocks, fills[0]));
            if is_applied {
                rig.store.apply(VOLUME);
            }
            // So that a later commit attests it.
            for _ in 0..2 {
                rig.flush();
                rig.store.save_notes(b"later".into());
            }
            rig.rest(seconds);
            let expected = if version == SHORT_SUMS { Ok(fills[1]) } else { Err(Incomplete) };
            assert_eq!(read_twin(rig, fills), expected, "{version} {blocks:?} {is_applied}");
        }
    }
}

#[test]
fn the_scrub_gives_old_blocks_and_pages_long_sums() {
    for blocks in [BLOCK, PAGED] {
        let mut rig = open(SHORT_SUMS, 1);
        let fills = twins(&rig);
        rig.commit(VOLUME, blocks, fills[0]);
        rig.rest(8);
        let pages = rig.store.stats().pages_written;
        assert_eq!((rig.store.stats().lengthened_sums, pages > 0), (0, blocks == PAGED));

        rig.pool.raise_version(Version::LONG_SUMS);
        rig.rest(20);
        let after_one_round = rig.store.stats();
        assert_eq!(after_one_round.lengthened_sums, u64::from(blocks.count));
        if blocks == PAGED {
            find_page(&rig.drive(), fills[0]);
        }
        rig.rest(20);
        assert_eq!(rig.store.stats().pages_written, after_one_round.pages_written);
        assert_eq!(rig.store.stats().lengthened_sums, after_one_round.lengthened_sums);
        assert_eq!(rig.read(VOLUME, blocks), Ok(payload(fills[0], blocks.count)));
        rig.flush();
        assert_eq!(read_twin(rig, fills), Err(Incomplete));
    }
}

#[test]
fn a_record_that_has_changed_and_passes_its_crc_is_not_replayed() {
    let (right, wrong) = (b"the right notes", b"the wrong notes");
    for version in [SHORT_SUMS, Version::LONG_SUMS] {
        let mut rig = open(version, 1);
        rig.store.save_notes(right.into());
        for first in 0..2 {
            rig.flush();
            rig.commit(VOLUME, Blocks { first, count: 1 }, 1);
        }
        let forge = |drive: &mut Drive| {
            for block in drive.platter.blocks.values_mut() {
                let Some(at) = block.windows(right.len()).position(|it| it == right) else {
                    continue;
                };
                block[at..][..wrong.len()].copy_from_slice(wrong);
                let crc = checksum(&block[4..BLOCK_BYTES]);
                block[..4].copy_from_slice(&crc.to_le_bytes());
            }
        };
        let rig = rig.restart(forge).unwrap();
        let is_fooled = version == SHORT_SUMS;
        assert_eq!(rig.store.notes() == wrong, is_fooled);
        assert_eq!(rig.store.recovery().cut_short, !is_fooled);
    }
}

#[test]
fn writes_trims_and_power_cuts_while_sums_are_lengthened_lose_nothing() {
    const BLOCKS: u32 = 512;
    let mut lengthened = 0;
    for seed in 0..24 {
        let (mut rig, mut random) = (open(SHORT_SUMS, seed), Pcg64::seed_from_u64(seed));
        let (mut fills, finalised_at) = ([0; BLOCKS as usize], random.random_range(30..60));
        rig.drive().eagerness = 0.05;
        for step in 1..150 {
            if step == finalised_at {
                rig.pool.raise_version(Version::LONG_SUMS);
            }
            // The scrub's read of a piece then ends long after its blocks have been written again.
            let is_held = |it: &Operation| matches!(it, Operation::Read { buffer, offset } if buffer.len() > BLOCK_BYTES && HOMES.contains(&(offset / BLOCK_BYTES as u64)));
            rig.drive().holds = (step % 30 < 20).then(|| Box::new(is_held) as _);
            let first = random.random_range(0..BLOCKS);
            let most = if step < finalised_at || step % 3 == 0 { 64 } else { 20 };
            let count = random.random_range(1..=most).min(256 - first % 256);
            let (blocks, changed) = (Blocks { first, count }, &mut fills[first as usize..]);
            match random.random_range(0..20) {
                0 => {
                    lengthened += rig.store.stats().lengthened_sums;
                    assert_eq!(rig.store.stats().damaged_blocks, 0, "seed {seed}");
                    rig = rig.lose_power();
                }
                1..4 => {
                    rig.zero(VOLUME, blocks);
                    rig.flush();
                    changed[..count as usize].fill(0);
                }
                _ => {
                    rig.commit(VOLUME, blocks, 100 * step);
                    (0..count).for_each(|at| changed[at as usize] = 100 * step + u64::from(at));
                }
            }
            (0..random.random_range(0..40))
                .for_each(|_| rig.turn(std::time::Duration::from_millis(5)));
        }
        rig.drive().holds = None;
        rig.rest(1);
        for (first, fill) in (0..).zip(fills) {
            let read = rig.read(VOLUME, Blocks { first, count: 1 });
            assert_eq!(read, Ok(payload(fill, 1)), "seed {seed}, block {first}");
        }
    }
    assert!(lengthened > 1000, "only {lengthened} sums were lengthened");
}
