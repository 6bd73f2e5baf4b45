//! More than the cluster can serve.

use baton_core::store::prelude::*;
use baton_proto::HostId;
use baton_proto::health::Symptom;
use baton_sim::{Ailments, Fault, Verb};

use super::*;

const MIB: usize = 1 << 20;

#[test]
fn overload_is_pushed_back_and_changes_no_target() {
    tell(|world| {
        // Each disk now takes about 12 MiB a second, and is offered twice that.
        for node in world.node_pids() {
            world.inflict(
                Fault::Disk(node, Ailments { delay: ms(20), ..Ailments::default() }),
                ms(2000),
            );
        }
        for round in 0..64 {
            for volume in world.volumes() {
                world.request(Verb::Write, volume, round % 12 * 512..(round % 12 + 1) * 512);
            }
            world.run_for(ms(30))?;
            for shard in world.node_pids().filter_map(|node| world.shard(node)) {
                let held = shard.buffered_bytes() + shard.store().usage().backlog_bytes;
                assert!(held < 16 * MIB, "a shard holds {held} bytes");
                assert_eq!(shard.report().degraded.count, 0);
            }
        }
        assert!(world.take_longest_stall() > ms(500), "that was no overload");
        drain(world, ms(5000))?;
        assert_eq!(changes(world), [0, 0, 0]);
        Ok(())
    });
}

/// The lead's followers answer heartbeats and nothing else. So its target holds a request that is larger
/// than all its memory, while another volume there still has its majority.
fn hold_beside_a_neighbour(verb: Verb, disable_followers: impl Fn(&mut World) -> Verdict) {
    let neighbour = VolumeId(2);
    tell_in(&Shape { memory: Memory::TINY, ..shape() }, |world| {
        world.place(neighbour, [TARGET, 2, SPARE]);
        world.set_load(Load::IDLE);
        world.run_for(ms(5000))?;
        disable_followers(world)?;
        world.request(verb, LEAD, 0..1024);
        for _ in 0..30 {
            let answered = world.answered();
            world.request(Verb::Write, neighbour, 0..8);
            wait(world, ms(6000), "the neighbour writes", |world| world.answered() > answered)?;
            world.run_for(ms(500))?;
        }
        assert_eq!(world.targets(neighbour), [TARGET]);
        Ok(())
    });
}

#[test]
fn writes_that_cannot_commit_do_not_stop_the_other_volumes_on_their_shard() {
    hold_beside_a_neighbour(Verb::Write, |world| {
        let ailments = Ailments { failing_percent: 100, ..Ailments::default() };
        [1, 2].into_iter().for_each(|node| world.inflict(Fault::Disk(node, ailments), FOREVER));
        Ok(())
    });
}

#[test]
fn committed_writes_that_a_follower_never_takes_do_not_stop_the_other_volumes_on_their_shard() {
    hold_beside_a_neighbour(Verb::Write, |world| {
        // Node 2 misses a write in a reboot, and takes none until it has heard from node 1.
        world.inflict(Fault::PowerOff(2), ms(20));
        world.request(Verb::Write, LEAD, 0..128);
        world.run_for(ms(1))?;
        drain(world, ms(15))?;
        world.inflict(Fault::PowerOff(1), FOREVER);
        Ok(())
    });
}

#[test]
fn reads_that_cannot_be_confirmed_do_not_stop_the_other_volumes_on_their_shard() {
    hold_beside_a_neighbour(Verb::Read, |world| {
        // Node 2 is back with too few witnesses for the lead, and enough for the neighbour.
        [CONTROLLER, 1].into_iter().for_each(|pid| world.inflict(Fault::Kill(pid), FOREVER));
        world.inflict(Fault::Kill(2), ms(100));
        world.run_for(ms(2000))
    });
}

/// Keeps these nodes off their cores for all but a millisecond at a time.
fn starve(world: &mut World, nodes: &[Pid], each_time: Duration, times: usize) -> Verdict {
    for _ in 0..times {
        nodes.iter().for_each(|&node| world.inflict(Fault::Pause(node), each_time));
        world.run_for(each_time + ms(1))?;
    }
    Ok(())
}

