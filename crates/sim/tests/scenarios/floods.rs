//! A host whose agent ignores its share of a node, beside a quiet VM on another host.

use baton_proto::limits::RANGE_BLOCKS_MAX;
use baton_proto::{Outcome, Record, Writer};
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::*;

const TRIMS: u64 = 50_000;

/// The longest wait of the quiet VM's requests, while the other's host sends so many of the longest
/// trims at once, over so many volumes. One shard is the target of all.
fn wait_beside(trims: u64, volumes: u64, delay: Duration) -> Verdict<Duration> {
    let vms = vec![vec![[0, 1, 2]; volumes as usize], vec![[0, 1, 2]]];
    let shape = Shape { vms, size_blocks: RANGE_BLOCKS_MAX, ..shape() };
    let mut world = World::with_store(Dice::new(0), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.set_load(Load::IDLE);
    let (loud, quiet) = ((1..=volumes).map(VolumeId), VolumeId(volumes + 1));
    world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..64));
    drain(&mut world, STALL_MAX)?;
    for node in world.node_pids() {
        world.inflict(Fault::Disk(node, Ailments { delay, ..Ailments::default() }), FOREVER);
    }
    let next_writer = |world: &World, volume| {
        let ownership = &world.state(volume).expect("it runs").ownership;
        let owner = ownership.owner.as_ref().expect("it is attached");
        let (grant, session) = (owner.grant, owner.session.expect("it has written"));
        let mut writers = (0..).map(|sequence| Writer { grant, session, sequence });
        writers.find(|&it| ownership.clone().write(it) == Outcome::Applied).expect("it may write")
    };
    let firsts: Vec<_> = loud.map(|volume| (volume, next_writer(&world, volume))).collect();
    for (number, &(volume, first)) in (0..trims).zip(firsts.iter().cycle()) {
        let writer = Writer { sequence: first.sequence + number / volumes, ..first };
        let blocks = Blocks { first: 0, count: RANGE_BLOCKS_MAX as _ };
        let op = Op::Commit(Record::Zero { writer, blocks });
        let request = question((1 << 40) + number, first.grant, Stamp::default());
        world.forge(SOURCE, TARGET, Request { volume, op, ..request })?;
    }
    world.take_longest_stall();
    let taken = |world: &World| -> u64 {
        firsts.iter().map(|&(it, first)| next_writer(world, it).sequence - first.sequence).sum()
    };
    for (count, verb) in [Verb::Write, Verb::Read].repeat(100).into_iter().enumerate() {
        if count >= 40 && taken(&world) >= trims / 100 {
            break;
        }
        world.run_for(ms(2))?;
        world.request(verb, quiet, 0..8);
        drain(&mut world, ms(60_000))?;
    }
    let (taken, waited) = (taken(&world), world.take_longest_stall());
    println!("{taken} trims of {volumes} volumes, on drives of {delay:?}: a wait of {waited:?}");
    assert!(taken >= trims / 100, "the target did not take the flood");
    Ok(waited)
}

fn assert_no_stall_on_drives_of(delay: Duration) -> Verdict {
    for (trims, volumes) in [(0, 1), (TRIMS, 60), (TRIMS, 1)] {
        let waited = wait_beside(trims, volumes, delay)?;
        assert!(waited <= STALL_MAX, "beside {trims} trims, the quiet VM waited for {waited:?}");
    }
    Ok(())
}

#[test]
fn a_flood_of_long_trims_does_not_stall_another_hosts_vm() -> Verdict {
    [ms(0), ms(20)].into_iter().try_for_each(assert_no_stall_on_drives_of)
}

#[test]
fn nor_does_it_on_slow_drives() -> Verdict {
    assert_no_stall_on_drives_of(ms(200))
}
