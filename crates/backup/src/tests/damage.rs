//! What backups and pruning make of damage that is there already.

use std::path::PathBuf;

use baton_known_bug::known_bug;

use super::*;

const LAST: Retention = Retention { last: 1, daily: 0, weekly: 0, monthly: 0 };

/// A repository in a folder, whose files can rot with no change to their listing.
struct Folder {
    dir: tempfile::TempDir,
    vm: Vm,
}

impl Folder {
    async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let location = Location::Folder(dir.path().into());
        let repository = Repository::open(&location, None, true, Duration::ZERO).await.unwrap();
        Self { dir, vm: repository.vm("vm").unwrap() }
    }

    /// It loses its parity too, so nothing mends it.
    async fn spoil(&self, backup: &Manifest, pack: usize, is_silent: bool) {
        let path = self.flip_a_bit(backup, pack, is_silent).await;
        std::fs::remove_file(path.with_extension("parity")).unwrap();
    }

    async fn flip_a_bit(&self, backup: &Manifest, pack: usize, is_silent: bool) -> PathBuf {
        let id = self.vm.get_page(backup.disks[0].pages[&0]).await.unwrap().packs[pack].id;
        let path = self.dir.path().join(format!("vms/vm/data/{id}"));
        let (written, mut bytes) =
            (path.metadata().unwrap().modified(), std::fs::read(&path).unwrap());
        bytes[9] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let time = written.unwrap() + Duration::from_secs((!is_silent).into());
        std::fs::File::open(&path).unwrap().set_modified(time).unwrap();
        path
    }
}

/// Only of a large VM does a backup leave packs unread.
fn as_if_large(mut backup: Manifest) -> Manifest {
    backup.disks[0].data_bytes = 1 << 40;
    backup
}

/// Stores it again as release 0.2.0 would have.
async fn as_if_old(vm: &Vm, mut backup: Manifest) -> Manifest {
    (backup.disks[0].identity, backup.disks[0].fingerprints) = Default::default();
    vm.publish(&backup).await.unwrap();
    backup
}

/// L79.
#[tokio::test]
async fn damage_that_a_listing_or_a_reader_has_shown_or_nothing_rules_out_is_never_built_on() {
    for (is_silent, is_verified, is_old) in
        [(false, false, false), (true, true, false), (true, false, true)]
    {
        let folder = Folder::new().await;
        let (vm, (mut disk, [_, (mut parent, blocks)])) =
            (&folder.vm, two_backups(&folder.vm).await);
        folder.spoil(&parent, 0, is_silent).await;
        if is_verified {
            vm.verify(&[parent.id], Arc::new(())).await.unwrap();
        }
        if is_old {
            parent = as_if_old(vm, parent).await;
        }
        let backup = disk.back_up(vm, Some(&as_if_large(parent))).await.unwrap();
        assert!(restore(vm, backup.id).await.unwrap() == blocks);
    }
}

/// L79.
#[tokio::test]
async fn rot_is_gone_after_sixteen_backups_that_each_read_a_share() {
    let (folder, mut disk) = (Folder::new().await, Model::default());
    disk.write(0..8 * 1024);
    let (mut last, mut read) = (disk.back_up(&folder.vm, None).await.unwrap(), Vec::new());
    for pack in 0..8 {
        folder.spoil(&last, pack, true).await;
    }
    for _ in 0..16 {
        last = disk.back_up(&folder.vm, Some(&as_if_large(last))).await.unwrap();
        read.push(last.read_bytes >> 20);
    }
    assert!(restore(&folder.vm, last.id).await.unwrap() == disk.data());
    assert!(read.iter().sum::<u64>() == 32 && read.iter().all(|it| *it < 16), "{read:?}");
}

/// L79.
#[tokio::test]
async fn a_resumed_backup_sends_again_what_has_been_damaged_since() {
    let (store, mut disk) = (Arc::new(InMemory::new()), Model::default());
    disk.write(0..10);
    disk.back_up(&Link::new(&store, true).open(4).await, None).await.unwrap_err();
    let pack = paths(&store).await.into_iter().find(|it| it.as_ref().contains("/data/")).unwrap();
    store.put(&pack, "rot".into()).await.unwrap();
    let vm = open(store, None).await.unwrap();
    let backup = disk.back_up(&vm, None).await.unwrap();
    assert!(restore(&vm, backup.id).await.unwrap() == disk.data());
}

