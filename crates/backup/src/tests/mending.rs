//! Damage that parity mends, and what a restore can keep beside damage that it does not.

use rand::seq::IndexedRandom;

use super::*;

async fn read(store: &dyn ObjectStore, path: &Path) -> Vec<u8> {
    store.get(path).await.unwrap().bytes().await.unwrap().to_vec()
}

async fn flip(store: &InMemory, path: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = read(store, path).await;
    let at = at(bytes.len());
    bytes[at] ^= 1;
    store.put(path, bytes.into()).await.unwrap();
}

/// The pages and the packs.
async fn objects(store: &InMemory) -> Vec<Path> {
    let is_object = |it: &Path| it.as_ref().contains("/data/") && it.extension().is_none();
    paths(store).await.into_iter().filter(is_object).collect()
}

async fn is_whole(vm: &Vm) -> bool {
    let verdicts = vm.verify(&vm.backups().await.unwrap(), Arc::new(())).await.unwrap();
    verdicts.iter().all(|it| it.damage.is_empty())
}

#[tokio::test]
async fn a_bit_may_rot_in_every_object_at_once_and_verifying_puts_the_data_back() {
    for seed in 0..8 {
        let (mut random, good) = (Pcg64::seed_from_u64(seed), Arc::new(InMemory::new()));
        let key = key().filter(|_| seed % 2 == 0);
        let (_, backups) = two_backups(&open(good.clone(), key.clone()).await.unwrap()).await;
        let store = Arc::new(good.fork());
        let manifests = backups.iter().map(|it| format!("vms/vm/backups/{}", it.0.id).into());
        for path in objects(&good).await.into_iter().chain(manifests) {
            flip(&store, &path, |length| random.random_range(0..length)).await;
        }
        let unwritable = Link { is_full: true, ..Link::new(&Arc::new(store.fork()), false) };
        let unwritable = open(Arc::new(unwritable), key.clone()).await.unwrap();
        for (backup, blocks) in &backups {
            assert!(restore(&unwritable, backup.id).await.unwrap() == *blocks, "seed {seed}");
        }
        assert!(is_whole(&open(store.clone(), key).await.unwrap()).await);
        for path in objects(&good).await {
            assert!(read(&store, &path).await == read(&good, &path).await, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn the_stored_samples_are_mended_by_their_stored_parity() {
    let (_, expected) = two_backups(&open(Arc::new(InMemory::new()), None).await.unwrap()).await;
    for (name, key) in samples_with_parity() {
        let folder = os::local::LocalFileSystem::new_with_prefix(sample(name)).unwrap();
        let store = Arc::new(InMemory::new());
        for path in paths(&folder).await {
            store.put(&path, read(&folder, &path).await.into()).await.unwrap();
        }
        let vm = open(store.clone(), key).await.unwrap();
        let ids = vm.backups().await.unwrap();
        assert_eq!(ids.len(), expected.len());
        let manifests = ids.iter().map(|id| format!("vms/vm/backups/{id}").into());
        for path in objects(&store).await.into_iter().chain(manifests) {
            flip(&store, &path, |length| length / 2).await;
        }
        for (id, (_, blocks)) in ids.into_iter().zip(&expected) {
            assert!(restore(&vm, id).await.unwrap() == *blocks, "{name}");
        }
    }
}

#[tokio::test]
async fn another_objects_parity_mends_nothing() {
    for key in [None, key()] {
        let good = Arc::new(InMemory::new());
        two_backups(&open(good.clone(), key.clone()).await.unwrap()).await;
        let all = objects(&good).await;
        for (path, other) in all.iter().zip(all.iter().cycle().skip(1)) {
            let (store, [ours, its]) =
                (Arc::new(good.fork()), [path, other].map(|it| format!("{it}.parity").into()));
            store.put(&ours, read(&good, &its).await.into()).await.unwrap();
            flip(&store, path, |_| 0).await;
            assert!(!is_whole(&open(store, key.clone()).await.unwrap()).await);
        }
    }
}

#[tokio::test]
async fn the_next_backup_gives_parity_to_objects_that_have_none_or_whose_own_has_rotted() {
    for is_old in [true, false] {
        let store = Arc::new(InMemory::new());
        let vm = open(store.clone(), key()).await.unwrap();
        let (mut disk, [(first, _), (parent, blocks)]) = two_backups(&vm).await;
        vm.delete(first.id).await.and(vm.sweep(ABANDON_AFTER).await).unwrap();
        for path in objects(&store).await {
            let parity = format!("{path}.parity").into();
            match is_old {
                true => store.delete(&parity).await.unwrap(),
                false => flip(&store, &parity, |length| length / 2).await,
            }
        }
        let next = disk.back_up(&vm, Some(&parent)).await.unwrap();
        for path in objects(&store).await {
            flip(&store, &path, |_| 0).await;
        }
        assert!(restore(&vm, next.id).await.unwrap() == blocks);
    }
}

/// As release 0.3.0 would, after a rollback.
#[tokio::test]
async fn parity_is_freed_after_another_has_deleted_its_object() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    for (backup, _) in two_backups(&vm).await.1 {
        vm.delete(backup.id).await.unwrap();
    }
    for path in objects(&store).await {
        store.delete(&path).await.unwrap();
    }
    assert!(vm.sweep(ABANDON_AFTER).await.unwrap().freed_bytes > 0);
    assert_eq!(paths(&store).await, label_and_parity());
}

#[tokio::test]
async fn a_file_with_a_sector_that_cannot_be_read_is_mended() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    let (_, [(backup, blocks), _]) = two_backups(&vm).await;
    let pack = vm.get_page(backup.disks[0].pages[&0]).await.unwrap().packs[0];
    let path = Path::from(format!("vms/vm/data/{}", pack.id));
    assert!(read(&store, &path).await.len() > BLOCK_BYTES, "it has more than that sector");

    let link = Link { bad_sector: Some(path), ..Link::new(&store, false) };
    let storage = Storage::Bucket(Arc::new(link));
    let repository = Repository::on(storage, Location::Folder("/".into()), None, false);
    let vm = repository.await.unwrap().vm("vm").unwrap();
    assert!(apply(&vm, &backup, Before::Zeros, Blocks::new()).await.unwrap().0 == blocks);
}

#[tokio::test]
async fn a_restore_that_accepts_loss_gives_every_block_that_it_does_not_name_as_lost() {
    let good = Arc::new(InMemory::new());
    let (_, [_, (backup, blocks)]) = two_backups(&open(good.clone(), None).await.unwrap()).await;
    let (all, mut kept) = (objects(&good).await, BTreeSet::new());
    for seed in 0..40 {
        let (mut random, store) = (Pcg64::seed_from_u64(seed), Arc::new(good.fork()));
        let count = random.random_range(0..3);
        let gone = Vec::from_iter(all.sample(&mut random, count));
        for path in &gone {
            store.delete(path).await.unwrap();
        }
        let (vm, sink) = (open(store, None).await.unwrap(), Arc::new(Mutex::new(Blocks::new())));
        let lost = vm.restore_readable(&backup.disks[0], sink.clone(), Arc::new(())).await.unwrap();
        assert!(lost.iter().all(|it| gone.iter().any(|path| it.damage.starts_with(path.as_ref()))));
        assert_eq!(lost.is_empty(), restore(&vm, backup.id).await.is_ok());
        let ranges = Vec::from_iter(lost.iter().flat_map(|it| &it.ranges));
        let mut expected = blocks.clone();
        expected.retain(|block, _| !ranges.iter().any(|it| it.contains(&(block * BLOCK))));
        assert!(*sink.lock() == expected, "seed {seed}");
        kept.insert(expected.len());
    }
    assert!(kept.len() > 4, "{kept:?}");
}

/// W941.
#[tokio::test]
async fn verifying_gives_parity_to_every_object_of_a_backup_that_has_none() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), key()).await.unwrap();
    let (_, backups) = two_backups(&vm).await;
    for path in paths(&store).await {
        match path.extension() {
            Some("parity") => store.delete(&path).await.unwrap(),
            Some("made") => drop(store.put(&path, "".into()).await.unwrap()),
            _ => {}
        }
    }
    assert!(is_whole(&vm).await);
    for path in paths(&store).await.iter().filter(|it| it.as_ref().starts_with("vms/")) {
        if !matches!(path.extension(), Some("parity" | "made")) {
            flip(&store, path, |length| length / 2).await;
        }
    }
    for (backup, blocks) in backups {
        assert!(restore(&vm, backup.id).await.unwrap() == blocks);
    }
}

