//! Replicas whose code panics.

use baton_proto::ReplicaId;
use baton_proto::planted::Tripwire;
use baton_sim::{Fault, Plan};

use super::*;

fn panics(world: &World) -> u64 {
    world.node_pids().filter_map(|node| Some(world.shard(node)?.stats().panics)).sum()
}

#[test]
fn panics_at_any_step_cost_one_volume_some_time_and_the_others_nothing() {
    for one_in in [37, 211] {
        tell(|world| {
            Tripwire::set_in_thread(Some(Tripwire { volume: LEAD, replica: None, one_in }));
            world.run_for(ms(2000))?;
            world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(100), abort_after: None });
            world.place(LEAD, [0, SPARE, 2]);
            world.run_for(ms(4000))?;
            Tripwire::set_in_thread(None);
            assert!(Tripwire::trips() > 3);
            assert_eq!(panics(world), Tripwire::trips(), "one panic has led to another");
            assert_eq!(changes(world)[1..], [0, 0]);
            wait(world, ms(20_000), "its replicas return", is_current)
        });
    }
}

#[test]
fn panics_lose_nothing_while_a_replica_recovers_from_a_power_cut() {
    tell(|world| {
        world.inflict(Fault::PowerOff(1), ms(300));
        Tripwire::set_in_thread(Some(Tripwire { volume: LEAD, replica: None, one_in: 61 }));
        world.run_for(ms(4000))?;
        Tripwire::set_in_thread(None);
        assert!(Tripwire::trips() > 3);
        wait(world, ms(20_000), "its replicas return", is_current)
    });
}

#[test]
fn a_volume_goes_on_without_a_replica_that_panics_whenever_it_starts() {
    for replica in [1, 2].map(ReplicaId) {
        tell(|world| {
            let replica = Some(replica);
            Tripwire::set_in_thread(Some(Tripwire { volume: LEAD, replica, one_in: 1 }));
            world.run_for(ms(10_000))?;
            Tripwire::set_in_thread(None);
            assert!((5..20).contains(&panics(world)));
            assert_eq!(degraded(world), 1);
            drain(world, ms(500))?;
            assert_stall(world, ms(500));
            wait(world, ms(15_000), "the replica returns", is_current)
        });
    }
}

#[test]
#[should_panic(expected = "a planted panic")]
fn a_panic_in_the_store_ends_the_node() {
    tell(|world| {
        let replica = Some(Tripwire::STORE);
        Tripwire::set_in_thread(Some(Tripwire { volume: LEAD, replica, one_in: 1 }));
        world.run_for(ms(1000))?;
        Tripwire::set_in_thread(None);
        Ok(())
    });
}
