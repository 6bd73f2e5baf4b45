//! Which backup is a VM's newest, when clocks are wrong or two clusters use its name.

use super::*;

/// H191.
#[tokio::test]
async fn backups_are_listed_and_pruned_as_they_were_made_whatever_the_clock_said() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut ids) = (Model::default(), Vec::new());
    for clock in [10, 900, 901, 20, 800, 5, 30] {
        disk.snapshots = clock;
        let new = disk.snapshot(None);
        vm.put_before(&ids, &new.origin).await.unwrap();
        ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        assert_eq!(vm.backups().await.unwrap(), ids);
    }
    let expired = vm.expiry(Retention { last: 3, daily: 0, weekly: 0, monthly: 0 }).await;
    assert_eq!(expired.unwrap().expired, ids[..4]);
    for &id in &ids[..4] {
        vm.delete(id).await.unwrap();
    }
    vm.sweep(ABANDON_AFTER).await.unwrap();
    assert_eq!(vm.backups().await.unwrap(), ids[4..]);
    // W381: the markers of deleted backups stay until the newest has a later date.
    assert!(vm.is_before(ids[2], ids[6]).await.unwrap());
    disk.snapshots = 1000;
    disk.back_up(&vm, None).await.unwrap();
    vm.sweep(ABANDON_AFTER).await.unwrap();
    assert_eq!(vm.roots().await.unwrap().markers.len(), 1);
}

/// L300.
#[test]
fn backups_with_wrong_dates_use_up_none_of_the_days_that_are_kept() {
    let kept = |days: &[i64]| {
        let date = |day: &i64| jiff::Timestamp::from_second(day * 86_400).unwrap().to_string();
        let mut ids = Vec::new();
        days.iter().for_each(|day| ids.push(BackupId::new(&date(day)).unwrap().after(&ids)));
        let kept = retention::kept_by_rules(&ids, Retention { daily: 3, ..LAST_ONE });
        Vec::from_iter((0..ids.len()).filter(|&rank| kept.contains(&ids[rank])))
    };
    for wrong in [&[90][..], &[10], &[52], &[90, 91], &[10, 53, 90, 53, 11], &[90, 10]] {
        let mut days = [&[51, 52, 53], wrong, &[53]].concat();
        assert!(kept(&days).starts_with(&[0, 1]), "{days:?}");
        // They go with the days among which they were made.
        days.extend([54, 55, 56]);
        assert_eq!(kept(&days), Vec::from_iter(days.len() - 3..days.len()));
    }
}

/// L231.
#[tokio::test]
async fn a_name_is_in_doubt_from_when_two_clusters_take_turns_until_ones_backups_are_gone() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut last) = (Model::default(), BTreeMap::new());
    let mut back_up = async |cluster: &'static str, is_in_doubt| {
        let mut new = disk.snapshot(None);
        new.cluster = cluster.into();
        new.disks[0].identity = Some(format!("{cluster}-1"));
        new.disks[0].follows = last.get(cluster).copied();
        let made = vm.back_up(new, Arc::new(())).await.unwrap();
        assert_eq!(vm.check_only_vm(&made).await.is_err(), is_in_doubt);
        last.insert(cluster, made.id);
        made
    };
    back_up("a", false).await;
    let other = back_up("b", false).await;
    back_up("a", true).await;
    let newest = back_up("a", true).await;
    vm.delete(other.id).await.unwrap();
    vm.check_only_vm(&newest).await.unwrap();
}

/// Backs up each volume, given as `CLUSTER-ID`, with no earlier snapshot to go by.
async fn back_up_each(volumes: &[&str]) -> (Vm, Vec<Manifest>) {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut made) = (Model::default(), Vec::new());
    for &volume in volumes {
        let mut new = disk.snapshot(None);
        new.cluster = volume.split_once('-').unwrap().0.into();
        new.disks[0].identity = Some(volume.into());
        made.push(vm.back_up(new, Arc::new(())).await.unwrap());
    }
    (vm, made)
}

/// W345.
#[tokio::test]
async fn a_name_is_in_doubt_however_long_the_other_clusters_turn_was() {
    // In the second case the VM has failed over and come back.
    for (last, is_in_doubt) in [("a-1", true), ("a-2", false)] {
        let (vm, made) = back_up_each(&[&["a-1"][..], &["b-1"; 24], &[last]].concat()).await;
        assert_eq!(vm.check_only_vm(&made[25]).await.is_err(), is_in_doubt);
    }
}

/// L276.
#[tokio::test]
async fn a_pruned_backups_cluster_is_told_by_the_later_backups_alone() {
    for (volumes, is_in_doubt) in
        [(["a-1", "b-1", "b-1", "b-1"], false), (["b-1", "b-1", "b-1", "c-1"], true)]
    {
        let (vm, made) = back_up_each(&volumes).await;
        vm.delete(made[1].id).await.unwrap();
        assert_eq!(vm.may_be_foreign_to(made[1].id, &made[3]).await.unwrap(), is_in_doubt);
    }
}

