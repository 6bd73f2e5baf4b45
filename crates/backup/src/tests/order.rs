//! Which backup is a VM's newest, when clocks are wrong or two clusters use its name.

mod second_release;
mod stories;

use jiff::Timestamp;

use super::*;

const LAST_ONE: Retention = Retention { last: 1, daily: 0, weekly: 0, monthly: 0 };
/// Snapshots are dated in seconds from 1970. Those after this are in the future.
const NOW: u64 = 500;

fn now() -> Timestamp {
    Timestamp::from_second(NOW as i64).unwrap()
}

async fn new_vm() -> Vm {
    open(Arc::new(InMemory::new()), None).await.unwrap()
}

async fn newest(vm: &Vm) -> Result<BackupId, Doubt> {
    vm.history().await.unwrap().newest(now()).map(|it| it.unwrap().id)
}

/// Of a volume that is given as `CLUSTER-ID`. It has just been taken.
async fn snapshot(vm: &Vm, volume: &str, number: u64, date: u64) -> NewBackup {
    let mut new = Model { snapshots: date - 1, ..Model::default() }.snapshot(None);
    (new.origin.id, new.cluster) = (number, volume.split_once('-').unwrap().0.into());
    new.disks[0].identity = Some(volume.into());
    new.evidence.history = vm.history().await.unwrap();
    new
}

/// The same, for one that was taken some time ago.
async fn late_snapshot(vm: &Vm, volume: &str, number: u64, date: u64) -> NewBackup {
    let mut new = snapshot(vm, volume, number, date).await;
    new.evidence.late = Some(Late::default());
    new
}

async fn back_up(vm: &Vm, new: NewBackup) -> Manifest {
    vm.back_up(new, Arc::new(())).await.unwrap()
}

#[derive(Clone, Copy, PartialEq)]
enum Release {
    /// 0.2.0
    Second,
    /// 0.3.0
    Third,
}

/// Leaves out of the manifest what that release did not record.
async fn back_up_as(release: Release, vm: &Vm, new: NewBackup) -> Manifest {
    let mut made = Manifest { descent: None, ..back_up(vm, new).await };
    if release == Release::Second {
        (made.cluster, made.disks[0].identity, made.disks[0].follows) = (None, None, None);
        made.parent = None;
    }
    vm.publish(&made).await.unwrap();
    made
}

/// Each volume is new to its cluster or has been backed up before, and none was restored.
async fn back_up_each(volumes: &[&str]) -> (Vm, Vec<Manifest>) {
    let (vm, mut made) = (new_vm().await, Vec::new());
    for (number, &volume) in (1..).zip(volumes) {
        made.push(back_up(&vm, snapshot(&vm, volume, number, number).await).await);
    }
    (vm, made)
}

/// H191.
#[tokio::test]
async fn backups_are_listed_and_pruned_as_they_were_made_whatever_the_clock_said() {
    for volumes in [1, 7] {
        let (vm, mut ids) = (new_vm().await, Vec::new());
        for (number, date) in (1..).zip([10, 900, 901, 20, 800, 5, 30]) {
            let new = snapshot(&vm, &format!("a-{}", number % volumes), number, date).await;
            ids.push(back_up(&vm, new).await.id);
            assert_eq!(vm.backups().await.unwrap(), ids);
            assert_eq!(newest(&vm).await.ok(), ids.last().copied());
        }
        let expired = vm.expiry(Retention { last: 3, ..LAST_ONE }).await.unwrap().expired;
        assert_eq!(expired, ids[..if volumes == 1 { 4 } else { 0 }]);
        for id in [3, 1, 0, 2].map(|it| ids[it]) {
            vm.delete(id).await.unwrap();
        }
        vm.sweep(ABANDON_AFTER).await.unwrap();
        assert_eq!(vm.backups().await.unwrap(), ids[4..]);
    }
}

