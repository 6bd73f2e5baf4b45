//! The copy that is to go is member 3, on node 3. Each other member is on the node of its own number.

use std::ops::Range;

use baton_proto::{CopyDetail, Epoch, Placement, RackId, ReplicaId, Since, SnapshotId};

use super::*;

const VOLUME: VolumeId = VolumeId(1);

fn stamp(epoch: u64, index: Index) -> Stamp {
    Stamp { epoch: Epoch(epoch), index }
}

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId(node), index: 0 }
}

/// A whole voter that has rebooted.
fn copy(epoch: u64, index: Index) -> VolumeCopy {
    let last = stamp(epoch, index);
    let (was_voter, is_member, is_in_doubt) = (true, true, true);
    let detail = Since(Some(
        CopyDetail {
            epoch_ends: vec![last],
            missing_blocks: Some(vec![]),
            ..CopyDetail::default()
        }
        .into(),
    ));
    voting(
        VolumeCopy { was_voter, is_member, is_in_doubt, last, detail, ..VolumeCopy::default() },
        &[1, 2, 3],
    )
}

fn with(mut copy: VolumeCopy, change: impl FnOnce(&mut CopyDetail)) -> VolumeCopy {
    change(copy.detail.0.as_mut().expect("it is of version 19"));
    copy
}

fn voting(copy: VolumeCopy, ids: &[u64]) -> VolumeCopy {
    let copy = VolumeCopy { voters: ids.iter().copied().map(ReplicaId).collect(), ..copy };
    with(copy, |it| it.voters = ids.iter().map(|&id| (ReplicaId(id), NodeId(id))).collect())
}

fn sure(copy: VolumeCopy) -> VolumeCopy {
    VolumeCopy { is_in_doubt: false, ..copy }
}

fn lacking(copy: VolumeCopy, extent: u32, gap: Range<Index>) -> VolumeCopy {
    let copy =
        VolumeCopy { has_gaps: true, incomplete_extents: 1, gaps_end: Some(gap.end), ..copy };
    with(copy, |it| {
        it.missing_blocks = Some(vec![Want { extent, gaps: vec![gap], ..Want::default() }])
    })
}

fn damaged(copy: VolumeCopy, extent: u32, block: u8) -> VolumeCopy {
    let copy = VolumeCopy { incomplete_extents: 1, gaps_end: None, ..copy };
    with(copy, |it| {
        it.missing_blocks = Some(vec![Want { extent, damaged: vec![block], ..Want::default() }])
    })
}

fn found(copies: &[VolumeCopy]) -> Vec<Found> {
    (1..)
        .zip(copies)
        .map(|(id, it)| (shard(id), VolumeCopy { id: ReplicaId(id), ..it.clone() }))
        .collect()
}

fn listed(at_stake: Stamp) -> AtStake {
    AtStake::new(
        NodeId(3),
        VOLUME,
        None,
        Some(&[HeldReplica { volume: VOLUME, salvages: 0, at_stake }]),
    )
}

fn unknown() -> AtStake {
    AtStake::new(NodeId(3), VOLUME, None, None)
}

fn judge(copy: AtStake, copies: &[VolumeCopy]) -> Result<(), Wait> {
    may_release(copy, &Others { lineage: vec![found(copies)], served: None })
}

#[test]
fn only_a_replica_that_is_whole_and_no_less_current_stands_in_for_another() {
    let own = AtStake::new(NodeId(3), VOLUME, Some(&[copy(2, 10)]), None);
    let by = |other| judge(own, &[other]);
    assert_eq!([by(copy(2, 10)), by(copy(3, 9))], [Ok(()); 2]);
    assert_eq!([by(copy(2, 9)), by(copy(1, 11))], [Err(Wait::Writes); 2]);
    assert_eq!(by(VolumeCopy { is_remnant: true, ..copy(2, 10) }), Err(Wait::Writes));
    for incomplete in [
        damaged(copy(2, 10), 0, 0),
        VolumeCopy { unfilled_extents: 1, ..copy(2, 10) },
        VolumeCopy { ahead_extents: 1, ..copy(2, 10) },
        VolumeCopy { is_verifying: true, ..copy(2, 10) },
    ] {
        assert_eq!(by(incomplete), Err(Wait::Blocks));
    }
}

#[test]
fn a_log_that_cannot_be_read_is_kept_while_another_voter_is_away_or_in_doubt() {
    assert_eq!(judge(unknown(), &[sure(copy(1, 9)), sure(copy(1, 10))]), Ok(()));
    assert_eq!(judge(unknown(), &[sure(copy(1, 9)), copy(1, 10)]), Err(Wait::Unknown));
    assert_eq!(judge(unknown(), &[sure(copy(1, 10))]), Err(Wait::Unknown));
    assert_eq!(judge(listed(stamp(1, 5)), &[copy(1, 10)]), Err(Wait::Unknown));
    assert_eq!(judge(listed(stamp(1, 11)), &[copy(1, 9), copy(1, 10)]), Err(Wait::Writes));
}

