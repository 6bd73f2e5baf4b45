use baton_proto::admin::{CatalogMark, Listing, NodeMode, Recollection, Site};
use baton_proto::{
    Ancestor, Entry, Epoch, GrantLabel, Identity, Label, MigrationLabel, Pin, RackId,
};
use baton_proto::{
    Reader, Record, ReplicaId, Role, Salvage, SnapshotId, SnapshotLabel, Stamp, Take,
};

use super::continuity::{GATHERING_TIME, Poll, bears};
use super::*;

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId::named(&format!("n{node}")), index: 0 }
}

fn listing(node: u64, mode: NodeMode) -> Listing {
    let site = Site { rack: format!("r{}", node % 3), shards: 1, mode };
    let address = ([127, 0, 0, 1], 1).into();
    Listing { node: shard(node).node, node_name: format!("n{node}"), address, site }
}

fn recollection(nodes: u64) -> Recollection {
    let nodes = (1..=nodes).map(|node| listing(node, NodeMode::Active)).collect();
    Recollection { nodes, ..Recollection::default() }
}

fn roster(nodes: u64, present: &[u64]) -> Roster {
    let said = present.iter().map(|&node| (shard(node).node, recollection(nodes)));
    Roster::new(said.collect(), Recollection::default())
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

fn held(id: u64, state: &State) -> HeldCopy {
    HeldCopy { volume: VolumeId(id), is_remnant: false, state: state.clone() }
}

/// Each has its place, from 1, as its id, and has been confirmed.
fn survey(states: &[State]) -> Survey {
    let mut survey = Survey::default();
    for (id, state) in (1..).zip(states) {
        survey.add_copy(shard(1), held(id, state));
        survey.confirm(VolumeId(id), state.clone());
    }
    survey
}

fn conclude(survey: Survey) -> Contents {
    survey.conclude(&roster(3, &[1, 2, 3]), 0)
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
        migration,
    }
}

fn own(label: GrantLabel) -> Vec<Record> {
    vec![Record::LabelledOffer(label.clone().into()), Record::Claim(label.grant())]
}

