use super::*;

#[test]
fn an_idle_volume_costs_no_timer_and_no_message() {
    let mut story = Story::owner(2);
    story.alive.clear();
    story.wait_ms(100);
    story.link(1, Link::Down);
    assert_eq!((story.agent.poll_timeout(), story.sent().len()), (None, 0));
}

#[test]
fn writes_are_held_without_a_target_and_resent_the_moment_that_there_is_one() {
    let mut story = Story::owner(1);
    let writes = [1, 2].map(|byte| story.write(1, 0, 4 * KIB, byte));
    story.lose_all();
    story.elect(0);
    story.link(1, Link::Refused);
    for _ in 0..6000 {
        assert_eq!(story.payloads(), NOTHING);
        story.serve();
        story.wait_ms(10);
    }
    assert!((2 * 300..2 * 600).contains(&story.agent.stats().locates), "each 100 to 200 ms");
    assert!(story.done.is_empty());

    story.elect(3);
    story.announce(1);
    assert_eq!(story.payloads(), ["n3: v1 write#0 0+1", "n3: v1 write#1 0+1"]);
    story.serve();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
}

#[test]
fn an_idle_volume_finds_a_target_that_moved_without_waiting() {
    for old_target_is_gone in [false, true] {
        let mut story = Story::owner(1);
        if old_target_is_gone {
            story.link(1, Link::Refused);
        }
        story.elect(2);
        story.wait_ms(60_000);
        let write = story.write(1, 0, 4 * KIB, 1);
        story.serve_all();
        assert!(story.is_acknowledged(write));
    }
}

#[test]
fn a_quiet_target_that_has_been_replaced_is_left_before_it_counts_as_silent() {
    let mut story = Story::owner(1);
    story.alive = vec![2, 3];
    story.elect(2);
    let write = story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(150);
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn an_older_epochs_word_is_ignored() {
    let mut story = Story::owner(1);
    story.elect(2);
    story.announce(1);
    (story.epoch, story.target) = (Epoch(1), shard(1));
    story.announce(1);
    story.write(1, 0, 4 * KIB, 1);
    assert_eq!(story.sent(), ["n2: v1 write#0 0+1"]);
}

#[test]
fn a_silent_target_is_reached_through_another_replica_until_it_is_heard_again() {
    let mut story = Story::owner(1);
    story.alive = vec![2, 3];
    let write = story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(14);
    story.serve();
    assert_eq!(story.sent(), NOTHING);
    story.wait_ms(1);
    assert_eq!(story.sent(), ["n2 (relay): v1 locate", "n3 (relay): v1 locate"]);
    story.serve();
    assert_eq!(story.sent(), NOTHING, "the target's own answer may be just behind");
    story.wait_ms(5);
    assert_eq!(story.payloads(), ["n2 (relay): v1 write#0 0+1"]);
    story.serve();
    assert!(story.is_acknowledged(write));

    story.receive(shard(1), Message::Pong);
    story.write(1, 0, 4 * KIB, 2);
    assert_eq!(story.payloads(), ["n1: v1 write#1 0+1"]);
}

/// T220.
#[test]
fn a_busy_target_is_not_gone_around_on_a_word_that_is_older_than_its_last() {
    let mut story = Story::owner(1);
    story.alive = vec![2, 3];
    story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(15);
    let (follower, locate) = story.lose_all().pop().unwrap();
    assert_eq!(locate.op, Op::Locate);
    story.wait_ms(1);
    story.receive(shard(1), Message::Pong);

    // The target is in another long turn when a slow follower passes its answer on.
    story.wait_ms(100);
    story.deliver(follower, &locate);
    story.wait_ms(100);
    assert_eq!(story.payloads(), NOTHING);
}

#[test]
fn a_target_that_no_path_reaches_is_sent_nothing_twice() {
    let mut story = Story::owner(1);
    story.alive = vec![2, 3];
    let write = story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(5000);
    assert_eq!(story.payloads(), ["n1: v1 write#0 0+1"]);
    assert!(story.agent.stats().locates <= 2 * 50, "each 100 to 200 ms");

    story.alive.push(1);
    story.serve_all();
    assert!(story.is_acknowledged(write));
    assert_eq!(story.agent.stats().resends, 0);
}

#[test]
fn a_path_whose_answers_have_been_slow_is_given_longer() {
    let mut story = Story::owner(1);
    for _ in 0..10 {
        story.write(1, 0, 4 * KIB, 1);
        story.wait_ms(300);
        story.serve_all();
    }
    story.alive = vec![2, 3];
    story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(400);
    assert_eq!(story.sent(), ["n1: v1 write#10 0+1"]);
}

#[test]
fn a_relay_that_answers_pings_but_falls_behind_the_other_follower_is_left() {
    let mut story = Story::owner(1);
    story.link(1, Link::Refused);
    let write = story.write(1, 0, 4 * KIB, 1);
    story.serve();
    assert_eq!(story.payloads(), ["n2 (relay): v1 write#0 0+1"]);
    for _ in 0..45 {
        story.wire.retain(|(to, _)| *to != shard(2));
        story.serve_all();
        story.wait_ms(10);
    }
    assert!(story.is_acknowledged(write));
}

#[test]
fn relays_that_both_answer_are_not_swapped_and_are_asked_no_more_for_being_busy() {
    let mut story = Story::owner(1);
    story.link(1, Link::Refused);
    for _ in 0..1000 {
        story.write(1, 0, 4 * KIB, 1);
        story.wait_ms(2);
        // Whichever was asked last answers first.
        story.wire.make_contiguous().reverse();
        story.serve_all();
    }
    assert_eq!((story.done.len(), story.agent.stats().resends), (1000, 0));
    assert!(story.agent.stats().locates <= 2 * 22, "each 100 to 200 ms");
}

#[test]
fn a_connection_that_comes_right_back_is_not_gone_around() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.lose_all();
    story.link(1, Link::Down);
    story.serve_all();
    story.link(1, Link::Up);
    assert_eq!(story.payloads(), ["n1: v1 write#0 0+1"]);
    assert_eq!(story.agent.stats().relayed, 0);
}