/// L80.
#[tokio::test]
async fn the_last_whole_backup_is_spared_until_there_is_a_later_one() {
    let folder = Folder::new().await;
    let (mut disk, [(first, _), (whole, _)]) = two_backups(&folder.vm).await;
    disk.write([0]);
    let rotten = disk.back_up(&folder.vm, Some(&whole)).await.unwrap();
    folder.spoil(&rotten, 0, true).await;
    let Expiry { expired, spared } = folder.vm.expiry(LAST).await.unwrap();
    assert_eq!((expired, spared), (vec![first.id], [whole.id].into()));
    disk.back_up(&folder.vm, Some(&rotten)).await.unwrap();
    assert_eq!(folder.vm.expiry(LAST).await.unwrap().expired, [first.id, whole.id, rotten.id]);
}

/// L80.
#[test]
fn backups_of_one_snapshot_sort_as_they_were_made() {
    let mut ids = vec!["20270101T000000.000Z-fffff0".parse().unwrap()];
    for _ in 0..1000 {
        ids.push(BackupId::new("2027-01-01T00:00:00Z").unwrap().after(&ids));
    }
    assert!(ids.is_sorted_by(|a, b| a < b));
}

/// L78.
#[tokio::test]
async fn backups_without_identities_expire_for_their_own_volume_and_not_for_a_namesake() {
    for is_next_old in [false, true] {
        let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (_, [(first, _), (second, _)]) = two_backups(&vm).await;
        let mut namesake = Model { snapshots: 2, ..Model::default() };
        namesake.write(0..10);
        let third = namesake.back_up(&vm, None).await.unwrap();
        namesake.write([10]);
        let fourth = namesake.back_up(&vm, Some(&third)).await.unwrap();
        let expected = [first.id, third.id];
        for backup in [first, second, third].into_iter().chain(is_next_old.then_some(fourth)) {
            as_if_old(&vm, backup).await;
        }
        assert_eq!(vm.expiry(LAST).await.unwrap().expired, expected);
    }
}

/// H122.
#[tokio::test]
async fn a_restore_is_held_though_the_repository_has_no_room_for_its_hold() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    let (_, [(first, blocks), _]) = two_backups(&vm).await;
    let full = Link { is_full: true, ..Link::new(&store, false) }.open(i64::MAX).await;
    let (_, hold) = full.hold(first.id, "restore").await.unwrap();
    vm.delete(first.id).await.unwrap();
    vm.sweep(ABANDON_AFTER).await.unwrap();
    assert!(apply(&vm, &first, Before::Zeros, Blocks::new()).await.unwrap().0 == blocks);
    hold.release().await;
    assert!(vm.sweep(ABANDON_AFTER).await.unwrap().freed_bytes > 0);
}

/// L91.
#[tokio::test]
async fn a_backup_whose_objects_vanish_as_it_runs_is_not_listed() {
    let (store, mut disk) = (Arc::new(InMemory::new()), Model::default());
    let link = Link::new(&store, false);
    let vm = link.open(4).await;
    disk.write(0..10);
    let lose = async {
        let pack = paths(&store).await.into_iter().find(|it| it.as_ref().contains("/data/"));
        store.delete(&pack.unwrap()).await.unwrap();
    };
    let (made, _) = link.around(disk.back_up(&vm, None), lose).await;
    assert!(matches!(made, Err(Error::Damaged { .. })));
    assert_eq!(vm.backups().await.unwrap(), []);
}

/// L130.
#[tokio::test]
async fn rot_is_gone_after_sixteen_backups_that_have_one_parent() {
    let (folder, mut disk) = (Folder::new().await, Model::default());
    disk.write(0..8 * 1024);
    let (vm, mut last) = (&folder.vm, None);
    let parent = as_if_large(disk.back_up(vm, None).await.unwrap());
    for pack in 0..8 {
        folder.spoil(&parent, pack, true).await;
    }
    for _ in 0..16 {
        if let Some(earlier) = last.replace(disk.back_up(vm, Some(&parent)).await.unwrap().id) {
            vm.delete(earlier).await.unwrap();
        }
    }
    assert!(restore(vm, last.unwrap()).await.unwrap() == disk.data());
}