/// W941.
#[tokio::test]
async fn a_deletion_leaves_nothing_of_a_backup_that_is_being_given_parity() {
    let whole = Arc::new(InMemory::new());
    let vm = open(whole.clone(), None).await.unwrap();
    let id = Model::default().back_up(&vm, None).await.unwrap().id;
    whole.put(&format!("vms/vm/backups/{id}.made").into(), "".into()).await.unwrap();
    for (calls, is_verifier_slow) in (0..5).flat_map(|it| [(it, false), (it, true)]) {
        let store = Arc::new(whole.fork());
        let link = Link::new(&store, false);
        let (slow, quick) = (link.open(calls).await, open(store, None).await.unwrap());
        let job = async |vm: &Vm, verifies| match verifies {
            true => drop(vm.verify(&[id], Arc::new(())).await.unwrap()),
            false => vm.delete(id).await.unwrap(),
        };
        let (_, other) =
            link.around(job(&slow, is_verifier_slow), job(&quick, !is_verifier_slow)).await;
        assert!(other.is_none() || quick.listed().await.unwrap().is_empty(), "at call {calls}");
    }
}

/// W941.
#[tokio::test]
async fn a_label_with_any_bit_flipped_is_named_and_the_right_key_is_not_blamed() {
    for key in [None, key()] {
        let (store, path) = (Arc::new(InMemory::new()), Path::from("baton-backups.json"));
        open(store.clone(), key.clone()).await.unwrap();
        let whole = read(&store, &path).await;
        for bit in 0..8 * whole.len() {
            let mut label = whole.clone();
            label[bit / 8] ^= 1 << (bit % 8);
            store.put(&path, label.into()).await.unwrap();
            let said = open(store.clone(), key.clone()).await.err().unwrap().to_string();
            assert!(said.contains("baton-backups.json is damaged"), "{said}");
        }
    }
}

