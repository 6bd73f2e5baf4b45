use baton_proto::admin::{CatalogMark, LoggedCopy};
use baton_proto::{Entry, Epoch, GrantLabel, Label, MigrationLabel, Pin, RackId};
use baton_proto::{Reader, Record, SnapshotId, SnapshotLabel, Stamp, Take};

use super::continuity::{GATHERING_TIME, Poll, bears};
use super::*;

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId::named(&format!("n{node}")), index: 0 }
}

/// A volume on n1 to n3 that has applied these records.
fn log(name: &str, records: impl IntoIterator<Item = Record>) -> State {
    let mut state = State::new(1, [1, 2, 3].map(|it| (shard(it), RackId(it), DiskId(it))));
    state.labels.volume.name = name.into();
    for (index, record) in (1..).zip([Record::Noop].into_iter().chain(records)) {
        state.apply(&Entry { stamp: Stamp { epoch: Epoch(1), index }, record });
    }
    state
}

fn nodes(numbers: &[u64]) -> BTreeSet<NodeId> {
    numbers.iter().map(|&it| shard(it).node).collect()
}

/// The roster has these nodes, each with the disk of its number. None has answered.
fn expecting(members: &[u64], with_lost_disks: &[u64]) -> Survey {
    let expected = members.iter().map(|&it| (shard(it), DiskId(it))).collect();
    Survey::new(Attendance::new(expected, nodes(with_lost_disks)))
}

/// The node says all that it holds. Each volume has its place, from 1, as its id.
fn answer(survey: &mut Survey, node: u64, disk: u64, states: &[State]) {
    let copy = |(id, state): (u64, &State)| LoggedCopy {
        volume: VolumeId(id),
        id: ReplicaId(node),
        is_member: true,
        is_remnant: false,
        state: state.clone(),
        applied_members: state.members.clone(),
        unapplied_fact: None,
    };
    let copies = (1..).zip(states).map(copy).collect();
    survey.hear(shard(node), Done::Inventory { disk: DiskId(disk), copies });
    survey.hear(shard(node), Done::Marks(Vec::new()));
}

/// Only these nodes are left, and each has these copies. No volume has a target.
fn leaderless(members: &[u64], states: &[State]) -> Survey {
    let mut survey = expecting(members, &[]);
    members.iter().for_each(|&node| answer(&mut survey, node, node, states));
    survey
}

fn survey(states: &[State]) -> Survey {
    let mut survey = leaderless(&[1, 2, 3], states);
    (1..).zip(states).for_each(|(id, it)| survey.add_description(VolumeId(id), it.clone()));
    survey
}

fn conclude(survey: Survey) -> Contents {
    survey.conclude(0)
}

fn name_and_standing(survey: &Survey) -> (String, Standing) {
    let Volume { name, standing, .. } = survey.conclude(0).volumes.remove(&VolumeId(1)).unwrap();
    (name, standing)
}

fn grant(generation: u64, host: &str, position: u8, source: Option<u64>) -> GrantLabel {
    let migration = source.map(|it| MigrationLabel {
        is_held: Default::default(),
        id: "m".into(),
        from: "h1".into(),
        source: Generation(it),
    });
    let generation = Generation(generation);
    GrantLabel {
        generation,
        host: host.into(),
        attachment: "vm".into(),
        position,
        slot: position,
        serial: Default::default(),
        discard_granularity: Default::default(),
        front_end: Default::default(),
        migration,
    }
}

fn own(label: GrantLabel) -> Vec<Record> {
    vec![Record::LabelledOffer(label.clone().into()), Record::Claim(label.grant())]
}

fn take(id: u64, name: Option<&str>) -> Vec<Record> {
    let (created_ms, id) = (id, SnapshotId(id));
    let label = name.map(|it| SnapshotLabel {
        id,
        name: it.into(),
        created_ms,
        position: 0,
        count: 1,
        is_after_salvage: Default::default(),
    });
    let label = label.map(|label| Record::Label(Label::Snapshot(label).into()));
    [Record::Snapshot(Take { id, cut: 0 })].into_iter().chain(label).collect()
}

fn pin(generation: u64, snapshot: u64, reader: Reader) -> Record {
    let (generation, snapshot) = (Generation(generation), SnapshotId(snapshot));
    Record::Pin(Pin { generation, snapshot, since: None, reader })
}

