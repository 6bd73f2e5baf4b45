//! An old disk returns after the nodes that could tell it have been emptied.

use baton_core::store::prelude::*;
use baton_proto::Version;
use baton_sim::{Fault, Verb};

use super::*;

/// No other write goes there.
const BLOCK: std::ops::Range<u64> = 800..808;
const OLD: Pid = 1;
const LAGGARD: Pid = 2;
const NEW_HOME: [Pid; 3] = [5, 4, 3];

#[derive(Clone, Copy, PartialEq)]
enum Catalog {
    Kept,
    /// Before the old disk has met any other node.
    RebuiltFirst,
    RebuiltLater,
}

fn move_to(world: &mut World, nodes: [Pid; 3]) -> Verdict {
    world.place(LEAD, nodes);
    wait(world, ms(20_000), "it has moved", |it| {
        it.node_pids().all(|node| it.has_voter_on(LEAD, node) == nodes.contains(&node))
    })?;
    world.run_for(ms(2000))
}

/// The laggard misses a write, and the volume then leaves all of its first three nodes. Node 1 returns
/// with its disk from before that write, beside the laggard. The new home is cut off as the agent starts.
fn return_to_the_first_nodes(emptied: &[Pid], catalog: Catalog) {
    for version in [Version::OLDEST_SERVED, Version::NEWEST] {
        return_at(version, emptied, catalog);
    }
}

fn six_nodes() -> Shape {
    Shape { nodes: 6, racks: 6, vms: vec![vec![[0, 1, 2]]], ..shape() }
}

fn return_at(version: Version, emptied: &[Pid], catalog: Catalog) {
    tell_at(version, &six_nodes(), |world| {
        let (source, controller) = (world.host_pids().start, world.controller_pid());
        rest(world)?;
        world.inflict(Fault::Kill(LAGGARD), FOREVER);
        let backup = world.back_up(OLD).expect("it has reported");
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, STALL_MAX)?;
        world.inflict(Fault::Kill(source), FOREVER);
        move_to(world, [0, OLD, 3])?;
        world.inflict(Fault::Kill(OLD), FOREVER);
        move_to(world, [0, 4, 3])?;
        move_to(world, NEW_HOME)?;
        for &node in emptied {
            world.wipe(node, ms(100));
            world.run_for(ms(5000))?;
            wait(world, ms(20_000), "it is rebuilt", is_whole)?;
        }

        world.go_back(&backup, true, ms(1));
        world.heal()?;
        world.inflict(Fault::Kill(source), ms(4000));
        world.inflict(Fault::Kill(controller), ms(600));
        if catalog == Catalog::RebuiltFirst {
            let peers = Vec::from_iter(world.node_pids().filter(|&it| it != OLD));
            world.partition(&[OLD], &peers, ms(600));
        }
        world.run_for(ms(500))?;
        assert!(world.store(LAGGARD).is_some_and(|it| it.state(LEAD).is_some()));
        if catalog != Catalog::Kept {
            assert!(world.try_rebuild(&[])?.is_some(), "the rebuild is refused");
            world.lose_catalog(ms(100))?;
        }
        let others =
            Vec::from_iter(world.everyone().into_iter().filter(|it| !NEW_HOME.contains(it)));
        world.partition(&NEW_HOME, &others, ms(10_000));
        world.run_for(ms(6000))?;
        world.request(Verb::Read, LEAD, BLOCK);
        drain(world, ms(15_000))
    });
}

#[test]
fn the_catalog_tells_an_old_disk_whose_peers_have_all_been_emptied() {
    return_to_the_first_nodes(&[0, 3, 4, 5], Catalog::Kept);
}

#[test]
fn a_rebuilt_catalog_tells_an_old_disk_by_what_a_later_member_remembers() {
    return_to_the_first_nodes(&[0], Catalog::RebuiltFirst);
}

#[test]
fn a_rebuilt_catalog_tells_an_old_disk_that_has_met_the_laggard() {
    return_to_the_first_nodes(&[0], Catalog::RebuiltLater);
}

#[test]
fn an_old_disk_that_nobody_remembers_begins_no_second_history() {
    return_to_the_first_nodes(&[0, 3, 4, 5], Catalog::RebuiltFirst);
}

/// The volume is still placed on the old disk's node, so only the other two can show that it has moved on.
#[test]
fn an_old_disk_that_is_still_placed_waits_for_the_members_that_it_has_forgotten() {
    return_while_still_placed(false);
}

