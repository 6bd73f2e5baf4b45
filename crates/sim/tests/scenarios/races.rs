//! Races too narrow for the swarm to meet often. The checkers judge most of them by themselves.

use baton_core::store::prelude::*;
use baton_proto::{MemberRole, Record, State};
use baton_sim::{Ailments, Fault, Kind, Verb, shard_of};

use super::*;

#[test]
fn a_confirmation_that_was_asked_for_before_a_read_came_does_not_count_for_it() {
    tell(|world| {
        rest(world)?;
        // By its own clock, the target hears from its followers in good time.
        world.inflict(Fault::Drift(TARGET, 10), ms(3000));
        for follower in [1, 2] {
            world.inflict(Fault::Lag { from: follower, to: TARGET, by: ms(2500) }, ms(3000));
        }
        world.forge(SOURCE, TARGET, question(1, owner(world), Stamp::default()))?;
        assert!(world.run_until_sent(ms(100), Kind::Confirm)?.is_some());
        for follower in [1, 2] {
            world.inflict(Fault::Lag { from: TARGET, to: follower, by: ms(2500) }, ms(3000));
        }
        world.run_for(ms(1500))?;
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, ms(500))?;
        world.forge(SOURCE, TARGET, question(2, owner(world), Stamp::default()))?;
        world.run_for(ms(3000))
    });
}

#[test]
fn a_restarted_agents_first_read_comes_after_the_writes_that_its_last_run_left_in_the_log() {
    tell(|world| {
        rest(world)?;
        for node in world.node_pids() {
            let slow = Ailments { delay: ms(20), ..Ailments::default() };
            world.inflict(Fault::Disk(node, slow), ms(500));
        }
        // A block that has never been written is read without the disk.
        let sectors = 8 * 400..8 * 401;
        world.request(Verb::Read, LEAD, sectors.clone());
        drain(world, ms(100))?;
        world.request(Verb::Write, LEAD, sectors.clone());
        assert!(world.run_until_sent(ms(100), Kind::Append)?.is_some());
        world.inflict(Fault::Kill(SOURCE), us(10));
        world.run_for(us(20))?;
        for _ in 0..2 {
            world.request(Verb::Read, LEAD, sectors.clone());
            drain(world, ms(1000))?;
        }
        Ok(())
    });
}

#[test]
fn a_power_cut_while_a_follower_takes_in_two_changes_of_members_leaves_it_at_most_one_behind() {
    tell(|world| {
        rest(world)?;
        for third in [SPARE, 1].repeat(4) {
            // A member is added and promoted while node 2 hears nothing. It then gets both changes
            // at once, and so many entries after them that its journal can be torn in between.
            let has_third = move |state: &State| {
                state
                    .members
                    .iter()
                    .any(|member| member.is_voter() && member.shard == shard_of(third))
            };
            world.cut(&[TARGET], &[2], ms(100));
            world.place(LEAD, [TARGET, 2, third]);
            assert!(world.run_until(ms(100), |world| world.state(LEAD).is_some_and(has_third))?);
            (0..250).for_each(|_| world.request(Verb::Trim, LEAD, 0..8));
            drain(world, ms(100))?;
            world.inflict(Fault::Reset { at: 2, peer: TARGET }, ms(0));
            let has_heard =
                |w: &World| w.shard(2).and_then(|s| s.store().state(LEAD)).is_some_and(has_third);
            assert!(world.run_until(ms(2000), has_heard)?);
            world.inflict(Fault::PowerOff(2), ms(10));
            world.run_for(ms(2000))?;
        }
        Ok(())
    });
}

#[test]
fn a_leftover_is_kept_while_a_power_cut_could_make_its_vote_needed_again() {
    let slow = Ailments { delay: ms(500), ..Ailments::default() };
    tell(|world| {
        rest(world)?;
        let placed = [TARGET, 1, SPARE];
        let has_left = |state: &State| state.members.iter().all(|it| it.shard != shard_of(2));
        world.place(LEAD, placed);
        assert!(world.run_until(ms(5000), |world| world.state(LEAD).is_some_and(has_left))?);
        // The removal is committed, but no disk gets to record that.
        placed.into_iter().for_each(|node| world.inflict(Fault::Disk(node, slow), ms(200)));
        world.remove_leftover(LEAD, 2);
        world.run_for(ms(150))?;
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        [1, SPARE].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(100)));
        world.request(Verb::Write, LEAD, 0..8);
        wait_in_doubt(world)?;
        world.trust_disks();
        drain(world, ms(10_000))
    });
}