#[test]
fn a_migration_is_recovered_with_its_lead_and_its_source_wherever_each_disk_was_cut_short() {
    // The lead has the higher id, and the other disk joined later.
    let disk = |name, position, source, is_aborted, steps| {
        let mut migration = own(grant(9, "h2", position, Some(source)));
        migration.push(Record::Release(Generation(source)));
        if is_aborted {
            migration.splice(1.., [Record::Withdraw(Generation(9))]);
        }
        let attach = own(grant(source, "h1", position, None));
        log(name, attach.into_iter().chain(migration.into_iter().take(steps)))
    };
    let switches = (0..=3).flat_map(|lead| (0..=3).map(move |other| (false, lead, other)));
    // No claim comes before both offers, nor before the lead's, nor a release before both claims.
    let switches = switches.filter(|&(_, lead, other): &(_, usize, usize)| {
        lead.abs_diff(other) <= 1 && (other != 2 || lead >= 2)
    });
    for (is_aborted, lead, other) in switches.chain([(true, 2, 0), (true, 2, 1), (true, 2, 2)]) {
        let states = [disk("b", 1, 5, is_aborted, other), disk("a", 0, 4, is_aborted, lead)];
        let [found] = &conclude(survey(&states)).attachments[..] else { panic!("not just one") };
        let disks: Vec<_> = found.disks.iter().map(|it| (it.volume.0, it.generation.0)).collect();
        let expected = match (is_aborted, lead, other) {
            (false, 3, 3) => ("h2", vec![(2, 9), (1, 9)], Some(true)),
            (false, 0, 0) | (true, _, 0 | 2) => ("h1", vec![(2, 4), (1, 5)], None),
            _ => ("h1", vec![(2, 4), (1, 5)], Some(false)),
        };
        let is_finished = found.migration.as_ref().map(|it| it.is_finished);
        assert_eq!((&*found.host, disks, is_finished), expected, "{is_aborted} {lead} {other}");
    }
}

/// H146.
#[test]
fn a_disk_that_a_migration_has_left_behind_does_not_become_its_lead() {
    let moved = [own(grant(4, "h1", 1, None)), own(grant(9, "h2", 0, Some(4)))].concat();
    let states = [log("a", own(grant(4, "h1", 0, None))), log("b", moved)];
    let [left, vm] = &conclude(survey(&states)).attachments[..] else { panic!("not two") };
    assert!(left.name.starts_with(&crate::aside::prefix(&vm.name)) && !left.disks[0].is_claimed);
    assert_eq!(Vec::from_iter(vm.disks.iter().map(|it| it.volume.0)), [2]);
}

/// W257.
#[test]
fn a_disk_that_a_finished_migration_has_left_behind_goes_on_leaving() {
    let moved = [own(grant(4, "h1", 1, None)), own(grant(9, "h2", 0, Some(4)))].concat();
    let finished = moved.into_iter().chain([Record::Release(Generation(4))]);
    let states = [log("a", own(grant(4, "h1", 0, None))), log("b", finished)];
    let [left, vm] = &conclude(survey(&states)).attachments[..] else { panic!("not two") };
    assert!(left.name.starts_with(&crate::aside::prefix(&vm.name)) && !left.disks[0].is_claimed);
}

/// L190.
#[test]
fn a_held_migration_is_recovered_whole_though_its_source_is_fenced() {
    let disk = |name, position, ends: &[Record]| {
        let (label, disks) = (grant(9, "h2", position, Some(4)), [1, 2].map(VolumeId));
        let handoff = crate::handoff::Handoff { to: label.grant(), is_held: true };
        let offer =
            handoff.offer(&disks.map(|it| (it, Generation(4))), position.into(), Some(label));
        let connections = ["h1", "h2"].map(|it| baton_proto::Connection {
            name: it.into(),
            host: it.into(),
            is_closed: false,
            id: Default::default(),
        });
        let label = baton_proto::ConnectionsLabel { version: 1, connections: connections.into() };
        let begun = [offer, Record::Label(Label::Connections(label).into())];
        log(name, [&own(grant(4, "h1", position, None))[..], &begun, ends].concat())
    };
    let ends = [Record::Release(Generation(4)), Record::Withdraw(Generation(9))];
    for (lead, other) in [(1, 1), (1, 0), (0, 1)] {
        let states = [disk("a", 0, &ends[..lead]), disk("b", 1, &ends[..other])];
        let [found] = &conclude(survey(&states)).attachments[..] else { panic!("not just one") };
        assert!(found.host == "h1" && found.migration.as_ref().is_some_and(|it| !it.is_finished));
        assert!(found.disks.iter().map(|it| (it.volume.0, it.generation.0)).eq([(1, 4), (2, 4)]));
        for disk in &found.disks {
            assert!(disk.connections.iter().map(|it| it.is_closed).eq([true, false]));
        }
    }
    let aborted = [disk("a", 0, &ends), disk("b", 1, &ends[..1])];
    assert_eq!(conclude(survey(&aborted)).attachments, []);
}