#[test]
fn an_old_disk_waits_for_the_members_that_neither_it_nor_the_controller_can_hear() {
    return_while_still_placed(true);
}

fn return_while_still_placed(is_controller_cut: bool) {
    tell_in(&six_nodes(), |world| {
        let (source, controller) = (world.host_pids().start, world.controller_pid());
        rest(world)?;
        world.inflict(Fault::Kill(LAGGARD), FOREVER);
        let backup = world.back_up(OLD).expect("it has reported");
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, STALL_MAX)?;
        world.inflict(Fault::Kill(source), FOREVER);
        move_to(world, [0, OLD, 3])?;
        move_to(world, [4, OLD, 3])?;
        world.partition(&[0], &[OLD, 3, 4], FOREVER);
        world.wipe(0, ms(100));
        world.run_for(ms(2000))?;

        world.go_back(&backup, true, ms(1));
        world.heal()?;
        world.inflict(Fault::Kill(source), ms(4000));
        world.inflict(Fault::Kill(controller), ms(600));
        world.partition(&[3, 4], &[0, OLD, LAGGARD, source], ms(10_000));
        world.run_for(ms(500))?;
        assert!(world.try_rebuild(&[])?.is_some(), "the rebuild is refused");
        world.lose_catalog(ms(100))?;
        if is_controller_cut {
            world.partition(&[3, 4], &[controller], ms(9500));
        }
        world.run_for(ms(6000))?;
        assert_eq!(world.waiting_in_doubt(), [OLD]);
        world.request(Verb::Read, LEAD, BLOCK);
        drain(world, ms(15_000))
    });
}

/// H96. The laggard misses the deletion, and node 0 is expelled or emptied.
#[test]
fn a_deleted_volume_stays_deleted_though_both_disks_that_logged_that_are_lost() {
    for expelled in [&[0][..], &[]] {
        tell(|world| {
            rest(world)?;
            world.inflict(Fault::Kill(LAGGARD), FOREVER);
            let backup = world.back_up(OLD).expect("it has reported");
            world.delete(0);
            wait(world, ms(5000), "it is deleted", |it| !it.volumes().contains(&LEAD))?;
            world.run_for(ms(100))?;
            if expelled.is_empty() {
                world.wipe(0, ms(1));
            }
            world.go_back(&backup, true, ms(1));
            world.heal()?;
            let nodes = Vec::from_iter(world.node_pids());
            world.partition(&[CONTROLLER], &nodes, ms(1000));
            world.partition(&[0], &[OLD, LAGGARD], ms(1000));
            world.run_for(ms(500))?;
            let rebuilt = world.try_rebuild(expelled)?.expect("every node is up");
            assert!(rebuilt.volumes[&LEAD].state.labels.is_deleted, "it is back");
            Ok(())
        });
    }
}

/// T80.
#[test]
fn a_reboot_beside_an_emptied_node_ends_though_the_controller_cannot_hear_the_third() {
    for version in [Version::OLDEST_SERVED, Version::NEWEST] {
        reboot_beside_an_emptied_node_and_an_unheard_one(version);
    }
}

fn reboot_beside_an_emptied_node_and_an_unheard_one(version: Version) {
    tell_at(version, &shape(), |world| {
        rest(world)?;
        world.partition(&[CONTROLLER], &[1], FOREVER);
        world.inflict(Fault::PowerOff(0), ms(100));
        world.wipe(2, ms(100));
        world.run_for(ms(1000))?;
        wait(world, ms(10_000), "the doubt ends", |it| {
            it.shard(0).is_some_and(|it| !it.has_doubts())
        })?;
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, STALL_MAX)
    });
}

#[test]
fn a_reboot_beside_an_emptied_node_ends_though_a_moves_destination_is_down() {
    baton_known_bug::known_bug!("T115" fails with "the doubt ends");
    tell_in(&six_nodes(), |world| {
        rest(world)?;
        world.inflict(Fault::Kill(3), FOREVER);
        world.place(LEAD, [0, 3, 2]);
        world.run_for(ms(1000))?;
        world.inflict(Fault::PowerOff(0), ms(100));
        world.wipe(2, ms(100));
        world.run_for(ms(1000))?;
        wait(world, ms(10_000), "the doubt ends", |it| {
            it.shard(0).is_some_and(|it| !it.has_doubts())
        })
    });
}