/// Whether the node has logged, and has yet to apply, a change that leaves the member on `of` with
/// this role. `None` is its removal.
fn has_logged_role(world: &World, node: Pid, of: Pid, role: Option<MemberRole>) -> bool {
    let store = world.shard(node).expect("it runs").store();
    let gives_it = |record: &Record| match record {
        Record::Members(all) => {
            all.iter().find(|m| m.shard == shard_of(of)).map(|m| m.role) == role
        }
        _ => false,
    };
    store.state(LEAD).is_some() && store.unapplied(LEAD).iter().any(|it| gives_it(&it.record))
}

/// Moves node 2's replica, and lets that replica alone get the change of members that gives it
/// this role, or with `None` removes it. So it has the longest log when the target is lost.
fn leave_the_leaver_alone_with(world: &mut World, role: Option<MemberRole>) -> Verdict {
    rest(world)?;
    world.place(LEAD, [TARGET, 1, SPARE]);
    assert!(world.run_until(ms(5000), |world| has_logged_role(world, TARGET, 2, role))?);
    world.cut(&[TARGET], &[1, SPARE], FOREVER);
    world.run_for(ms(10))?;
    assert_eq!([2, 1, SPARE].map(|it| has_logged_role(world, it, 2, role)), [true, false, false]);
    world.inflict(Fault::PowerOff(TARGET), FOREVER);
    Ok(())
}

#[test]
fn a_target_that_commits_its_own_demotion_stays_until_the_rest_know() {
    let (leaver, rest_of_them, role) = (2, [1, SPARE], Some(MemberRole::Demoted));
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        leave_the_leaver_alone_with(world, role)?;
        let have_it =
            |w: &World| rest_of_them.iter().all(|&it| has_logged_role(w, it, leaver, role));
        assert!(world.run_until(ms(5000), have_it)?);
        world.cut(&[leaver], &rest_of_them, ms(2000));
        world.run_for(ms(2000))?;
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, ms(10_000))
    });
}

#[test]
fn a_demoted_member_with_the_longest_log_tells_the_voters_that_they_do_not_need_it() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        leave_the_leaver_alone_with(world, None)?;
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, ms(10_000))
    });
}

#[test]
fn a_segment_that_is_free_only_in_memory_keeps_its_data_through_a_power_cut() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        let everything = 0..8 * VOLUME_BLOCKS;
        world.request(Verb::Write, LEAD, everything.clone());
        // Too short to go straight home, so these fill a segment of the log.
        (0..9).for_each(|unit| world.request(Verb::Write, LEAD, 128 * unit..128 * unit + 120));
        rest(world)?;
        let emptied =
            |w: &World| w.shard(2).expect("it runs").store().inner.stats().written_back_segments;
        let (before, failing) =
            (emptied(world), Ailments { failing_percent: 100, ..Ailments::default() });
        world.inflict(Fault::Disk(2, failing), ms(4000));
        world.request(Verb::Trim, LEAD, everything);
        world.run_for(ms(3900))?;
        assert!(emptied(world) > before);
        // It is back without the trim, and has the time to scrub.
        world.inflict(Fault::PowerOff(2), ms(200));
        world.partition(&[2], &world.everyone(), ms(4000));
        world.run_for(ms(4000))
    });
}

/// A shard that loses its peers tells its targets a few at a time, so the last of them can take a
/// write in between. If the peers are found again by its turn, it answers what it then decided.
#[test]
fn a_write_that_meets_a_target_out_of_touch_is_not_refused_for_want_of_space() {
    let vms = vec![vec![[0, 1, 2]; 80]];
    tell_in(&Shape { vms, ..shape() }, |world| {
        rest(world)?;
        for (from, to) in [(1, TARGET), (2, TARGET), (1, 2), (2, 1)] {
            world.inflict(Fault::Lag { from, to, by: ms(500) }, ms(500));
        }
        world.request(Verb::Read, LEAD, 0..8);
        while world.run_until_sent(ms(500), Kind::TurnedAway)?.expect("it loses them").0 != TARGET {
        }
        world.inflict(Fault::Pause(TARGET), ms(250));
        world.request(Verb::Write, VolumeId(80), 0..8);
        drain(world, STALL_MAX)
    });
}
