//! Storage that seems empty for a time, or whose path comes to lead elsewhere.

use std::fs;
use std::os::unix::fs::symlink;

use super::*;

const LAST: Retention = Retention { last: 1, daily: 0, weekly: 0, monthly: 0 };

/// A deleted volume's two backups, and one of a namesake. Returns the two that every rule keeps.
async fn with_namesake(vm: &Vm) -> [(BackupId, Blocks); 2] {
    let (mut disk, mut made) = (Model::default(), Vec::new());
    for identity in ["1", "1", "2"] {
        disk.write(0..3);
        let mut new = disk.snapshot(None);
        new.disks[0].identity = Some(identity.into());
        made.push((vm.back_up(new, Arc::new(())).await.unwrap().id, disk.data()));
    }
    made.split_off(1).try_into().unwrap()
}

async fn prune(vm: &Vm) -> Result<Swept> {
    for id in vm.expiry(LAST).await?.expired {
        vm.delete(id).await?;
    }
    vm.sweep(ABANDON_AFTER).await
}

/// Runs `job` on copies of the bucket, each of which is empty, or fails, for another stretch of the job's calls.
async fn with_each_gap(whole: &InMemory, job: impl AsyncFn(&Vm, Arc<InMemory>)) {
    for start in 0.. {
        for (empty_for, fails_for) in
            [1, 2, 3, 4, 6, 9, 1000].into_iter().flat_map(|it| [(it, 0), (0, it)])
        {
            let store = Arc::new(whole.fork());
            let link = Link { empty_for, fails_for, ..Link::new(&store, false) };
            job(&link.open(start).await, store).await;
            if link.calls_left.load(Relaxed) > 0 {
                return assert!(start > 5);
            }
        }
    }
}

/// L900, L901.
#[tokio::test]
async fn a_bucket_that_seems_empty_for_any_part_of_a_pruning_loses_nothing_that_is_kept() {
    let whole = Arc::new(InMemory::new());
    let kept = with_namesake(&open(whole.clone(), None).await.unwrap()).await;
    with_each_gap(&whole, async |vm, store| {
        drop(prune(vm).await);
        let vm = open(store, None).await.unwrap();
        for (id, blocks) in &kept {
            assert!(restore(&vm, *id).await.unwrap() == *blocks);
        }
    })
    .await;
}

/// L900.
#[tokio::test]
async fn a_bucket_that_shows_its_label_and_hides_the_rest_loses_nothing_that_is_kept() {
    let whole = Arc::new(InMemory::new());
    let kept = with_namesake(&open(whole.clone(), None).await.unwrap()).await;
    let at_random = |seed| Hiding::AtRandom(Arc::new(Mutex::new(Pcg64::seed_from_u64(seed))));
    for hiding in [Hiding::Folder("vms/vm/backups")].into_iter().chain((0..400).map(at_random)) {
        let store = Arc::new(whole.fork());
        let link = Link { hides: Some(hiding), ..Link::new(&store, false) };
        drop(prune(&link.open(i64::MAX).await).await);
        let vm = open(store, None).await.unwrap();
        for (id, blocks) in &kept {
            assert!(restore(&vm, *id).await.unwrap() == *blocks);
        }
    }
}

/// L900. An earlier release has stored no anchor.
#[tokio::test]
async fn the_deletion_of_a_vms_last_backup_frees_all_of_its_data_in_a_bucket() {
    let store = Arc::new(InMemory::new());
    let vm = open(store.clone(), None).await.unwrap();
    with_namesake(&vm).await;
    store.delete(&"vms/vm/backups/anchor".into()).await.unwrap();
    for id in vm.listed().await.unwrap() {
        vm.delete(id).await.unwrap();
    }
    let swept = vm.sweep(ABANDON_AFTER).await.unwrap();
    assert!(swept.freed_bytes > 0 && swept.kept_bytes == 0);
}