#[test]
fn a_shard_that_is_short_of_cpu_loses_each_target_once_and_its_disk_is_not_blamed() {
    tell(|world| {
        world.inflict(
            Fault::Disk(TARGET, Ailments { delay: ms(2), ..Ailments::default() }),
            ms(6000),
        );
        starve(world, &[TARGET], ms(90), 60)?;
        assert_eq!(changes(world), [1, 1, 0]);
        let diagnosis = world.shard(TARGET).and_then(|it| it.report().verdict.diagnosis());
        assert_eq!(diagnosis.map(|it| it.symptom), Some(Symptom::Cpu));
        assert_stall(world, ms(500));
        Ok(())
    });
}

#[test]
fn a_shard_that_is_short_of_cpu_keeps_the_targets_that_have_lost_a_replica() {
    tell_in(&Shape { vms: vec![vec![[TARGET, 1, 2], [TARGET, 1, SPARE]]], ..shape() }, |world| {
        world.inflict(Fault::Kill(SPARE), FOREVER);
        starve(world, &[TARGET], ms(90), 60)?;
        assert_eq!(changes(world), [1, 0]);
        assert_stall(world, ms(500));
        Ok(())
    });
}

#[test]
fn when_every_node_is_short_of_cpu_the_worst_off_keeps_its_targets_and_a_dead_one_loses_them() {
    tell(|world| {
        starve(world, &[TARGET, 1, 2], ms(150), 5)?;
        world.inflict(Fault::Pause(TARGET), ms(2100));
        starve(world, &[1, 2], ms(150), 19)?;
        assert_eq!(changes(world), [0, 0, 0]);
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        starve(world, &[1, 2], ms(150), 25)?;
        assert_eq!(changes(world), [1, 1, 0]);
        Ok(())
    });
}

#[test]
fn a_follower_that_had_no_room_for_a_write_is_sent_it_again_as_soon_as_it_has() {
    tell_in(&Shape { memory: Memory::TINY, ..shape() }, |world| {
        world.inflict(Fault::Kill(2), FOREVER);
        rest(world)?;
        // Nodes 0 and 1 follow each other, and each write is more than either may hold unwritten.
        for first in (0..100).map(|write| write * 5 % 12 * 512) {
            world.request(Verb::Write, LEAD, first..first + 512);
            world.request(Verb::Write, VolumeId(3), first..first + 512);
        }
        world.run_for(ms(1))?;
        drain(world, ms(10_000))?;
        assert_stall(world, ms(1000));
        Ok(())
    });
}

#[test]
fn a_strangers_questions_never_keep_a_shard_from_reading_its_hosts() {
    tell_in(&Shape { memory: Memory::TINY, ..shape() }, |world| {
        rest(world)?;
        [1, 2].into_iter().for_each(|node| world.inflict(Fault::Pause(node), ms(300)));
        let grant = Grant { host: HostId(DESTINATION as u64), ..owner(world) };
        for tag in 1..2000 {
            let op = Op::Read { grant, blocks: Blocks { first: 0, count: 64 } };
            world.forge(
                DESTINATION,
                TARGET,
                Request { op, ..question(tag, grant, Stamp::default()) },
            )?;
        }
        let is_deaf = |world: &World| world.shard(TARGET).is_some_and(|s| s.pushes_back());
        assert!(!world.run_until(ms(300), is_deaf)?);
        Ok(())
    });
}

/// The host sends them again on a new connection, and the target keeps only the first copies.
#[test]
fn a_host_hears_at_once_that_writes_which_it_sent_twice_were_turned_away() {
    tell_in(&Shape { memory: Memory::TINY, ..shape() }, |world| {
        rest(world)?;
        let nodes = [TARGET, 1, 2];
        world.cut(&nodes, &nodes, ms(700));
        (0..6).for_each(|write| world.request(Verb::Write, LEAD, 16 * write..16 * (write + 1)));
        world.run_for(ms(20))?;
        world.inflict(Fault::Reset { at: SOURCE, peer: TARGET }, ms(0));
        world.run_for(ms(680))?;
        drain(world, ms(600))
    });
}
