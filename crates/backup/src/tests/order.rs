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
    assert_eq!(vm.roots().await.unwrap().markers.len(), 1);
}

/// L231.
#[tokio::test]
async fn a_name_is_in_doubt_from_when_two_clusters_take_turns_until_ones_backups_are_gone() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut last) = (Model::default(), BTreeMap::new());
    let mut back_up = async |cluster: &'static str, is_in_doubt| {
        let mut new = disk.snapshot(None);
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
