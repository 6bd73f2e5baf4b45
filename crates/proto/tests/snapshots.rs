//! The rules for snapshots, pins and reverts, with records that are repeated or come late.

use baton_proto::limits::SNAPSHOTS_MAX;
use baton_proto::*;

const FIRST: SnapshotId = SnapshotId(1);
const SECOND: SnapshotId = SnapshotId(2);
const HOST: HostId = HostId(7);

struct Volume(State);

impl Volume {
    fn with_two_snapshots() -> Self {
        let founder = |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
        let mut volume = Self(State::new(256, [1, 2, 3].map(founder)));
        assert_eq!([FIRST, SECOND].map(|id| volume.take(id)), [Outcome::Applied; 2]);
        volume
    }

    fn apply(&mut self, record: Record) -> Outcome {
        let stamp = Stamp { epoch: Epoch(1), index: self.0.applied.index + 1 };
        self.0.apply(&Entry { stamp, record })
    }

    fn take(&mut self, id: SnapshotId) -> Outcome {
        self.apply(Record::Snapshot(Take { id, cut: 0 }))
    }

    fn export(&mut self, generation: u64, since: Option<SnapshotId>) -> Outcome {
        let (generation, reader) = (Generation(generation), Reader::Host(HOST));
        self.apply(Record::Pin(Pin { generation, snapshot: SECOND, since, reader }))
    }

    fn revert(&mut self, generation: u64) -> Outcome {
        self.apply(Record::Revert {
            snapshot: FIRST,
            generation: Generation(generation),
            footprint_bytes: Default::default(),
        })
    }

    fn reads(&self, generation: u64, host: HostId) -> Option<SnapshotId> {
        match self.0.access(Grant { generation: Generation(generation), host })? {
            Access::Snapshot { snapshot, .. } => Some(snapshot.id),
            Access::Volume => panic!("a pin gives no access to the volume"),
        }
    }

    fn kept(&self) -> Vec<SnapshotId> {
        self.0.snapshots.kept().iter().map(|snapshot| snapshot.id).collect()
    }
}

#[test]
fn only_the_host_of_a_pin_reads_its_snapshot_and_only_until_the_pin_ends() {
    let mut volume = Volume::with_two_snapshots();
    assert_eq!(volume.reads(3, HOST), None);
    assert_eq!(volume.export(3, None), Outcome::Applied);
    assert_eq!([volume.reads(3, HOST), volume.reads(3, HostId(8))], [Some(SECOND), None]);
    volume.apply(Record::Unpin(Generation(3)));
    assert_eq!(volume.export(3, None), Outcome::Fenced);
    assert_eq!(volume.reads(3, HOST), None);
}

#[test]
fn a_pin_keeps_both_of_its_deleted_snapshots_and_they_take_no_new_pin() {
    let mut volume = Volume::with_two_snapshots();
    volume.export(3, Some(FIRST));
    for id in [FIRST, SECOND] {
        volume.apply(Record::DeleteSnapshot(id));
    }
    assert_eq!(volume.kept(), [FIRST, SECOND]);
    assert_eq!(volume.export(4, None), Outcome::NoSnapshot);
    volume.apply(Record::Unpin(Generation(3)));
    assert_eq!(volume.kept(), []);
}

#[test]
fn a_snapshot_that_was_deleted_is_never_taken_however_many_have_ended_since() {
    let mut volume = Volume::with_two_snapshots();
    volume.apply(Record::DeleteSnapshot(SnapshotId(4)));
    assert_eq!(volume.take(SnapshotId(3)), Outcome::Applied);
    for id in 5..500 {
        volume.apply(Record::DeleteSnapshot(SnapshotId(id)));
        assert_eq!(volume.take(SnapshotId(4)), Outcome::Fenced);
    }
    assert_eq!(volume.take(FIRST), Outcome::Repeated);
}

#[test]
fn at_the_limit_a_deletion_makes_room_for_one_more() {
    let mut volume = Volume::with_two_snapshots();
    (3..=SNAPSHOTS_MAX as u64).for_each(|id| _ = volume.take(SnapshotId(id)));
    assert_eq!(volume.take(SnapshotId(1000)), Outcome::TooMany);
    volume.apply(Record::DeleteSnapshot(FIRST));
    assert_eq!(volume.take(SnapshotId(1000)), Outcome::Applied);
}

#[test]
fn a_late_revert_does_not_undo_a_later_owners_writes() {
    let mut volume = Volume::with_two_snapshots();
    let grant = Grant { generation: Generation(4), host: HOST };
    volume.apply(Record::Offer(grant));
    volume.apply(Record::Claim(grant));
    assert_eq!(volume.revert(5), Outcome::Fenced);
    volume.apply(Record::Release(grant.generation));
    assert_eq!([volume.revert(3), volume.revert(6)], [Outcome::Fenced, Outcome::Applied]);
    let version = volume.0.applied.index;
    assert_eq!(volume.revert(7), Outcome::Busy);
    volume.apply(Record::Filled { version });
    assert_eq!(volume.revert(6), Outcome::Repeated);
    assert_eq!(volume.0.snapshots.origin(), None);
}

#[test]
fn a_host_that_forges_a_marker_does_not_use_up_the_clusters_numbers() {
    let mut volume = Volume::with_two_snapshots();
    let (grant, session) = (Grant { generation: Generation(3), host: HOST }, SessionId(1));
    volume.apply(Record::Offer(grant));
    volume.apply(Record::Open { grant, previous: None, session, serial: Default::default() });
    volume.apply(Record::Claim(grant));
    let (writer, id) = (Writer { grant, session, sequence: 0 }, SnapshotId(u64::MAX));
    volume.apply(Record::Marker { writer, take: Take { id, cut: 0 } });
    assert_eq!(volume.kept(), [FIRST, SECOND, id]);
    assert!(volume.0.snapshots.highest_number() <= 3);
}

#[test]
fn snapshots_are_not_compared_across_a_salvage() {
    let mut volume = Volume::with_two_snapshots();
    let is_compared = |volume: &Volume| {
        let access = volume.0.access(Grant { generation: Generation(3), host: HOST });
        matches!(access.unwrap(), Access::Snapshot { since: Some(_), .. })
    };
    volume.export(3, Some(FIRST));
    let first = volume.0.snapshots.get(FIRST).unwrap().index;
    for (salvaged_at, expected) in [(first - 1, true), (first + 1, false)] {
        volume.0.salvaged_at = salvaged_at;
        assert_eq!(is_compared(&volume), expected, "salvaged at {salvaged_at}");
    }
}

/// H595.
#[test]
fn rewinds_are_remembered_until_every_member_has_applied_them() {
    let mut volume = Volume::with_two_snapshots();
    let away = volume.0.clone();
    for nth in 10..1000 {
        let (snapshot, generation) = (SnapshotId(nth), Generation(nth));
        assert_eq!(volume.take(snapshot), Outcome::Applied);
        assert_eq!(volume.apply(Record::Rewind { snapshot, generation }), Outcome::Applied);
        volume.apply(Record::DeleteSnapshot(snapshot));
    }
    volume.apply(Record::ForgetEpochs { before: away.applied.index });
    assert!(!away.has_diverged_from(&volume.0));

    let before = volume.0.applied.index;
    assert!(volume.0.has_epochs_to_forget(before));
    volume.apply(Record::ForgetEpochs { before });
    assert_eq!(volume.0.undone().missed_by(0).len(), 256);
    assert!(away.has_diverged_from(&volume.0));
}
