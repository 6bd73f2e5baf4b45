//! Backups of release 0.2.0, which name no cluster, and those that come after them.

use super::*;
use crate::hold::Kept;

const DISK_BLOCKS: u64 = 64;

/// One cluster's VM. All are made from one image.
struct Guest {
    cluster: &'static str,
    model: Model,
    /// The backup whose snapshot its cluster has.
    base: Option<Manifest>,
}

impl Guest {
    fn new(cluster: &'static str) -> Self {
        let mut model = Model::default();
        model.write(0..DISK_BLOCKS / 2);
        model.writes += 1000 * u64::from(cluster.as_bytes()[0]);
        Self { cluster, model, base: None }
    }

    /// With no release, by this one.
    async fn back_up(
        &mut self,
        vm: &Vm,
        by: Option<Release>,
        date: u64,
        is_full: bool,
    ) -> BackupId {
        let history = vm.history().await.unwrap();
        let base = self.base.take().filter(|it| history.get(it.id).is_some());
        let mut new = self.model.snapshot(base.as_ref().filter(|_| !is_full));
        new.origin.created = Timestamp::from_second(date as i64).unwrap().to_string();
        new.cluster = self.cluster.into();
        let disk = &mut new.disks[0];
        (disk.identity, disk.size_bytes) =
            (Some(format!("{}-1", self.cluster)), DISK_BLOCKS * BLOCK);
        disk.follows = base.map(|it| it.id);
        new.evidence = Evidence { history, base: disk.follows, ..Evidence::default() };
        let made = match by {
            Some(release) => back_up_as(release, vm, new).await,
            None => back_up(vm, new).await,
        };
        self.base.insert(made).id
    }
}

/// W451 and W555.
#[tokio::test]
async fn no_date_decides_against_a_cluster_whose_backups_are_all_of_the_second_release() {
    for release in [Some(Release::Second), Some(Release::Third), None] {
        let (vm, mut other) = (new_vm().await, Guest::new("b"));
        let first = Guest::new("a").back_up(&vm, Some(Release::Second), 1, false).await;
        for (date, release) in (2..).zip([release, release, None, None]) {
            let last = other.back_up(&vm, release, date, false).await;
            let doubt = Err(Doubt::Namesakes(last, first));
            assert_eq!(newest(&vm).await, doubt, "the name stands for one of two VMs");
            let history = vm.history().await.unwrap();
            assert_eq!(history.end_of_line(first).unwrap().id, first);
        }
    }
}

/// W555.
#[tokio::test]
async fn one_clusters_backups_are_in_no_doubt_through_the_releases_whichever_are_deleted() {
    use Release::*;
    let releases = [Some(Second), Some(Second), Some(Second), Some(Third), Some(Third), None, None];
    for deleted in 0..1 << 5 {
        let (vm, mut guest, mut last) = (new_vm().await, Guest::new("a"), None);
        for (step, release) in (0..).zip(releases) {
            guest.model.write([step]);
            let made = guest.back_up(&vm, release, 1 + step, false).await;
            if let Some(id) = last.replace(made).filter(|_| deleted << 1 >> step & 1 == 1) {
                vm.delete(id).await.unwrap();
            }
            assert_eq!(newest(&vm).await, Ok(made), "{deleted:b}, step {step}");
        }
    }
}

/// W555.
#[tokio::test]
async fn one_id_supersedes_all_full_backups_of_the_second_release() {
    let (vm, mut guest) = (new_vm().await, Guest::new("a"));
    for date in 1..4 {
        guest.back_up(&vm, Some(Release::Second), date, true).await;
    }
    guest.back_up(&vm, None, 4, false).await;
    let Err(Doubt::Namesakes(_, rival)) = newest(&vm).await else { panic!("nothing ties them") };
    let mut new = snapshot(&vm, "a-1", 5, 5).await;
    let history = &new.evidence.history;
    let named = history.get(rival).unwrap().position();
    new.evidence.follows = history.superseded_with(rival).chain([named]).collect();
    let made = back_up(&vm, new).await;
    assert_eq!(newest(&vm).await, Ok(made.id));
}

/// W555. In every other story all backups have one run, as under keys that can't delete.
#[tokio::test]
async fn a_name_that_two_clusters_have_backed_up_under_any_releases_is_in_doubt() {
    let mut answers = 0;
    for seed in 0..200 {
        let (vm, mut random) = (new_vm().await, Pcg64::seed_from_u64(seed));
        let (mut guests, mut makers) = (["a", "b"].map(Guest::new), BTreeMap::new());
        let mut upgrades = [0, 0];
        for date in 1..12 {
            let which = usize::from(date > seed % 7 || random.random_ratio(1, 5));
            upgrades[which] += usize::from(random.random_ratio(1, 6));
            let release = [Release::Second, Release::Third].get(upgrades[which]).copied();
            if seed % 2 == 1 {
                let kept = Kept { run: Some([1; 8]), ..Kept::default() };
                drop(Hold::take_over(&vm, write::HOLDER, &kept, &[]).await.unwrap());
            }
            guests[which].model.write([random.random_range(0..DISK_BLOCKS)]);
            let made = guests[which].back_up(&vm, release, date, random.random_ratio(1, 8)).await;
            makers.insert(made, which);
            if random.random_ratio(1, 3) && makers.len() > 1 {
                let id = *makers.keys().nth(random.random_range(0..makers.len())).unwrap();
                vm.delete(id).await.unwrap();
                makers.remove(&id);
            }
            if newest(&vm).await.is_ok() {
                let clusters = BTreeSet::from_iter(makers.values());
                assert_eq!(clusters.len(), 1, "seed {seed}, date {date}");
                answers += 1;
            }
        }
    }
    assert!(answers > 400, "only {answers} of 2200 were answered");
}

/// Both VMs' first backups have one run and the same data, and one of those is pruned.
#[tokio::test]
async fn two_vms_from_one_image_are_in_doubt_though_pruning_has_left_no_sign_of_that() {
    baton_known_bug::known_bug!("W555" fails with "the name stands for one of two VMs");
    let (vm, mut guests, mut firsts) = (new_vm().await, ["a", "b"].map(Guest::new), Vec::new());
    for (date, guest) in (1..).zip(&mut guests) {
        let kept = Kept { run: Some([1; 8]), ..Kept::default() };
        drop(Hold::take_over(&vm, write::HOLDER, &kept, &[]).await.unwrap());
        firsts.push(guest.back_up(&vm, Some(Release::Second), date, true).await);
    }
    guests[1].model.write([DISK_BLOCKS - 1]);
    guests[1].back_up(&vm, Some(Release::Second), 3, false).await;
    vm.delete(firsts[1]).await.unwrap();
    assert!(newest(&vm).await.is_err(), "the name stands for one of two VMs");
}