#[test]
fn a_migration_goes_on_without_a_lead_that_no_node_has() {
    let offer = Record::LabelledOffer(grant(9, "h2", 1, Some(4)).into());
    let contents =
        conclude(survey(&[log("b", own(grant(4, "h1", 1, None)).into_iter().chain([offer]))]));
    let migration = contents.attachments[0].migration.as_ref().unwrap();
    assert_eq!((&*migration.from, &*migration.to, migration.is_finished), ("h1", "h2", false));
}

#[test]
fn an_attach_that_has_not_claimed_every_disk_is_undone_on_all() {
    let offered = own(grant(4, "h1", 1, None)).into_iter().take(1);
    let contents = conclude(survey(&[log("a", own(grant(4, "h1", 0, None))), log("b", offered)]));
    assert!(contents.attachments[0].disks.iter().map(|it| it.is_claimed).eq([false, false]));
}

#[test]
fn a_clone_keeps_its_pin_until_it_is_full() {
    let source =
        log("a", [take(1, Some("s")), vec![pin(3, 1, Reader::Clone(VolumeId(2)))]].concat());
    let filling = log("b", []).cloned_from(VolumeId(1), SnapshotId(1), 2, source.placement.clone());
    let pins = |clone| {
        let Snapshots { clones, unpinned, .. } =
            conclude(survey(&[source.clone(), clone])).snapshots;
        (clones.len(), unpinned.len())
    };
    assert_eq!((pins(filling), pins(log("b", []))), ((1, 0), (0, 1)));
}

#[test]
fn a_move_is_recovered_for_as_long_as_a_member_is_outside_the_placement() {
    let mut placement = log("a", []).placement;
    (placement.version, placement.shards[0]) = (1, shard(4));
    let contents = conclude(survey(&[log("a", [Record::Place(placement)]), log("b", [])]));
    let moves = contents.volumes.values().map(|it| it.moving().map(|it| (it.from, it.to)));
    assert!(moves.eq([Some((vec![shard(1)], vec![shard(4)])), None]));
}

#[test]
fn a_catalog_bears_the_marks_of_its_own_past_alone() {
    let mark = CatalogMark { era: 5, run: 1, commits: 10 };
    assert!(bears(mark, 5, 10, true) && !bears(mark, 5, 9, false) && !bears(mark, 4, 10, false));
    assert!(bears(mark, 6, 0, false) && !bears(mark, 6, 10, true));
}

#[test]
fn a_catalog_that_has_had_volumes_is_never_used_before_a_node_has_answered() {
    let confirms = |nodes, answers| {
        let poll = Poll { nodes, answers, marks: answers, ..Poll::default() };
        (poll.confirms(Default::default()), poll.confirms(GATHERING_TIME))
    };
    assert_eq!([confirms(0, 0), confirms(3, 2)], [(true, true); 2]);
    assert_eq!([confirms(2, 0), confirms(3, 1)], [(false, true); 2]);
    assert_eq!(confirms(3, 0), (false, false));
}

/// W280. Nodes are bits, and every set of them is tried as a call's witnesses and as those that answer.
#[test]
fn a_controller_that_may_be_restored_hears_a_witness_of_every_call() {
    for layout in [&[0, 1, 2][..], &[0, 0, 1, 1, 2, 2], &[0, 1, 2, 3, 4], &[0, 0, 0, 0, 0, 1, 2]] {
        let (nodes, all) = (layout.len(), (1_u32 << layout.len()) - 1);
        let racks = |set: u32| {
            BTreeSet::from_iter((0..nodes).filter(|it| set >> it & 1 == 1).map(|it| layout[it]))
                .len()
        };
        for heard in 0..=all {
            let (answers, unheard_domains) = (heard.count_ones() as usize, racks(all & !heard));
            let poll =
                Poll { nodes, answers, marks: answers, unheard_domains, may_be_restored: true };
            let is_safe = (0..=all).filter(|it| racks(*it) >= 2).all(|it| it & heard != 0);
            let is_wanted = is_safe && 2 * answers > nodes;
            assert_eq!(poll.confirms(GATHERING_TIME), is_wanted, "{layout:?}, {heard:b}");
        }
    }
}

