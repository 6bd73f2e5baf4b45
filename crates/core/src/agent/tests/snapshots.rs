//! Markers, and the read-only disks of an exported snapshot.

use baton_proto::admin::ExportedSnapshot;

use super::*;

const SNAPSHOT: SnapshotId = SnapshotId(7);

impl Story {
    fn mark(&mut self) -> Result<u64, CommandError> {
        self.last_id += 1;
        let marked = self.agent.mark(self.now, self.last_id, SNAPSHOT, &[key(1), key(2)]);
        self.turn();
        marked.map(|()| self.last_id)
    }

    fn cuts(&self) -> Vec<Option<u64>> {
        let cut = |volume: &Volume| volume.state.snapshots.get(SNAPSHOT).map(|it| it.cut);
        self.volumes.values().map(cut).collect()
    }

    fn is_whole(&self) -> bool {
        Snapshot::if_whole(SNAPSHOT, self.volumes.values().map(|it| &it.state.snapshots)).is_some()
    }
}

#[test]
fn markers_go_between_the_writes_of_each_disk_and_hold_none_up() {
    let mut story = Story::owner(2);
    story.write(1, 0, 4 * KIB, 1);
    let order = story.mark().unwrap();
    story.write(2, 0, 4 * KIB, 2);
    let expected =
        ["n1: v1 write#0 0+1", "n1: v1 marker#1", "n1: v2 marker#0", "n1: v2 write#1 0+1"];
    assert_eq!(story.sent(), expected);

    story.serve_one(0);
    story.serve_one(0);
    assert_eq!(story.marked, []);
    story.serve_all();
    assert!(story.marked == [order] && story.is_whole());
}

#[test]
fn a_marker_is_resent_in_its_place_after_a_failover() {
    let mut story = Story::owner(2);
    story.mark().unwrap();
    story.write(1, 0, 4 * KIB, 1);
    story.lose_all();
    story.elect(2);
    story.announce(1);
    assert_eq!(story.payloads(), ["n2: v1 marker#0", "n2: v1 write#1 0+1"]);
    story.announce(2);
    story.serve_all();
    assert!(story.is_whole());
}

#[test]
fn a_handoff_between_the_markers_ends_the_order_with_the_snapshot_not_whole() {
    let mut story = Story::owner(2);
    let order = story.mark().unwrap();
    story.serve_one(0);
    story.take_over(2);
    story.serve_all();
    assert_eq!((&story.marked[..], story.cuts()[1]), (&[order][..], None));
}

#[test]
fn an_order_repeated_after_a_restart_does_not_pass_for_the_same_instant() {
    let mut story = Story::owner(2);
    story.mark().unwrap();
    story.serve_one(0);
    story.lose_all();
    story.restart();
    assert!(story.mark().is_err(), "its sessions are not open yet");
    story.serve_all();
    story.mark().unwrap();
    story.serve_all();
    assert!(story.cuts().iter().all(Option::is_some) && !story.is_whole());
}

#[test]
fn a_marker_behind_a_write_that_is_refused_ends_and_leaves_the_disk_writable() {
    let mut story = Story::owner(2);
    let refused = story.write(1, 0, 4 * KIB, 1);
    let order = story.mark().unwrap();
    story.answer_one(0, Answer::Refused(Refusal::NoSpace));
    for _ in 0..4 {
        story.serve();
        story.wait_ms(50);
    }
    assert_eq!(story.result(refused), Some(Err(IoError::NoSpace)));
    assert_eq!((&story.marked[..], story.cuts()[0]), (&[order][..], None));
    let later = story.write(1, 0, 4 * KIB, 2);
    story.serve_all();
    assert!(story.is_acknowledged(later));
}

#[test]
fn an_order_ends_when_its_attachment_is_closed() {
    let mut story = Story::owner(2);
    let order = story.mark().unwrap();
    story.agent.unexport(GRANT.generation);
    story.turn();
    assert_eq!(story.marked, [order]);
}

#[test]
fn an_exported_snapshot_opens_no_session_and_sends_no_write() {
    let mut story = Story::offered(1);
    story.lose_all();
    story.export.snapshot = Some(ExportedSnapshot { since: Some("earlier".into()) });
    story.restart();
    assert_eq!(story.agent.standing(GRANT.generation), Some(Standing::Open));
    let write = story.write(1, 0, 4 * KIB, 1);
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));

    let status = story.submit(1, Io::Changes { offset: 0, length: MIB });
    assert_eq!(story.sent(), ["n1: v1 status 0+256", "n1: v1 changes 0+256"]);
    let runs = |firsts: [u32; 2]| firsts.map(|first| Blocks { first, count: 1 }).into();
    story.answer_one(1, Answer::Allocated(runs([2, 4])));
    story.answer_one(0, Answer::Allocated(runs([0, 2])));
    let [zeroth, second, fourth] = [0, 8, 16].map(|kib| kib * KIB..(kib + 4) * KIB);
    let (allocated, changed) = (vec![zeroth, second.clone()], vec![second, fourth]);
    assert_eq!(story.result(status), Some(Ok(Completion::Changes { allocated, changed })));
}