#[test]
fn one_of_two_voters_speaks_for_the_other_unless_a_third_may_have_been_promoted() {
    let (survivor, demoted) = (sure(voting(copy(1, 10), &[1, 3])), copy(1, 2));
    let survivor = VolumeCopy { applied: 9, ..survivor };
    let both = Others { lineage: vec![found(&[survivor.clone(), demoted.clone()])], served: None };
    assert_eq!(is_replaceable(unknown(), &both), Ok(()));
    assert_eq!(may_release(unknown(), &both), Err(Wait::Vote), "H130");
    assert_eq!(judge(unknown(), std::slice::from_ref(&survivor)), Err(Wait::Unknown));
    let promoted = with(demoted, |it| it.voters_as_of = 10);
    assert_eq!(judge(unknown(), &[survivor, promoted]), Err(Wait::Unknown));
}

/// L161.
#[test]
fn a_node_that_lacks_its_voter_is_not_given_up_beside_a_survivor_in_doubt() {
    let (survivor, demoted) =
        (VolumeCopy { applied: 9, ..voting(copy(1, 10), &[1, 3]) }, copy(1, 2));
    let judge = |own: &[VolumeCopy], survivor| {
        let others =
            Others { lineage: vec![found(&[survivor, sure(demoted.clone())])], served: None };
        let own = AtStake::new(NodeId(3), VOLUME, Some(own), None);
        (is_replaceable(own, &others), others.has_sure_voter())
    };
    let own = |id, is_member| vec![VolumeCopy { id: ReplicaId(id), is_member, ..copy(1, 5) }];
    assert_eq!(judge(&own(3, true), survivor.clone()).0, Ok(()));
    for own in [vec![], own(3, false), own(4, true)] {
        assert_eq!(judge(&own, survivor.clone()), (Err(Wait::Unknown), false));
        assert_eq!(judge(&own, sure(survivor.clone())), (Ok(()), true));
    }
}

#[test]
fn two_replicas_stand_in_together_only_if_one_has_all_that_the_other_lacks() {
    let is_met = |copies: [VolumeCopy; 2]| judge(listed(stamp(1, 10)), &copies).is_ok();
    let (long, short) = (lacking(copy(1, 10), 0, 5..8), VolumeCopy { applied: 7, ..copy(1, 9) });
    assert!(is_met([long.clone(), short.clone()]));
    assert!(is_met([long.clone(), VolumeCopy { applied: 6, ..copy(1, 7) }]));
    assert!(!is_met([long.clone(), VolumeCopy { applied: 6, ..copy(1, 6) }]));
    assert!(!is_met([long.clone(), damaged(short.clone(), 0, 0)]));
    assert!(!is_met([damaged(copy(1, 10), 0, 0), short.clone()]));
    assert!(!is_met([long.clone(), VolumeCopy { is_verifying: true, ..short.clone() }]));
    assert!(!is_met([lacking(copy(1, 9), 0, 5..8), short.clone()]));
    assert!(!is_met([sure(long), sure(short)]), "a repair that can run comes first");
}

#[test]
fn two_replicas_stand_in_together_if_one_has_logged_all_that_the_other_lacks() {
    let with_first_epoch_to = |end| {
        let long = with(lacking(copy(2, 10), 0, 5..8), |it| it.epoch_ends.insert(0, stamp(1, end)));
        judge(listed(stamp(2, 10)), &[long, VolumeCopy { applied: 6, ..copy(1, 7) }])
    };
    assert_eq!((with_first_epoch_to(9), with_first_epoch_to(6)), (Ok(()), Err(Wait::Blocks)));
}

#[test]
fn two_incomplete_replicas_stand_in_together_if_they_lack_different_things() {
    let is_met = |a, b| judge(listed(stamp(1, 10)), &[a, b]).is_ok();
    let gap = |extent, gap| lacking(copy(1, 10), extent, gap);
    let rot = |extent, block| damaged(copy(1, 10), extent, block);
    assert!(is_met(gap(0, 2..5), gap(0, 5..8)) && is_met(gap(0, 2..8), gap(1, 2..8)));
    assert!(is_met(rot(0, 1), rot(0, 2)) && is_met(rot(0, 1), gap(1, 2..8)));
    assert!(!is_met(gap(0, 2..6), gap(0, 5..8)) && !is_met(rot(0, 1), rot(0, 1)));
    assert!(!is_met(rot(0, 1), gap(0, 2..8)));
    assert!(!is_met(rot(0, 1), with(rot(1, 1), |it| it.missing_blocks = None)));
}