fn take(id: u64, name: Option<&str>) -> Vec<Record> {
    let (created_ms, id) = (id, SnapshotId(id));
    let label =
        name.map(|it| SnapshotLabel { id, name: it.into(), created_ms, position: 0, count: 1 });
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

#[test]
fn no_other_disk_stands_in_for_a_migrations_missing_lead() {
    let offer = Record::LabelledOffer(grant(9, "h2", 1, Some(4)).into());
    let contents =
        conclude(survey(&[log("b", own(grant(4, "h1", 1, None)).into_iter().chain([offer]))]));
    assert_eq!((&contents.attachments[0].migration, contents.notes.len()), (&None, 1));
}

#[test]
fn an_attach_that_has_not_claimed_every_disk_is_undone_on_all() {
    let offered = own(grant(4, "h1", 1, None)).into_iter().take(1);
    let contents = conclude(survey(&[log("a", own(grant(4, "h1", 0, None))), log("b", offered)]));
    assert!(contents.attachments[0].disks.iter().map(|it| it.is_claimed).eq([false, false]));
}

#[test]
fn one_tombstone_outweighs_a_majority_of_leftovers_and_its_id_is_not_reused() {
    let mut survey = survey(&[log("a", [])]);
    survey.add_deleted([VolumeId(1), VolumeId(7)]);
    assert!(survey.to_confirm().is_empty());
    let contents = conclude(survey);
    assert!(contents.volumes.is_empty() && contents.missing.is_empty());
    assert_eq!(contents.era, 7 + ERA_LEAP);
}

#[test]
fn a_tombstone_counts_unless_its_volume_has_been_used_in_a_later_era() {
    let (id, era) = (VolumeId(1), ERA_LEAP + 5);
    let used = |generation| log("a", own(grant(generation, "h1", 0, None)));
    for tombstone in [Deletion::Volume(id), Deletion::Name(id)].map(Deletion::tombstone) {
        let is_live = |state: State, eras: &[u64]| {
            let mut survey = survey(&[state]);
            eras.iter().for_each(|&era| survey.add_tombstones(vec![(tombstone, era)]));
            let is_undone = survey.weigh_tombstones();
            let is_live = conclude(survey).volumes.values().any(|it| !it.state.labels.is_deleted);
            assert_eq!(is_undone, is_live);
            is_live
        };
        assert!(is_live(used(era + 1), &[0]) && is_live(log("a", take(era + 1, Some("s"))), &[0]));
        assert!(!is_live(used(4), &[0]) && !is_live(used(era + 1), &[era, 0]));
    }
}

#[test]
fn an_old_catalogs_deletion_counts_unless_its_volume_has_been_used_in_a_later_era() {
    let (id, era) = (VolumeId(1), ERA_LEAP + 5);
    for deletion in [Deletion::Volume(id), Deletion::Name(id)] {
        let is_live = |catalogs_era| {
            let mut survey = survey(&[log("a", own(grant(era + 1, "h1", 0, None)))]);
            if deletion == Deletion::Name(id) {
                let mut held = log("a", []);
                held.labels.is_deleted = true;
                survey.add_remembered(id, held);
            }
            survey.add_recorded(deletion, catalogs_era);
            survey.weigh_tombstones();
            conclude(survey).volumes.values().any(|it| !it.state.labels.is_deleted)
        };
        assert!(is_live(0) && !is_live(era));
    }
}

#[test]
fn a_tombstone_is_not_made_final_while_its_volume_may_be_in_use_out_of_sight() {
    let deleted = |present: &[u64]| {
        let mut survey = Survey::default();
        survey.add_tombstones(vec![(VolumeId(1), 0)]);
        survey.add_recorded(Deletion::Volume(VolumeId(2)), 0);
        survey.weigh_tombstones();
        Vec::from_iter(survey.conclude(&roster(3, present), 0).deleted.iter().map(|id| id.0))
    };
    assert_eq!((deleted(&[3]), deleted(&[1, 2, 3])), (vec![2], vec![1, 2]));
}

#[test]
fn a_leftover_makes_no_tombstone_final_while_its_volume_may_be_in_use_out_of_sight() {
    let mut survey = Survey::default();
    survey.add_copy(shard(1), held(1, &log("a", [])));
    survey.add_tombstones(vec![(VolumeId(1), 0)]);
    survey.weigh_tombstones();
    let contents = survey.conclude(&roster(6, &[1, 2, 3]), 0);

    // The absent nodes return, for a rebuild that starts from this one's rows.
    let mut later = self::survey(&[log("a", own(grant(ERA_LEAP + 5, "h1", 0, None)))]);
    contents.deletions.iter().for_each(|(&it, &era)| later.add_recorded(Deletion::of(it), era));
    later.weigh_tombstones();
    let contents = later.conclude(&roster(6, &[1, 2, 3, 4, 5, 6]), contents.era);
    assert!(contents.deleted.is_empty(), "its replicas are erased when they return");
}

#[test]
fn of_two_with_one_name_the_earlier_is_renamed_kept_and_detached() {
    let later = log("disk", take(20, Some("daily")));
    let mut earlier =
        log("disk", own(grant(4, "h1", 0, None)).into_iter().chain(take(10, Some("daily"))));
    earlier.labels.volume.created_ms = 1;
    let states = [earlier, later, log("disk.v1", [])];
    let mut denied = survey(&states);
    denied.add_exports(HostId::named("h1"), Vec::new());
    let contents = conclude(denied);
    assert!(contents.volumes.values().map(|it| &it.name).eq(["disk.v1_", "disk", "disk.v1"]));
    assert!(contents.snapshots.taken.iter().map(|it| &it.name).eq(["daily.s10", "daily"]));
    assert_eq!((contents.attachments.len(), contents.notes.len()), (0, 2));

    // Unless its host denies it, its VM may be running.
    let contents = conclude(survey(&states));
    assert!(contents.volumes.values().map(|it| &it.name).eq(["disk", "disk.v2", "disk.v1"]));
    assert_eq!(contents.attachments.len(), 1);
}

#[test]
fn snapshots_and_pins_are_ended_only_when_every_volume_has_been_asked() {
    let pins = [pin(3, 1, Reader::Clone(VolumeId(8))), pin(4, 1, Reader::Host(HostId(1)))];
    let state =
        log("a", [take(1, Some("s")), take(2, None), take(u64::MAX, None), pins.into()].concat());
    let whole = conclude(survey(std::slice::from_ref(&state)));
    assert_eq!((whole.snapshots.untaken.len(), whole.snapshots.unpinned.len()), (1, 2));
    assert_eq!(whole.era, 4 + ERA_LEAP, "a host may have made up the id of an unlabelled one");

    let mut unconfirmed = Survey::default();
    unconfirmed.add_copy(shard(1), held(1, &state));
    for Contents { snapshots, missing, .. } in
        [conclude(unconfirmed), survey(&[state]).conclude(&roster(5, &[1, 2, 3]), 0)]
    {
        assert!(snapshots.untaken.is_empty() && snapshots.unpinned.is_empty());
        assert_eq!((snapshots.clones[&VolumeId(8)].1, missing.len()), (Generation(3), 1));
    }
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
fn a_majority_from_before_a_salvage_confirms_nothing() {
    let old = log("a", own(grant(4, "h1", 0, None)));
    let (copy, placement) = (ReplicaId(1), old.placement.clone());
    let order = Salvage {
        copy,
        count: 1,
        size_blocks: 1,
        placement,
        highest: Generation(4),
        pins: vec![],
        snapshots: vec![],
    };
    let from = Ancestor { shard: shard(1), copy, epoch_ends: Vec::new() };
    let salvaged = old.salvaged(&order, Epoch(1), DiskId(1), from);
    let mut survey = Survey::default();
    survey.add_copy(shard(2), held(1, &old));
    survey.add_copy(shard(1), held(1, &salvaged));
    assert_eq!(survey.to_confirm(), [(VolumeId(1), vec![shard(1)])]);
    survey.confirm(VolumeId(1), old);

    let contents = survey.conclude(&roster(3, &[1, 2]), 0);
    let volume = &contents.volumes[&VolumeId(1)];
    assert!(!volume.is_confirmed && volume.salvages > 1 && contents.attachments.is_empty());
    assert_eq!(volume.superseded, [2, 3].map(|node| shard(node).node).into());
}

#[test]
fn a_volume_that_no_node_has_is_never_taken_for_deleted() {
    let conclude = |present| {
        let mut survey = Survey::default();
        survey.add_remembered(VolumeId(1), log("a", []));
        let Contents { volumes, deleted, missing, notes, .. } =
            survey.conclude(&roster(3, present), 0);
        [volumes.len(), deleted.len(), missing.len(), notes.len()]
    };
    assert_eq!(conclude(&[1, 2, 3]), [0, 0, 0, 1]);
    assert_eq!(conclude(&[1, 2]), [1, 0, 1, 0]);

    let mut survey = Survey::default();
    let export = HeldExport {
        attachment: String::new(),
        generation: Generation(1),
        socket: "s".into(),
        volumes: vec![VolumeId(1)],
    };
    survey.add_exports(HostId(1), vec![export]);
    assert_eq!(self::conclude(survey).missing.len(), 1);
}

#[test]
fn a_held_volume_that_may_have_moved_since_the_backup_is_not_erased() {
    let conclude = |roster: Roster| {
        let (mut survey, mut held) = (Survey::default(), log("a", []));
        held.labels.is_deleted = true;
        survey.add_remembered(VolumeId(1), held);
        let Contents { volumes, deleted, .. } = survey.conclude(&roster, 0);
        assert!(deleted.is_empty());
        volumes.get(&VolumeId(1)).map(|it| it.state.labels.is_deleted)
    };
    assert_eq!(conclude(roster(6, &[1, 2, 3])), Some(true));
    // It may be on nodes that joined after all of these went down.
    assert_eq!(conclude(roster(3, &[1, 2, 3])), None);
}

#[test]
fn a_salvage_that_no_copy_shows_still_ends_the_history_before_it() {
    let news = |id| Salvaged { volume: VolumeId(id), count: 9 };
    let old = log("a", own(grant(4, "h1", 0, None)));
    let mut moved = State::new(1, [4, 5, 6].map(|it| (shard(it), RackId(it), DiskId(it))));
    moved.placement.version = 1;
    for (remembered, nodes) in [(None, 3), (Some(moved.clone()), 3), (Some(moved), 6)] {
        let placement = remembered.as_ref().unwrap_or(&old).placement.clone();
        let mut survey = Survey::default();
        survey.add_copy(shard(1), held(1, &old));
        survey.add_salvaged([1, 2, 3].map(news));
        survey.add_deleted([VolumeId(3)]);
        remembered.into_iter().for_each(|it| survey.add_remembered(VolumeId(1), it));
        assert!(survey.to_confirm().is_empty());
        survey.confirm(VolumeId(1), old.clone());

        let contents = survey.conclude(&roster(nodes, &[1, 2, 3]), 0);
        let volume = &contents.volumes[&VolumeId(1)];
        assert!(!volume.is_confirmed && !volume.is_unfounded && volume.salvages > 9);
        assert!(volume.leaving.is_empty() && volume.superseded.contains(&shard(1).node));
        assert_eq!(volume.state.placement, placement);
        assert!(contents.attachments.is_empty() && !contents.missing.is_empty());
        assert_eq!(contents.salvaged, [1, 2].map(news));
    }
}

#[test]
fn a_leftover_whose_host_is_silent_does_not_take_a_later_volumes_name() {
    let (mut survey, later) = (Survey::default(), log("disk", []));
    survey.add_copy(shard(1), held(1, &log("disk", own(grant(4, "h1", 0, None)))));
    survey.add_copy(shard(1), held(2, &later));
    survey.confirm(VolumeId(2), later);
    let contents = conclude(survey);
    assert!(contents.volumes.values().map(|it| &it.name).eq(["disk.v1", "disk"]));
    assert_eq!(contents.attachments.len(), 1, "its VM may be running all the same");
}

#[test]
fn a_rebuild_is_whole_with_one_rack_away_and_no_more() {
    let is_whole = |nodes, present| roster(nodes, present).blind_spot().is_none();
    assert!(is_whole(3, &[1, 2]) && is_whole(6, &[1, 2, 4, 5]));
    assert!(!is_whole(3, &[1]) && !is_whole(6, &[1, 2, 3, 4]) && !is_whole(3, &[]));
}

#[test]
fn a_deletion_needs_nodes_that_no_complete_rebuild_could_do_without() {
    let is_enough = |cluster: Recollection, nodes: &[u64]| {
        !Roster::could_do_without(cluster, &nodes.iter().map(|&it| shard(it).node).collect())
    };
    assert!(!is_enough(recollection(3), &[]) && !is_enough(recollection(3), &[3]));
    assert!(!is_enough(recollection(6), &[1, 4]) && is_enough(recollection(6), &[1, 2]));
    let mut one_rack = recollection(5);
    one_rack.nodes.iter_mut().for_each(|it| it.site.rack.clear());
    assert!(!is_enough(one_rack.clone(), &[1]) && is_enough(one_rack, &[1, 4]));
    let revoked = ["n1", "n2"].map(|it| Identity::new(Role::Node, it)).into();
    assert!(is_enough(Recollection { revoked, ..recollection(3) }, &[3]));
}

#[test]
fn a_revoked_node_is_not_believed_and_one_that_was_away_is_outvoted() {
    let node = |node: u64| Identity::new(Role::Node, format!("n{node}"));
    let mut said: BTreeMap<_, _> = (1..=4).map(|it| (shard(it).node, recollection(4))).collect();
    for current in [1, 2, 3] {
        let current = said.get_mut(&shard(current).node).unwrap();
        current.revoked.push(node(4));
    }
    for current in [1, 2] {
        said.get_mut(&shard(current).node).unwrap().nodes[2] = listing(3, NodeMode::Draining);
    }
    let host = Identity::new(Role::Host, "h1");
    said.get_mut(&shard(1).node).unwrap().revoked.push(host.clone());
    let liar = said.get_mut(&shard(4).node).unwrap();
    liar.revoked.extend([1, 2, 3].map(node));
    liar.mark = Some(CatalogMark { era: u64::MAX, run: 1, commits: 1 });

    let roster = Roster::new(said, recollection(4));
    assert_eq!((roster.era(), roster.present().count(), roster.absent().count()), (0, 3, 0));
    assert_eq!(roster.nodes[&shard(3).node].site.mode, NodeMode::Draining);
    assert_eq!(roster.revoked, [node(4), host].into());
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
        let poll = Poll { nodes, answers, marks: answers };
        (poll.confirms(Default::default()), poll.confirms(GATHERING_TIME))
    };
    assert_eq!([confirms(0, 0), confirms(3, 2)], [(true, true); 2]);
    assert_eq!([confirms(2, 0), confirms(3, 1)], [(false, true); 2]);
    assert_eq!(confirms(3, 0), (false, false));
}