const LAST_ONE: Retention = Retention { last: 1, daily: 0, weekly: 0, monthly: 0 };

/// Backs up a volume's second snapshot. Then it backs up the first, which is dated in the future,
/// `times` times, with no marker.
async fn late_backups(identity: Option<&str>, times: usize) -> (Vm, Vec<Manifest>) {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let mut second = Model { snapshots: 1, ..Model::default() }.snapshot(None);
    second.disks[0].identity = identity.map(Into::into);
    let mut made = vec![vm.back_up(second, Arc::new(())).await.unwrap()];
    for _ in 0..times {
        let mut first = Model { snapshots: 900, ..Model::default() }.snapshot(None);
        (first.origin.id, first.disks[0].follows) = (1, made.last().map(|it| it.id));
        made.push(vm.back_up(first, Arc::new(())).await.unwrap());
    }
    (vm, made)
}

async fn the_second_snapshot_stays_the_newest(identity: Option<&str>, times: usize) {
    let (vm, made) = late_backups(identity, times).await;
    vm.put_before_later(&made[times], &Late::default()).await.unwrap();
    let expired = vm.expiry(LAST_ONE).await.unwrap().expired;
    assert!(!expired.contains(&made[0].id), "the newest data is pruned");
    assert_eq!(vm.backups().await.unwrap().last(), Some(&made[0].id));
}

/// L290.
#[tokio::test]
async fn a_repeat_puts_a_late_backup_that_was_cut_short_in_its_place() {
    the_second_snapshot_stays_the_newest(Some("1"), 2).await;
}

/// Snapshot 1, which is dated in the future.
fn late_snapshot() -> NewBackup {
    let mut first = Model { snapshots: 900, ..Model::default() }.snapshot(None);
    (first.origin.id, first.late) = (1, Some(Late::default()));
    first
}

/// L290.
#[tokio::test]
async fn a_late_backup_is_never_the_newest_wherever_it_is_swept_and_cut_short() {
    for calls in 0.. {
        let store = Arc::new(InMemory::new());
        let (vm, link) = (open(store.clone(), None).await.unwrap(), Link::new(&store, false));
        let mut disk = Model { snapshots: 1, ..Model::default() };
        let (second, other) = (disk.back_up(&vm, None).await.unwrap(), link.open(calls).await);
        let mut work = std::pin::pin!(other.back_up(late_snapshot(), Arc::new(())));
        let is_paused = link.pauses(&mut work).await;
        if is_paused {
            vm.sweep(ABANDON_AFTER).await.unwrap();
            // It makes the call at which it has waited, and no other.
            link.calls_left.store(0, Relaxed);
            link.woken.notify_one();
            link.pauses(work).await;
        }
        assert_eq!(vm.newest().await.unwrap(), second.id, "after {calls} calls");
        if !is_paused {
            return assert_eq!(vm.backups().await.unwrap().len(), 2);
        }
    }
}

/// L291.
#[tokio::test]
async fn a_late_backup_goes_before_all_later_snapshots_that_have_no_identity() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut ids) = (Model { snapshots: 1, ..Model::default() }, Vec::new());
    for _ in 0..3 {
        let mut new = disk.snapshot(None);
        new.disks[0].identity = None;
        ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
    }
    // By the time of the repeat, the cluster has none of their snapshots.
    for (rank, follows) in [Some(ids[2]), None].into_iter().enumerate() {
        let mut first = late_snapshot();
        first.disks[0].follows = follows;
        ids.insert(rank, vm.back_up(first, Arc::new(())).await.unwrap().id);
        assert_eq!(vm.backups().await.unwrap(), ids);
    }
}

/// L291.
#[tokio::test]
async fn a_late_backup_is_older_than_a_later_snapshots_that_has_no_identity() {
    for times in [1, 2] {
        the_second_snapshot_stays_the_newest(None, times).await;
    }
}

/// W370.
#[tokio::test]
async fn a_name_stays_in_doubt_after_a_restore_in_place() {
    for volumes in [&["a-1", "b-1", "a-1", "b-1", "a-2"][..], &["a-1", "b-1", "a-1", "b-2", "b-2"]]
    {
        let (vm, made) = back_up_each(volumes).await;
        assert!(vm.check_only_vm(made.last().unwrap()).await.is_err(), "the doubt has ended");
    }
}

#[tokio::test]
async fn a_failover_does_not_bring_back_a_doubt_that_has_ended() {
    let (vm, made) = back_up_each(&["a-1", "b-1", "a-1"]).await;
    vm.delete(made[1].id).await.unwrap();
    let mut new = Model { snapshots: 3, ..Model::default() }.snapshot(None);
    (new.cluster, new.disks[0].identity) = ("c".into(), Some("c-1".into()));
    vm.check_only_vm(&vm.back_up(new, Arc::new(())).await.unwrap()).await.unwrap();
}
