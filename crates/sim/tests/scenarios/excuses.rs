//! The judges excuse what a proof requires, and no more. Each story here lies just beside an excuse.

use std::cell::RefCell;
use std::rc::Rc;

use baton_proto::Message;
use baton_proto::peer::{Body, Envelope, PeerMessage};
use baton_proto::planted::Bug;
use baton_sim::{Fault, Verb, shard_of};

use super::*;

fn tell_of_one(story: impl Fn(&mut World) -> Verdict) {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, story);
}

fn envelope(message: &Message) -> Option<&Envelope> {
    if let Message::Peer(PeerMessage::Replica(it)) = message { Some(it) } else { None }
}

/// Nodes 0 and 1 reboot, and then wait as if node 2 were away, though it is well.
fn doubt_needlessly(world: &mut World) {
    world.filter_messages(|from, _, message| {
        from != 2 || !envelope(message).is_some_and(|it| matches!(it.body, Body::Recalled(_)))
    });
    [0, 1].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(1)));
}

#[test]
#[should_panic(expected = "Progress: a request is unanswered")]
fn a_doubt_that_waits_though_no_voter_is_away_is_caught() {
    tell_of_one(|world| {
        doubt_needlessly(world);
        world.demand_progress_without(SPARE, None)
    });
}

#[test]
#[should_panic(expected = "Progress: a request is unanswered")]
fn a_doubt_that_should_have_ended_before_a_voter_went_away_is_caught() {
    tell_of_one(|world| {
        doubt_needlessly(world);
        world.run_for(ms(3500))?;
        world.filter_messages(|_, _, _| true);
        world.demand_progress_without(2, None)
    });
}

#[test]
fn a_doubt_beside_a_voter_that_has_just_gone_is_excused() {
    tell_of_one(|world| {
        world.inflict(Fault::PowerOff(1), ms(1));
        world.demand_progress_without(2, None)
    });
}

#[test]
#[should_panic(expected = "no spare has v1's deletion")]
fn a_deletion_that_no_spare_is_told_of_is_caught() {
    Bug::plant_in_thread(Some(Bug::DeletionNotWitnessed));
    tell(|world| {
        rest(world)?;
        world.delete(0);
        world.run_for(ms(1000))
    });
}

#[test]
#[should_panic(expected = "logged v1's deletion")]
fn a_deletion_that_lacks_its_log_is_caught_though_two_members_are_lost() {
    Bug::plant_in_thread(Some(Bug::DeletionNotLogged));
    tell(|world| {
        world.wipe(2, FOREVER);
        world.flip_bits(1, 1);
        world.delete(0);
        world.run_for(ms(3000))
    });
}

/// The member was once away for long enough. Now only its link to the target is cut.
#[test]
#[should_panic(expected = "SpareDomain")]
fn a_demotion_for_an_absence_that_is_over_is_caught() {
    tell_of_one(|world| {
        rest(world)?;
        world.inflict(Fault::PowerOff(2), ms(19_000));
        world.run_for(ms(22_000))?;
        let question = Rc::new(RefCell::new(None));
        let overheard = question.clone();
        world.filter_messages(move |_, _, message| {
            if let Some(&Envelope { volume, from, to, epoch, body: Body::Misses(id) }) =
                envelope(message)
            {
                overheard.replace(Some(Envelope {
                    volume,
                    from: to,
                    to: from,
                    epoch,
                    body: Body::MissesToo(id),
                }));
            }
            true
        });
        world.partition(&[TARGET], &[2], FOREVER);
        wait(world, ms(40_000), "the target asks", |_| question.borrow().is_some())?;
        world.forge_envelope(1, TARGET, question.take().expect("it has asked"))?;
        wait(world, ms(1000), "it is demoted", |it| !it.has_voter_on(LEAD, 2))
    });
}

#[test]
#[should_panic(expected = "NoAmnesia")]
fn an_old_disk_that_its_peers_let_pass_is_caught_though_the_catalog_is_lost() {
    Bug::plant_in_thread(Some(Bug::WitnessesAreIgnored));
    lose_the_catalog_beside_an_old_disk();
}

#[test]
fn an_old_disk_is_found_out_by_its_peers_though_the_catalog_is_lost() {
    lose_the_catalog_beside_an_old_disk();
}

fn lose_the_catalog_beside_an_old_disk() {
    tell(|world| {
        let backup = world.back_up(1).expect("it has reported");
        world.run_for(ms(2500))?;
        world.partition(&[1], &world.everyone(), ms(1000));
        world.restore(&backup, ms(1));
        world.run_for(ms(500))?;
        assert!(world.try_rebuild(&[])?.is_some(), "the rebuild is refused");
        world.lose_catalog(ms(100))
    });
}

/// The target has the entry that the others lack in memory, but hands it on only if it is elected.
#[test]
fn a_reboot_ends_though_the_longest_log_is_on_a_node_that_cannot_flush() {
    baton_known_bug::known_bug!("T126" fails with "still unanswered after 30s");
    tell_of_one(|world| {
        rest(world)?;
        world.inflict(Fault::PowerOff(1), ms(2000));
        world.inflict(Fault::Kill(2), ms(2000));
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(20))?;
        world.inflict(Fault::Kill(TARGET), ms(100));
        world.run_for(ms(2230))?;
        world.kill_drive(TARGET, 0);
        drain(world, ms(30_000))?;
        world.wipe_drive(TARGET, 0, ms(100));
        Ok(())
    });
}

/// Node 2 last heard from node 1 just before that was emptied.
#[test]
fn a_new_target_keeps_a_voter_whose_new_disk_it_has_yet_to_hear_from() {
    tell_of_one(|world| {
        let voter = |it: &World| {
            let mut members = it.state(LEAD)?.members.iter();
            members.find(|it| it.shard == shard_of(1) && it.is_voter()).map(|it| it.id)
        };
        let old = voter(world);
        world.partition(&[1], &[2], ms(1000));
        world.wipe(1, ms(1));
        assert!(world.run_until(ms(1000), |it| voter(it) > old)?, "it is not rebuilt");
        let new = voter(world);
        world.ask(LEAD, Op::Transfer { to: Some(shard_of(2)) });
        world.run_for(ms(200))?;
        assert_eq!(voter(world), new, "a sound voter is removed");
        Ok(())
    });
}