/// H175.
#[tokio::test]
async fn a_blank_hold_keeps_its_own_backup_and_no_other() {
    let (store, mut disk) = (Arc::new(InMemory::new()), Model::default());
    let (vm, mut ids) = (open(store.clone(), None).await.unwrap(), Vec::new());
    for _ in 0..3 {
        disk.write(0..10);
        ids.push(disk.back_up(&vm, None).await.unwrap().id);
    }
    let full = Link { is_full: true, ..Link::new(&store, false) }.open(i64::MAX).await;
    let _killed = full.hold(ids[0], "restore").await.unwrap();
    vm.delete(ids[1]).await.unwrap();
    assert!(vm.sweep(ABANDON_AFTER).await.unwrap().freed_bytes > 0);
    assert_eq!(vm.expiry(LAST).await.unwrap().expired, []);
    vm.sweep(Duration::ZERO).await.unwrap();
    assert_eq!(vm.expiry(LAST).await.unwrap().expired, ids[..1]);
}

/// H176. Each volume is a name and an identity, in which `#` stands for the number of the boot.
#[tokio::test]
async fn a_disk_that_is_new_at_each_boot_keeps_no_backups_but_a_deleted_vm_does() {
    for (volumes, expired, spared) in [
        ([("root", "r"), ("swap", "s#")], 3, 1),
        ([("root", "r"), ("swap#", "s#")], 0, 4),
        ([("root", "r#"), ("swap", "s#")], 0, 0),
        ([("root", "r#"), ("data", "d")], 0, 4),
    ] {
        let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (mut disk, mut ids) = (Model::default(), Vec::new());
        for boot in ["1", "2", "3", "4", "5"] {
            let mut new = disk.snapshot(None);
            new.disks.extend(disk.snapshot(None).disks);
            for (disk, (name, identity)) in new.disks.iter_mut().zip(volumes) {
                disk.volume = name.replace('#', boot);
                disk.identity = Some(identity.replace('#', boot));
            }
            ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        }
        let expiry = vm.expiry(LAST).await.unwrap();
        assert_eq!((&expiry.expired[..], expiry.spared.len()), (&ids[..expired], spared));
    }
}

/// L160, L200.
#[tokio::test]
async fn a_removed_disk_keeps_its_backup_though_a_scratch_disk_takes_its_place() {
    for (first, later) in [
        (&["root", "data", "swap"][..], &["root", "swap"][..]),
        (&["root", "data", "swap#"], &["root", "swap#"]),
        (&["root", "data", "swap#"], &["root", "swap#", "logs"]),
        (&["root", "data"], &["root", "swap#"]),
    ] {
        let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (mut disk, mut ids) = (Model::default(), Vec::new());
        for (boot, volumes) in [("1", first), ("2", later), ("3", later)] {
            let mut new = disk.snapshot(None);
            new.disks.resize_with(volumes.len(), || disk.snapshot(None).disks.remove(0));
            for (disk, name) in new.disks.iter_mut().zip(volumes) {
                disk.volume = name.replace('#', boot);
                disk.identity = Some(name.replace("swap", boot));
            }
            ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        }
        assert!(!vm.expiry(LAST).await.unwrap().expired.contains(&ids[0]), "{later:?}");
    }
}

/// H360. The disk is blank, so no shared pack tells that it is the same.
#[tokio::test]
async fn backups_without_identities_expire_though_no_rule_keeps_the_one_that_follows_them() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let (mut disk, mut ids) = (Model::default(), Vec::new());
    for half_day in 0..12 {
        disk.snapshots = half_day * 12 * 3600;
        let mut new = disk.snapshot(None);
        match half_day < 6 {
            true => new.disks[0].identity = None,
            false => new.disks[0].follows = ids.last().copied(),
        }
        ids.push(vm.back_up(new, Arc::new(())).await.unwrap().id);
        let expiry = vm.expiry(Retention { daily: 3, ..LAST }).await.unwrap();
        assert_eq!(expiry.spared, [].into());
        for id in expiry.expired {
            vm.delete(id).await.unwrap();
        }
    }
    assert_eq!(vm.backups().await.unwrap(), [ids[7], ids[9], ids[11]]);
}