/// L901, L1146.
#[tokio::test]
async fn a_bucket_that_seems_empty_for_a_time_fails_a_reader_but_never_misleads_it() {
    let whole = Arc::new(InMemory::new());
    let [_, (newest, _)] = with_namesake(&open(whole.clone(), None).await.unwrap()).await;
    // Parity alone restores an object as small as these, which would hide a false finding.
    for path in paths(&whole).await.iter().filter(|it| it.extension() == Some("parity")) {
        whole.delete(path).await.unwrap();
    }
    with_each_gap(&whole, async |vm, _| {
        let read = async {
            let ids = vm.backups().await?;
            assert_eq!((ids.len(), ids.last()), (3, Some(&newest)));
            assert!(vm.history().await?.backups().all(Summary::is_readable));
            let verdicts = vm.verify(&ids, Arc::new(())).await?;
            assert!(verdicts.len() == 3 && verdicts.iter().all(|it| it.damage.is_empty()));
            Ok(())
        };
        assert!(matches!(read.await, Ok(()) | Err(Error::Storage(_))));
    })
    .await;
}

/// A repository whose path is a link, which leads to `old` at first.
struct Linked(tempfile::TempDir);

impl Linked {
    async fn new() -> (Self, Repository) {
        let this = Self(tempfile::tempdir().unwrap());
        this.turn_to("old");
        let repository = this.open("link").await;
        (this, repository)
    }

    async fn open(&self, name: &str) -> Repository {
        Repository::open(&Location::Folder(self.path(name)), None, true, Duration::ZERO)
            .await
            .unwrap()
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.0.path().join(name)
    }

    fn turn_to(&self, name: &str) {
        fs::create_dir_all(self.path(name)).unwrap();
        symlink(name, self.path("next")).unwrap();
        fs::rename(self.path("next"), self.path("link")).unwrap();
    }
}

/// L900.
#[tokio::test]
async fn a_job_stays_with_its_folder_though_another_takes_its_path() {
    let (place, repository) = Linked::new().await;
    let vm = repository.vm("vm").unwrap();
    let kept = with_namesake(&vm).await;
    fs::rename(place.path("old"), place.path("away")).unwrap();
    place.open("old").await;
    assert!(prune(&vm).await.unwrap().kept_bytes > 0);
    for (id, blocks) in kept {
        assert!(restore(&vm, id).await.unwrap() == blocks);
    }
    assert!(!place.path("old/vms").exists());
}

/// L902.
#[tokio::test]
async fn a_backup_counts_as_made_only_where_the_repositorys_path_leads() {
    let (place, repository) = Linked::new().await;
    place.turn_to("new");
    let moved = place.open("new").await.vm("vm").unwrap();
    let made = Model::default().back_up(&repository.vm("vm").unwrap(), None).await;
    assert!(matches!(made, Err(Error::Overtaken(_))), "{made:?}");
    let made = Model::default().back_up(&repository.afresh().vm("vm").unwrap(), None).await;
    assert_eq!(moved.backups().await.unwrap(), [made.unwrap().id]);
}

/// L900.
#[tokio::test]
async fn data_is_not_swept_while_its_manifests_are_out_of_sight() {
    let (place, repository) = Linked::new().await;
    let vm = repository.vm("vm").unwrap();
    let [_, (id, blocks)] = with_namesake(&vm).await;
    let (folder, aside) = (place.path("old/vms/vm/backups"), place.path("aside"));
    fs::rename(&folder, &aside).unwrap();
    assert!(matches!(prune(&vm).await, Err(Error::Damaged { .. })));

    // Links to storage that is away.
    fs::create_dir(&folder).unwrap();
    for name in fs::read_dir(&aside).unwrap().map(|it| it.unwrap().file_name()) {
        symlink(place.path("tier").join(&name), folder.join(&name)).unwrap();
    }
    assert!(matches!(prune(&vm).await, Err(Error::Damaged { .. })));
    fs::rename(aside, place.path("tier")).unwrap();
    assert!(restore(&vm, id).await.unwrap() == blocks);
}