#[test]
fn a_rebuild_needs_every_node_and_excuses_one_unreadable_node_only_if_all_other_disks_are_there() {
    let obstacle = |answers: &[(u64, u64)], waiting: &[u64], lost: &[u64]| {
        let mut survey = expecting(&[1, 2, 3], lost);
        answers.iter().for_each(|&(node, disk)| answer(&mut survey, node, disk, &[]));
        survey.attendance().obstacle(&nodes(waiting))
    };
    let (two, unreadable) = ([(2, 2), (3, 3)], |it| Some(Obstacle::Unreadable(nodes(it))));
    assert_eq!(obstacle(&two, &[], &[]), Some(Obstacle::Absent(nodes(&[1]))));
    assert_eq!([obstacle(&two, &[1], &[]), obstacle(&two, &[1], &[1])], [None, None]);
    assert_eq!(obstacle(&[(1, 7), (2, 8), (3, 3)], &[], &[4]), None);
    assert_eq!(obstacle(&two, &[1], &[4]), unreadable(&[1]));
    assert_eq!(obstacle(&[(2, 9), (3, 3)], &[1], &[]), unreadable(&[1]));
    assert_eq!(obstacle(&[(3, 3)], &[1, 2], &[]), unreadable(&[1, 2]));
}

/// H969.
#[test]
fn a_rebuild_waits_for_a_silent_shard_only_if_its_node_still_has_it() {
    let shards = [shard(1), ShardId { index: 1, ..shard(1) }];
    let mut survey =
        Survey::new(Attendance::new(shards.map(|it| (it, DiskId(1))).into(), nodes(&[])));
    answer(&mut survey, 1, 1, &[]);
    for (count, obstacle) in [(2, Some(Obstacle::Absent(nodes(&[1])))), (1, None)] {
        survey.add_shard_count(shard(1).node, count);
        assert_eq!(survey.attendance().obstacle(&nodes(&[])), obstacle);
    }
}

#[test]
fn a_volume_with_no_target_is_as_the_longest_log_of_a_quorum_has_it() {
    let mut survey = expecting(&[1, 2], &[]);
    answer(&mut survey, 1, 1, &[log("a", own(grant(4, "h1", 0, None)))]);
    answer(&mut survey, 2, 2, &[log("a", [])]);
    survey.add_exports(HostId::named("h1"), Vec::new());
    assert_eq!(name_and_standing(&survey), ("a".into(), Standing::Logged { unapplied_fact: None }));
    assert_eq!(conclude(survey).attachments.len(), 1, "whatever its host has kept");
}

#[test]
fn a_copy_whose_other_members_are_gone_for_good_brings_back_no_name() {
    let state = log("db", own(grant(4, "h1", 0, None)).into_iter().chain(take(5, Some("daily"))));
    let states = [state];
    let expelled = leaderless(&[1], &states);

    let mut erased = expecting(&[1, 2, 3], &[]);
    answer(&mut erased, 1, 1, &states);
    [2, 3].into_iter().for_each(|node| answer(&mut erased, node, node, &[]));
    for (volume, shard) in erased.to_trace() {
        erased.add_erased(volume, shard, ReplicaId(3));
    }

    let refilled = |with_lost_disks| {
        let disks = [(1, 1), (2, 8), (3, 9)];
        let expected = disks.map(|(node, disk)| (shard(node), DiskId(disk))).into();
        let mut survey = Survey::new(Attendance::new(expected, nodes(with_lost_disks)));
        for (node, disk) in disks {
            answer(&mut survey, node, disk, if node == 1 { &states } else { &[] });
        }
        survey
    };
    assert_eq!(name_and_standing(&refilled(&[3])), ("db".into(), Standing::Stranded));
    for survey in [expelled, erased, refilled(&[])] {
        assert_eq!(name_and_standing(&survey), ("db.v1".into(), Standing::Ended));
        let Contents { attachments, snapshots, deleted, .. } = conclude(survey);
        assert!(attachments.is_empty() && deleted.is_empty());
        assert_eq!(snapshots.taken[0].name, "daily.s5");
    }
}

#[test]
fn a_creation_is_taken_up_again_only_if_a_quorum_of_its_founders_have_no_log() {
    let standing = |disk| {
        let mut survey = expecting(&[1, 2], &[]);
        let founders = [1, 2, 3].map(|it| (shard(it), RackId(it), DiskId(it)));
        answer(&mut survey, 1, 1, &[State::new(1, founders)]);
        answer(&mut survey, 2, disk, &[]);
        survey.add_erased(VolumeId(1), shard(2), ReplicaId(0));
        name_and_standing(&survey).1
    };
    assert_eq!((standing(2), standing(9)), (Standing::Unfounded, Standing::Stranded));
}

#[test]
fn one_tombstone_stands_for_an_erased_log_and_its_id_is_not_reused() {
    let mut survey = survey(&[log("a", [])]);
    [1, 7].into_iter().for_each(|id| survey.add_tombstone(VolumeId(id), 0));
    assert!(survey.to_describe().is_empty());
    let contents = conclude(survey);
    assert!(contents.volumes.is_empty());
    assert_eq!((contents.deleted.len(), contents.era), (2, 7 + ERA_BUMP));
}