/// L467.
#[tokio::test]
async fn a_backup_without_identities_outlives_a_namesake_with_as_much_data() {
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    for number in 0..2 {
        let mut disk = Model { snapshots: number, writes: 100 * number, ..Model::default() };
        disk.write(0..8);
        let mut new = disk.snapshot(None);
        new.disks[0].identity = None;
        vm.back_up(new, Arc::new(())).await.unwrap();
    }
    assert_eq!(vm.expiry(LAST).await.unwrap().expired, []);
}

/// H177.
#[test]
fn a_bucket_that_is_full_is_told_from_one_that_fails() {
    for (answer, is_full) in [
        ("507 Insufficient Storage: <Code>XMinioStorageFull</Code>", true),
        ("403 Forbidden: <Code>QuotaExceeded</Code>", true),
        ("400 Bad Request: <Code>XMinioAdminBucketQuotaExceeded</Code>", true),
        ("500 Internal Server Error: <Key>vms/QuotaExceeded/507</Key>", false),
    ] {
        let error = Error::from(os::Error::Generic { store: "S3", source: answer.into() });
        assert_eq!(matches!(error, Error::NoRoom(_)), is_full, "{answer}");
    }
}

/// H300.
#[tokio::test]
async fn a_damaged_hold_fails_no_pruning_and_keeps_all_until_it_is_given_up() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    let (_, [(first, _), _]) = two_backups(&vm).await;
    let (_, hold) = vm.hold(first.id, "restore").await.unwrap();
    store.put(&format!("vms/vm/backups/{}", hold.name()).into(), "rot".into()).await.unwrap();
    vm.delete(first.id).await.unwrap();
    let swept = vm.sweep(ABANDON_AFTER).await.unwrap();
    assert_eq!((swept.freed_bytes, swept.damaged_holds), (0, vec![hold.name()]));
    assert!(vm.sweep(Duration::ZERO).await.unwrap().freed_bytes > 0);
}

/// H300.
#[tokio::test]
async fn a_manifest_that_cannot_be_read_is_kept_and_lets_the_others_expire() {
    let folder = Folder::new().await;
    let (mut disk, [(first, _), (second, _)]) = two_backups(&folder.vm).await;
    disk.back_up(&folder.vm, Some(&second)).await.unwrap();
    let path = folder.dir.path().join(format!("vms/vm/backups/{}", first.id));
    std::fs::write(format!("{}.made", path.display()), "no parity").unwrap();
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let Expiry { expired, spared } = folder.vm.expiry(LAST).await.unwrap();
    assert_eq!((expired, spared), (vec![second.id], [first.id].into()));
}

/// L233.
#[tokio::test]
async fn a_large_vms_backup_restores_though_a_pack_has_rotted_unnoticed() {
    let (folder, mut disk) = (Folder::new().await, Model::default());
    disk.write(0..8 * 1024);
    let parent = as_if_large(disk.back_up(&folder.vm, None).await.unwrap());
    for pack in 0..8 {
        folder.flip_a_bit(&parent, pack, true).await;
    }
    let next = disk.back_up(&folder.vm, Some(&parent)).await.unwrap();
    assert!(restore(&folder.vm, next.id).await.is_ok(), "it was built on rot");
}

#[tokio::test]
async fn so_does_one_whose_packs_have_rotted_beyond_their_parity() {
    known_bug!("L233" fails with "it was built on rot");
    let (folder, mut disk) = (Folder::new().await, Model::default());
    disk.write(0..8 * 1024);
    let parent = as_if_large(disk.back_up(&folder.vm, None).await.unwrap());
    for pack in 0..8 {
        folder.spoil(&parent, pack, true).await;
    }
    let next = disk.back_up(&folder.vm, Some(&parent)).await.unwrap();
    assert!(restore(&folder.vm, next.id).await.is_ok(), "it was built on rot");
}

#[tokio::test]
async fn a_scratch_disk_that_has_a_new_name_at_each_boot_keeps_no_backups() {
    known_bug!("H301" fails with "nothing expires");
    let vm = open(Arc::new(InMemory::new()), None).await.unwrap();
    let mut disk = Model::default();
    for boot in 0..5 {
        let (mut new, volume) = (disk.snapshot(None), format!("swap{boot}"));
        let swap = disk.snapshot(None).disks.remove(0);
        new.disks.push(NewDisk { identity: Some(volume.clone()), volume, ..swap });
        vm.back_up(new, Arc::new(())).await.unwrap();
    }
    assert!(!vm.expiry(LAST).await.unwrap().expired.is_empty(), "nothing expires");
}