#[test]
fn two_replicas_stand_in_together_though_one_has_hundreds_of_damaged_extents() {
    baton_known_bug::known_bug!("H280" fails with "Blocks");
    let rot = |extents: Range<u32>| {
        let wants = extents.map(|extent| Want { extent, damaged: vec![0], ..Want::default() });
        let wants = Vec::from_iter(wants);
        let copy = VolumeCopy { incomplete_extents: wants.len() as u64, ..copy(1, 10) };
        with(copy, |it| it.missing_blocks = (wants.len() <= CopyDetail::LIST_MAX).then_some(wants))
    };
    assert_eq!(judge(listed(stamp(1, 10)), &[rot(0..1), rot(1..300)]), Ok(()));
}

#[test]
fn an_unfilled_clone_stands_in_only_while_its_origin_is_whole_without_the_node() {
    let placement = Placement::new(0, [1, 2, 3].map(shard), [RackId(0); 3]);
    let source = Some((VolumeId(7), placement));
    let origin = Origin { source, snapshot: SnapshotId(1), index: 20, version: 1 };
    let clone =
        with(VolumeCopy { unfilled_extents: 9, ..copy(1, 2) }, |it| it.origin = Some(origin));
    let beside = |sources: &[VolumeCopy]| {
        let mut others = Others::default();
        assert_eq!(
            others.add(found(&[clone.clone(), clone.clone()])).map(|it| it.0),
            Some(VolumeId(7))
        );
        assert_eq!(others.add(found(sources)), None);
        may_release(listed(stamp(1, 2)), &others)
    };
    assert_eq!(beside(&[copy(1, 20), copy(1, 19)]), Ok(()));
    assert_eq!(beside(&[copy(1, 19), copy(1, 19)]), Err(Wait::Blocks));
    assert_eq!(beside(&[damaged(copy(1, 20), 0, 0), copy(1, 19)]), Err(Wait::Blocks));
    assert_eq!(beside(&[]), Err(Wait::Blocks));
}

/// L74. The source's other shards are asked too, and their remnants may be older.
#[test]
fn no_other_remnant_stands_in_for_the_one_that_a_clone_fills_from() {
    let source = Some((VolumeId(7), Placement::of_remnant(shard(4))));
    let origin = Origin { source, snapshot: SnapshotId(1), index: 20, version: 1 };
    let clone =
        with(VolumeCopy { unfilled_extents: 9, ..copy(1, 2) }, |it| it.origin = Some(origin));
    let beside = |node, index| {
        let remnant = (shard(node), VolumeCopy { is_remnant: true, ..copy(1, index) });
        let lineage = vec![found(&[clone.clone(), clone.clone()]), vec![remnant]];
        may_release(listed(stamp(1, 2)), &Others { lineage, served: None })
    };
    assert_eq!([beside(4, 20), beside(5, 12)], [Ok(()), Err(Wait::Blocks)]);
}

/// L912. Member 1 is gone, and member 4 is a learner.
#[test]
fn a_learner_keeps_a_quorum_only_as_the_heir_of_one_of_two_voters() {
    use baton_proto::MemberRole::{Demoted, Learner, Voter};
    use baton_proto::{DiskId, MemberRole};

    let state = State::new(1, [2, 3, 4].map(|it| (shard(it), RackId(it), DiskId(it))));
    let members = |first: MemberRole| {
        let member = |(id, role)| {
            let (shard, rack, disk) = (shard(id), RackId(id), DiskId(id));
            Member { id: ReplicaId(id), shard, rack, disk, role }
        };
        Vec::from([(1, first), (2, Voter), (3, Voter), (4, Learner)].map(member))
    };
    let running = |id| (shard(id), VolumeCopy { id: ReplicaId(id), ..sure(copy(1, 10)) });
    let others = Others { lineage: vec![vec![running(2), running(4)]], served: None };
    let keep_a_quorum = |applied, logged, away: u64| {
        let mut state = state.clone();
        state.members = members(logged);
        let log = LoggedCopy {
            volume: VOLUME,
            id: ReplicaId(2),
            is_member: true,
            is_remnant: false,
            state,
            applied_members: members(applied),
            unapplied_fact: None,
        };
        others.keep_a_quorum(&log, |it| it.id.0 == away)
    };
    assert!(!others.have_all_voters_but(NodeId(3)));
    assert!(!keep_a_quorum(Voter, Voter, 0) && keep_a_quorum(Voter, Voter, 1));
    assert!(keep_a_quorum(Demoted, Demoted, 0));
    assert!(!keep_a_quorum(Voter, Demoted, 0), "the demotion may not be committed");
}