#[test]
fn a_tombstone_of_version_18_counts_unless_its_volume_has_been_used_in_a_later_era() {
    let (id, era) = (VolumeId(1), ERA_BUMP + 5);
    let used = |generation| log("a", own(grant(generation, "h1", 0, None)));
    let labelled = log("a", [Record::Label(Label::Used { snapshot: None, era }.into())]);
    for tombstone in [Deletion::Volume(id), Deletion::Name(id)].map(Deletion::tombstone) {
        let is_live = |state: State, eras: &[u64]| {
            let mut survey = survey(&[state]);
            eras.iter().for_each(|&era| survey.add_tombstone(tombstone, era));
            let contents = conclude(survey);
            let is_live = contents.volumes.values().any(|it| !it.state.labels.is_deleted);
            assert_eq!(contents.has_stale_tombstones, is_live);
            is_live
        };
        assert!(is_live(used(era + 1), &[0]) && is_live(labelled.clone(), &[0]));
        assert!(!is_live(used(4), &[0]) && !is_live(used(era + 1), &[era, 0]));
    }
}

#[test]
fn a_majority_from_before_a_salvage_of_version_18_confirms_nothing() {
    let (old, mut salvaged) = (log("a", own(grant(4, "h1", 0, None))), log("a", []));
    salvaged.last_member = ReplicaId(1 << 32);
    let mut survey = leaderless(&[2, 3], std::slice::from_ref(&old));
    answer(&mut survey, 1, 1, &[salvaged]);
    assert_eq!(survey.to_describe(), [(VolumeId(1), vec![shard(1)])]);
    survey.add_description(VolumeId(1), old);
    assert!(conclude(survey).attachments.is_empty());
}

#[test]
fn a_volume_that_a_salvage_has_replaced_gets_neither_its_name_nor_its_place_back() {
    let old = log("db", own(grant(4, "h1", 0, None)));
    let mut new = log("db", own(grant(5, "h1", 0, None)));
    new.labels.volume.lineage.0.replaces = vec![VolumeId(1)];
    let contents = conclude(survey(&[old.clone(), new.clone()]));
    assert!(contents.volumes.values().map(|it| &it.name).eq(["db.v1", "db"]));
    assert!(contents.attachments[0].disks.iter().map(|it| it.volume).eq([VolumeId(2)]));

    new.labels.is_deleted = true;
    assert_eq!(name_and_standing(&survey(&[old, new])).0, "db.v1");
}

#[test]
fn of_two_with_one_name_the_earlier_is_renamed_and_kept() {
    let (earlier, later) = (take(10, Some("daily")), take(20, Some("daily")));
    let contents =
        conclude(survey(&[log("disk", earlier), log("disk", later), log("disk.v1", [])]));
    assert!(contents.volumes.values().map(|it| &it.name).eq(["disk.v1_", "disk", "disk.v1"]));
    assert!(contents.snapshots.taken.iter().map(|it| &it.name).eq(["daily.s10", "daily"]));
    assert_eq!(contents.notes.len(), 2);
}

#[test]
fn no_snapshot_or_export_is_ended_on_the_word_of_a_copy_that_may_be_behind() {
    let pins = [pin(4, 1, Reader::Host(HostId(1)))];
    let states =
        [log("a", [take(1, Some("s")), take(2, None), take(u64::MAX, None), pins.into()].concat())];
    let whole = conclude(survey(&states));
    assert_eq!((whole.snapshots.untaken.len(), whole.snapshots.unpinned.len()), (1, 1));
    assert_eq!(whole.era, 4 + ERA_BUMP, "a host may have made up the id of an unlabelled one");

    let Snapshots { untaken, unpinned, .. } = conclude(leaderless(&[1], &states)).snapshots;
    assert!(untaken.is_empty() && unpinned.is_empty());
}

#[test]
fn a_volume_that_no_node_has_is_reported_and_never_taken_for_deleted() {
    let mut survey = survey(&[]);
    survey.add_remembered(VolumeId(1), "a".into());
    let export = HeldExport {
        holds_writes: Default::default(),
        attachment: String::new(),
        generation: Generation(1),
        socket: "s".into(),
        volumes: vec![VolumeId(2)],
    };
    survey.add_exports(HostId(1), vec![export]);
    let Contents { volumes, deleted, notes, .. } = conclude(survey);
    assert_eq!([volumes.len(), deleted.len(), notes.len()], [0, 0, 2]);
}