#[test]
fn an_agent_that_was_stalled_itself_blames_no_path() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.now = story.now + Duration::from_secs(10);
    story.turn();
    assert_eq!(story.sent(), ["n1: v1 write#0 0+1"]);
}

#[test]
fn a_slow_target_is_sent_nothing_twice() {
    let mut story = Story::owner(1);
    for _ in 0..20 {
        story.write(1, 0, 4 * KIB, 1);
        story.wait_ms(1500);
        while let Some(locate) = story.wire.iter().position(|(_, sent)| sent.op == Op::Locate) {
            story.serve_one(locate);
        }
        story.serve_all();
    }
    assert_eq!(story.agent.stats().resends, 0);
}

#[test]
fn a_write_is_sent_again_only_once_its_target_says_that_it_lacks_it() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    story.lose_all();
    story.wait_ms(3500);
    assert_eq!(story.payloads(), ["n1: v1 inquire"; 3]);
    story.serve_all();
    assert!(story.is_acknowledged(write));
    assert_eq!(story.agent.stats().resends, 1);
}

#[test]
fn a_read_that_the_target_holds_does_not_hide_a_write_that_it_has_dropped() {
    let mut story = Story::owner(1);
    story.submit(1, Io::Read { offset: 0, length: 4 * KIB });
    let write = story.write(1, 4 * KIB, 4 * KIB, 1);
    let held = story.lose_all()[0].1.tag;
    story.wait_ms(1100);
    story.wire.retain(|(_, request)| request.tag != held);
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn many_requests_turned_away_together_are_resent_once() {
    let mut story = Story::owner(1);
    (0..100).for_each(|byte| _ = story.write(1, 0, 4 * KIB, byte));
    let sent = story.wire.len() as u64;
    assert!(sent > 32);
    story.elect(2);
    story.serve_all();
    assert_eq!((story.done.len(), story.agent.stats().resends), (100, sent));
}

#[test]
fn new_members_are_dialled_and_remembered_and_old_ones_forgotten() {
    let mut story = Story::owner(1);
    let (volume, members) = (VolumeId(1), vec![shard(1), shard(2), shard(4)]);
    for shards in [[1, 2, 3, 4].map(shard).to_vec(), members.clone()] {
        let serving = Message::Serving { volume, epoch: story.epoch, shards };
        story.agent.handle_message(story.now, Party::Shard(shard(1)), serving);
    }
    story.agent.turn(story.now);

    let outputs: Vec<_> = std::iter::from_fn(|| story.agent.poll_output()).collect();
    assert_eq!(outputs, [Output::Forget(shard(3)), Output::Connect(shard(4))]);
    assert_eq!(story.agent.poll_event(), Some(Event::ExportChanged(GRANT.generation)));
    assert_eq!(story.agent.exported(GRANT.generation).unwrap().volumes[0].shards, members);
}

#[test]
fn each_target_is_recorded_with_when_its_requests_were_first_issued() {
    let mut story = Story::owner(1);
    let start = story.now;
    story.sectors(1, 1);
    story.wait_ms(5);
    story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(5);
    story.elect(2);
    story.serve_all();

    let ms = |time: Time| (time - start).as_millis();
    let row =
        |row: &TargetRow| (row.epoch, row.target, ms(row.first_answered), ms(row.last_issued));
    let rows: Vec<_> = story.agent.targets().map(row).collect();
    assert_eq!(rows, [(Epoch(1), shard(1), 0, 0), (Epoch(2), shard(2), 10, 5)]);
}

#[test]
fn a_shard_that_a_volume_is_moving_to_is_remembered_before_any_target_lists_it() {
    let mut story = Story::owner(1);
    let mut export = story.agent.exported(GRANT.generation).unwrap();
    export.volumes[0].shards = vec![shard(4), shard(5), shard(6)];
    story.agent.export(story.now, export).unwrap();

    let shards = vec![shard(1), shard(2), shard(3), shard(4)];
    let serving = Message::Serving { volume: VolumeId(1), epoch: story.epoch, shards };
    story.agent.handle_message(story.now, Party::Shard(shard(1)), serving);
    let known = &story.agent.exported(GRANT.generation).unwrap().volumes[0].shards;
    assert_eq!(*known, [1, 2, 3, 4, 5, 6].map(shard));
}

#[test]
fn no_history_that_version_18_has_ended_serves_an_agent() {
    let mut story = Story::owner(1);
    story.export = story.agent.exported(GRANT.generation).unwrap();
    story.export.volumes[0].salvages = 1;
    story.lose_all();
    story.restart();
    let sent = story.lose_all();
    let mut requests = sent.iter().filter(|(_, it)| it.op != Op::Locate).peekable();
    let first = baton_proto::Salvaged { volume: VolumeId(1), count: 1 }.least_epoch();
    assert!(requests.peek().is_some() && requests.all(|(_, it)| it.seen.epoch >= first));
    assert_eq!(story.agent.exported(GRANT.generation).unwrap().volumes[0].salvages, 1);
}
