//! Backups that pruning keeps, though they look like ones that it would delete.

use super::*;

const LAST: Retention = Retention { last: 1, daily: 0, weekly: 0, monthly: 0 };

async fn prune(vm: &Vm, keep: Retention) -> Vec<BackupId> {
    for id in vm.expiry(keep).await.unwrap().expired {
        vm.delete(id).await.unwrap();
    }
    vm.backups().await.unwrap()
}

/// L904.
#[tokio::test]
async fn a_disk_is_scratch_only_if_it_and_both_of_its_replacements_began_blank() {
    for blanks in 0..8 {
        let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (mut disk, mut ids) = (Model::default(), Vec::new());
        for boot in 0..3 {
            let (mut new, data) = (disk.snapshot(None), disk.snapshot(None).disks.remove(0));
            let (identity, began_blank) = (Some(format!("data{boot}")), blanks >> boot & 1 == 1);
            new.disks.push(NewDisk { volume: "data".into(), identity, began_blank, ..data });
            ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        }
        assert_eq!(prune(&vm, LAST).await, ids[usize::from(blanks == 7)..], "{blanks:03b}");
    }
}

/// L904.
#[tokio::test]
async fn the_backup_of_a_stopped_vm_pushes_out_no_scheduled_one() {
    for keep in [LAST, Retention { daily: 7, ..LAST }] {
        let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (mut disk, mut ids) = (Model::default(), Vec::new());
        for is_after_stop in [false, false, true, true] {
            let new = NewBackup { is_after_stop, ..disk.snapshot(None) };
            ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        }
        assert_eq!(prune(&vm, keep).await, [ids[1], ids[3]]);
    }
}

/// L904. Both VMs are from one image, and release 0.2.0 has left the first one's hold.
#[tokio::test]
async fn a_backup_without_identities_outlives_a_namesake_that_has_resumed_its_run() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let back_up = async |disk: &mut Model, parent: Option<&Manifest>| {
        disk.write([2000]);
        let mut new = disk.snapshot(parent);
        new.disks[0].identity = None;
        vm.back_up(new, Arc::new(())).await.unwrap()
    };
    let mut disk = Model::default();
    disk.write(0..1024);
    let first = back_up(&mut disk, None).await;
    let left = hold::Kept { run: first.pages().next().map(|it| it.0), ..Default::default() };
    vm.put_root("backup.left.hold", &left).await.unwrap();

    let mut last = None;
    for _ in 0..4 {
        last = Some(back_up(&mut disk, last.as_ref()).await);
        assert!(prune(&vm, LAST).await.contains(&first.id));
    }
    assert_eq!(vm.backups().await.unwrap().len(), 3, "the namesake's own do expire");
}

/// H176, L906. Each boot ends with a last backup that lacks the scratch disk.
#[tokio::test]
async fn a_scratch_disk_that_is_deleted_at_each_stop_keeps_no_backups() {
    let (vm, mut disk) = (open(Arc::new(InMemory::new()), None).await.unwrap(), Model::default());
    let mut ids = Vec::new();
    for boot in 0..3 {
        ids.push(vm.back_up(with_blank_disk(&mut disk, boot), Arc::new(())).await.unwrap().id);
        let last = NewBackup { left_out: vec!["data".into()], ..disk.snapshot(None) };
        vm.back_up(last, Arc::new(())).await.unwrap();
    }
    assert!(!prune(&vm, LAST).await.contains(&ids[0]));
}

fn with_blank_disk(disk: &mut Model, number: u32) -> NewBackup {
    let (mut new, data) = (disk.snapshot(None), disk.snapshot(None).disks.remove(0));
    let identity = Some(format!("data{number}"));
    new.disks.push(NewDisk { volume: "data".into(), identity, began_blank: true, ..data });
    new
}

/// L904. The operator has filled each replacement from within the VM.
#[tokio::test]
async fn a_data_disk_that_is_replaced_twice_by_empty_volumes_keeps_its_last_backup() {
    baton_known_bug::known_bug!("L904" fails with "its last backup is gone");
    let (vm, mut disk) = (open(Arc::new(InMemory::new()), None).await.unwrap(), Model::default());
    let mut ids = Vec::new();
    for number in 0..3 {
        disk.write(0..3);
        ids.push(vm.back_up(with_blank_disk(&mut disk, number), Arc::new(())).await.unwrap().id);
    }
    assert!(prune(&vm, LAST).await.contains(&ids[0]), "its last backup is gone");
}