/// W381.
#[tokio::test]
async fn a_marker_of_the_third_release_corrects_a_date_and_stays_until_the_newest_has_a_later_one()
{
    let vm = new_vm().await;
    let first = back_up_as(Release::Third, &vm, snapshot(&vm, "a-1", 1, 900).await).await;
    let second = back_up_as(Release::Third, &vm, snapshot(&vm, "a-2", 1, 20).await).await;
    assert_eq!(newest(&vm).await, Err(Doubt::Misdated(first.id, second.id)));
    let marker = format!("{}_20000_0.misdated", first.id);
    vm.put_empty_root(&marker).await.unwrap();
    assert_eq!(newest(&vm).await, Ok(second.id));
    vm.delete(first.id).await.unwrap();
    vm.sweep(ABANDON_AFTER).await.unwrap();
    let history = vm.history().await.unwrap().with(Summary::bare(first.id).or_from(first.cluster));
    assert_eq!(history.next_after(first.id, now()).unwrap().id, second.id);
    back_up(&vm, snapshot(&vm, "a-2", 2, 1000).await).await;
    vm.sweep(ABANDON_AFTER).await.unwrap();
    assert!(!vm.has_root(&marker).await.unwrap());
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

/// L231, W345, W370 and W451.
#[tokio::test]
async fn a_name_is_in_doubt_from_another_clusters_first_backup_until_its_backups_are_gone() {
    for volumes in [
        &["a-1", "b-1"][..],
        &["a-1", "b-1", "a-1", "a-1"],
        &[&["a-1"][..], &["b-1"; 24], &["a-1"]].concat(),
        &["a-1", "b-1", "a-1", "b-1", "a-2"],
        &["a-1", "b-1", "a-1", "b-2", "b-2"],
    ] {
        let (vm, made) = back_up_each(volumes).await;
        assert!(made[1..].iter().all(|it| it.has_namesake));
        for other in made.iter().filter(|it| it.cluster != made[0].cluster) {
            assert!(matches!(newest(&vm).await, Err(Doubt::Namesakes(..))), "{volumes:?}");
            vm.delete(other.id).await.unwrap();
        }
        let own = made.iter().rfind(|it| it.cluster == made[0].cluster);
        assert_eq!(newest(&vm).await.ok(), own.map(|it| it.id));
    }
}

/// W345, W371 and W451.
#[tokio::test]
async fn a_vm_that_fails_over_and_back_is_in_no_doubt_until_a_cluster_that_it_left_goes_on() {
    let (vm, mut made) = back_up_each(&["a-1"]).await;
    for (volume, date) in [("b-1", 900), ("c-1", 3), ("a-2", 2)] {
        let mut new = late_snapshot(&vm, volume, 1, date).await;
        new.evidence.follows = vec![made.last().unwrap().summary().position()];
        made.push(back_up(&vm, new).await);
        assert_eq!(newest(&vm).await, Ok(made.last().unwrap().id));
    }
    assert!(made.iter().all(|it| it.rival().is_none()));
    vm.delete(made[2].id).await.unwrap();
    assert_eq!(newest(&vm).await, Ok(made[3].id));
    assert!(back_up(&vm, snapshot(&vm, "b-1", 2, 4).await).await.rival().is_some());
    assert!(newest(&vm).await.is_err());
}

/// W451.
#[tokio::test]
async fn a_restore_by_id_does_not_follow_another_vm_that_has_had_the_name_since() {
    let (vm, made) = back_up_each(&["a-1", "a-1", "a-2"]).await;
    let mut new = snapshot(&vm, "b-1", 1, 4).await;
    let end = new.evidence.history.end_of_line(made[0].id).unwrap().position();
    new.evidence.follows = vec![end];
    let restored = back_up(&vm, new).await;
    assert_eq!(newest(&vm).await, Err(Doubt::Namesakes(restored.id, made[2].id)));
    vm.delete(made[2].id).await.unwrap();
    assert_eq!(newest(&vm).await, Ok(restored.id));
}

/// W371.
#[tokio::test]
async fn a_late_backup_does_not_outrank_a_deleted_successors_whose_clock_was_slow() {
    let vm = new_vm().await;
    let successor = back_up(&vm, snapshot(&vm, "a-2", 2, 10).await).await;
    let late = back_up(&vm, late_snapshot(&vm, "a-1", 1, 20).await).await;
    assert_eq!(newest(&vm).await, Err(Doubt::Misdated(late.id, successor.id)));
    let fresh = back_up(&vm, snapshot(&vm, "a-3", 1, 5).await).await;
    assert_eq!(newest(&vm).await, Ok(fresh.id));
}

/// L276, L277 and W380.
#[tokio::test]
async fn a_standby_takes_only_what_is_known_to_be_from_its_cluster() {
    use Release::*;
    for (applied_by, next_by, next, is_linked, is_taken) in [
        (Third, Third, "a-1", false, true),
        (Third, Third, "b-1", false, false),
        (Third, Second, "b-1", false, false),
        (Second, Third, "a-1", true, true),
        (Second, Third, "b-1", false, false),
        (Second, Second, "b-1", false, false),
    ] {
        let vm = new_vm().await;
        let applied = back_up_as(applied_by, &vm, snapshot(&vm, "a-1", 1, 1).await).await;
        let mut new = snapshot(&vm, next, 2, 2).await;
        new.disks[0].follows = is_linked.then_some(applied.id);
        let next = back_up_as(next_by, &vm, new).await;
        vm.delete(applied.id).await.unwrap();
        let history = vm.history().await.unwrap();
        let takes = |known| history.with(known).next_after(applied.id, now()).map(|it| it.id);
        let refusal = Err(Doubt::Namesakes(next.id, applied.id));
        assert_eq!(takes(applied.summary()), if is_taken { Ok(next.id) } else { refusal });
        assert_eq!(takes(Summary::bare(applied.id)), if is_linked { Ok(next.id) } else { refusal });
    }
}

/// L290 and L291.
#[tokio::test]
async fn a_late_backup_goes_before_all_later_snapshots_though_they_have_no_identity() {
    for (release, later) in [(Release::Third, 1), (Release::Second, 1), (Release::Second, 3)] {
        let (vm, mut ids) = (new_vm().await, Vec::new());
        let (mut model, mut parent) = (Model::default(), None);
        model.write([0]);
        for number in 2..2 + later {
            // Only their data shows that they are one cluster's.
            let (mut new, data) =
                (snapshot(&vm, "a-1", number, number).await, model.snapshot(None));
            (new.parent, new.disks[0].source) = (parent.take(), data.disks[0].source.clone());
            ids.push(parent.insert(back_up_as(release, &vm, new).await).id);
        }
        let last = *ids.last().unwrap();
        // By the time of the repeat, the cluster has none of their snapshots.
        for (rank, base) in [Some(last), None].into_iter().enumerate() {
            let mut first = late_snapshot(&vm, "a-1", 1, 900).await;
            (first.disks[0].follows, first.evidence.base) = (base, base);
            first.evidence.late =
                Some(Late { kept_names: vec!["disk".into()], successors: vec![] });
            ids.insert(rank, back_up(&vm, first).await.id);
            assert_eq!(vm.backups().await.unwrap(), ids);
            assert_eq!(newest(&vm).await, Ok(last));
            let expired = vm.expiry(LAST_ONE).await.unwrap().expired;
            assert!(!expired.contains(&last), "the newest data is pruned");
        }
    }
}

/// L290.
#[tokio::test]
async fn a_late_backup_is_never_the_newest_wherever_it_is_swept_and_cut_short() {
    for calls in 0.. {
        let store = Arc::new(InMemory::new());
        let (vm, link) = (open(store.clone(), None).await.unwrap(), Link::new(&store, false));
        let second = back_up(&vm, snapshot(&vm, "a-1", 2, 2).await).await;
        let (first, other) = (late_snapshot(&vm, "a-1", 1, 900).await, link.open(calls).await);
        let mut work = std::pin::pin!(other.back_up(first, Arc::new(())));
        let is_paused = link.pauses(&mut work).await;
        if is_paused {
            vm.sweep(ABANDON_AFTER).await.unwrap();
            // It makes the call at which it has waited, and no other.
            link.calls_left.store(0, Relaxed);
            link.woken.notify_one();
            link.pauses(work).await;
        }
        assert_eq!(newest(&vm).await, Ok(second.id), "after {calls} calls");
        if !is_paused {
            return assert_eq!(vm.backups().await.unwrap().len(), 2);
        }
    }
}

#[tokio::test]
async fn a_backup_is_the_newest_though_its_whole_cluster_has_gone_back() {
    let (vm, _) = back_up_each(&["a-1"; 3]).await;
    for number in 2..6 {
        let made = back_up(&vm, snapshot(&vm, "a-1", number, 10 + number).await).await;
        assert_eq!(newest(&vm).await, Ok(made.id));
        assert!(!vm.expiry(LAST_ONE).await.unwrap().expired.contains(&made.id));
    }
}

#[tokio::test]
async fn a_damaged_manifest_is_passed_over_only_for_a_later_backup() {
    for date in [2, 900] {
        let store = Arc::new(InMemory::new());
        let vm = open(store.clone(), None).await.unwrap();
        back_up(&vm, snapshot(&vm, "a-1", 1, 1).await).await;
        let id = back_up(&vm, snapshot(&vm, "a-1", 2, date).await).await.id;
        store.put(&format!("vms/vm/backups/{id}").into(), "rot".into()).await.unwrap();
        assert_eq!(newest(&vm).await, Ok(id));
        let next = back_up(&vm, snapshot(&vm, "a-1", 3, 3).await).await;
        assert_eq!(newest(&vm).await, Ok(next.id));
    }
}