/// W941.
#[tokio::test]
async fn a_label_with_any_bit_flipped_is_mended_once_a_backup_or_a_verify_has_given_it_parity() {
    for (key, verifies) in [(None, false), (key(), true)] {
        let (store, path) = (Arc::new(InMemory::new()), Path::from("baton-backups.json"));
        let vm = open(store.clone(), key.clone()).await.unwrap();
        match verifies {
            true => drop(vm.verify(&[], Arc::new(())).await.unwrap()),
            false => drop(Model::default().back_up(&vm, None).await.unwrap()),
        }
        let whole = read(&store, &path).await;
        for bit in 0..8 * whole.len() {
            let mut label = whole.clone();
            label[bit / 8] ^= 1 << (bit % 8);
            store.put(&path, label.into()).await.unwrap();
            open(store.clone(), key.clone()).await.unwrap();
            assert_eq!(read(&store, &path).await, whole);
        }
    }
}

/// W941.
#[tokio::test]
async fn a_backup_restores_though_the_label_can_be_neither_read_nor_put_back() {
    let store = Arc::new(InMemory::new());
    let (_, [(backup, blocks), _]) = two_backups(&open(store.clone(), None).await.unwrap()).await;
    let bad_sector = Some(Path::from("baton-backups.json"));
    let vm = Link { bad_sector, is_full: true, ..Link::new(&store, false) }.open(i64::MAX).await;
    assert!(restore(&vm, backup.id).await.unwrap() == blocks);
    assert_eq!(vm.repository().vm("other").unwrap().listed().await.unwrap(), []);
}

/// L1141.
#[tokio::test]
async fn a_rotten_manifest_that_a_bucket_refuses_to_delete_is_replaced_first() {
    let store = Arc::new(InMemory::new());
    let (_, [(kept, _), (rotten, _)]) =
        two_backups(&open(store.clone(), None).await.unwrap()).await;
    let bad_sector = Some(Path::from(format!("vms/vm/backups/{}", rotten.id)));
    let vm = Link { bad_sector, is_stuck: true, ..Link::new(&store, false) }.open(i64::MAX).await;
    vm.delete(rotten.id).await.unwrap();
    assert_eq!(vm.listed().await.unwrap(), [kept.id]);
    assert!(vm.sweep(ABANDON_AFTER).await.unwrap().freed_bytes > 0);
}

/// W1142.
#[tokio::test]
async fn an_object_of_which_a_bucket_sends_only_a_part_is_mended() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    let (_, [(backup, blocks), _]) = two_backups(&vm).await;
    let pack = vm.get_page(backup.disks[0].pages[&0]).await.unwrap().packs[0];
    let bad_sector = Some(Path::from(format!("vms/vm/data/{}", pack.id)));
    let vm = Link { bad_sector, ..Link::new(&store, false) }.open(i64::MAX).await;
    assert!(restore(&vm, backup.id).await.unwrap() == blocks);
}

/// L1141.
#[tokio::test]
async fn a_backup_whose_manifest_fails_every_call_restores_and_is_built_on() {
    let store = Arc::new(InMemory::new());
    let (mut disk, [_, (backup, blocks)]) =
        two_backups(&open(store.clone(), None).await.unwrap()).await;
    let bad_sector = Some(Path::from(format!("vms/vm/backups/{}", backup.id)));
    let vm = Link { bad_sector, ..Link::new(&store, false) }.open(i64::MAX).await;
    assert!(restore(&vm, backup.id).await.unwrap() == blocks);
    assert_eq!(disk.back_up(&vm, Some(&backup)).await.unwrap().parent, Some(backup.id));
}

/// L1141.
#[tokio::test]
async fn a_mended_manifest_is_put_back_unless_its_backup_is_deleted_meanwhile() {
    let rotten = Arc::new(InMemory::new());
    let vm = open(rotten.clone(), None).await.unwrap();
    let id = Model::default().back_up(&vm, None).await.unwrap().id;
    let path = Path::from(format!("vms/vm/backups/{id}"));
    let whole = read(&rotten, &path).await;
    flip(&rotten, &path, |length| length / 2).await;
    for calls in 0.. {
        let store = Arc::new(rotten.fork());
        let link = Link::new(&store, false);
        let (slow, quick) = (link.open(calls).await, open(store.clone(), None).await.unwrap());
        if link.around(slow.manifest(id), quick.delete(id)).await.1.is_none() {
            return assert_eq!(read(&store, &path).await, whole);
        }
        assert_eq!(paths(&store).await, label_and_parity(), "at call {calls}");
    }
}
