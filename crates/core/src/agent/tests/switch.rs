use super::*;

#[test]
fn the_switch_takes_two_commits_with_the_lead_volume_first() {
    let mut story = Story::destination(3);
    let writes = [1, 2, 3].map(|volume| story.write(volume, 0, 4 * KIB, 7));
    assert_eq!(story.sent(), ["n1: v1 claim", "n1: v1 write#0 0+1"]);

    story.serve();
    let second = ["n1: v2 claim", "n1: v2 write#0 0+1", "n1: v3 claim", "n1: v3 write#0 0+1"];
    assert_eq!(story.sent(), second);

    story.serve_one(0);
    story.serve_one(0);
    assert!(story.done.is_empty(), "the source can still write to the third disk");
    story.serve();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
}

#[test]
fn a_write_to_any_disk_claims_them_all() {
    let mut story = Story::destination(3);
    let trim = story.submit(3, Io::Zero { offset: 0, length: MIB, keeps_space: false });
    assert_eq!(story.sent(), ["n1: v1 claim"]);
    story.serve();
    assert_eq!(story.sent(), ["n1: v2 claim", "n1: v3 claim", "n1: v3 zero#0 0+256"]);
    story.serve();
    assert!(story.is_acknowledged(trim));
}

#[test]
fn reads_and_flushes_claim_nothing() {
    let mut story = Story::destination(2);
    let flush = story.submit(1, Io::Flush);
    assert!(story.is_acknowledged(flush));
    assert_eq!(story.sectors(1, 1), [0]);
    assert_eq!(story.volumes[&VolumeId(1)].state.ownership.owner, None);
}

#[test]
fn an_abort_that_wins_the_lead_volume_fences_every_disk() {
    let mut story = Story::destination(2);
    let writes = [1, 2].map(|volume| story.write(volume, 0, 4 * KIB, 7));
    story.commit(1, &Record::Withdraw(GRANT.generation));
    story.serve_all();

    let later = story.write(2, 0, 4 * KIB, 7);
    for write in [writes[0], writes[1], later] {
        assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
    }
    assert_eq!(story.volumes[&VolumeId(2)].state.ownership.owner, None);
    let flush = story.submit(2, Io::Flush);
    assert!(story.is_acknowledged(flush));
}

#[test]
fn a_partial_write_reads_its_block_only_once_the_source_is_fenced() {
    let mut story = Story::destination(1);
    story.write(1, 512, 512, 7);
    assert_eq!(story.sent(), ["n1: v1 claim"]);

    let from_source = Bytes::from_static(&[5; BLOCK_BYTES]);
    story.volumes.get_mut(&VolumeId(1)).unwrap().blocks.insert(0, from_source);
    story.serve_all();
    assert_eq!(story.sectors(1, 3), [5, 7, 5]);
}

#[test]
fn a_restart_in_mid_switch_makes_every_claim_before_it_acknowledges() {
    let mut story = Story::destination(2);
    story.write(1, 0, 4 * KIB, 7);
    story.serve();
    story.lose_all();

    story.restart();
    story.serve_all();
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve();
    assert_eq!((story.result(write), story.sent()), (None, vec!["n1: v2 claim".into()]));
    story.serve();
    assert!(story.is_acknowledged(write));
}

#[test]
fn an_export_is_saved_as_claimed_once_the_last_claim_is_committed_and_no_sooner() {
    let mut story = Story::destination(3);
    let is_claimed = |story: &Story| story.agent.exported(GRANT.generation).unwrap().claimed;
    story.write(1, 0, 4 * KIB, 7);
    while !story.wire.is_empty() {
        assert!(!is_claimed(&story), "with {:?} unanswered", story.sent());
        story.serve_one(0);
    }
    assert!(is_claimed(&story));
}

#[test]
fn a_write_that_landed_in_a_switch_that_never_completes_is_neither_acknowledged_nor_refused() {
    let mut story = Story::destination(2);
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve();
    story.take_over(2);
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Unconfirmed)));
}

#[test]
fn a_destination_that_is_moved_on_in_mid_switch_acknowledges_what_landed_and_refuses_the_rest() {
    let mut story = Story::destination(2);
    let [landed, fenced] = [1, 2].map(|volume| story.write(volume, 0, 4 * KIB, 7));
    story.serve();
    story.commit(2, &Record::Claim(GRANT));
    story.take_over(1);
    story.take_over(2);
    story.serve_all();
    assert!(story.is_acknowledged(landed));
    assert_eq!(story.result(fenced), Some(Err(IoError::Fenced)));
}

#[test]
fn a_controller_that_finishes_the_switch_releases_the_acknowledgements() {
    let mut story = Story::destination(2);
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve();

    story.commit(2, &Record::Claim(GRANT));
    story.export.claimed = true;
    story.export_again();
    assert!(story.is_acknowledged(write));
}

/// The volume goes to another VM, which migrates so often that our grant is forgotten.
fn pass_on(story: &mut Story, volume: u64) {
    for generation in 10..12 + baton_proto::limits::FORMER_MAX as u64 {
        let grant = Grant { generation: Generation(generation), host: HostId(9) };
        story.commit(volume, &Record::Offer(grant));
        story.commit(volume, &Record::Claim(grant));
    }
}

#[test]
fn a_disk_that_left_the_vm_long_ago_fences_no_other() {
    for (left, stayed) in [(1, 2), (2, 1)] {
        let mut story = Story::destination(2);
        story.commit_on_all(&Record::Claim(GRANT));
        pass_on(&mut story, left);
        let write = story.write(stayed, 0, 4 * KIB, 7);
        story.serve_all();
        assert!(story.is_acknowledged(write));
        let late = story.write(left, 512, 512, 7);
        story.serve_all();
        assert_eq!(story.result(late), Some(Err(IoError::Fenced)));
    }
}

#[test]
fn a_lead_that_left_the_vm_long_ago_does_not_undo_an_abort() {
    let mut story = Story::destination(2);
    story.commit_on_all(&Record::Withdraw(GRANT.generation));
    pass_on(&mut story, 1);
    let write = story.write(2, 0, 4 * KIB, 7);
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
    assert!(!story.agent.exported(GRANT.generation).unwrap().claimed);
}

#[test]
fn a_controllers_word_that_the_switch_is_complete_lifts_another_disks_refusal() {
    let mut story = Story::destination(2);
    story.write(1, 0, 4 * KIB, 7);
    story.serve();
    story.answer_one(0, Answer::Refused(Refusal::Fenced));
    story.export.claimed = true;
    story.export.volumes.pop();
    story.export_again();
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve_all();
    assert!(story.is_acknowledged(write));
}
