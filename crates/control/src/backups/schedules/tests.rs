use serde_json::{from_value, json};

use super::*;
use crate::attachments::disks::record_unsettled;
use crate::catalog::rows::Volume;
use crate::rig::Rig;

/// It has a default schedule, and these volumes.
async fn scheduled(version: Version, volumes: &[&str]) -> Rig {
    let rig = Rig::at(version).await;
    let default = json!({ "repository": "/r", "every_s": 86_400 });
    let mut transaction = rig.catalog.transaction();
    transaction.put::<BackupSchedule>(&from_value(default).unwrap());
    transaction.commit().await.unwrap();
    for name in volumes {
        rig.add_volume(name).await;
    }
    rig
}

async fn survey(rig: &Rig) {
    let (schedules, mut indebted) = (&rig.calls.schedules, Vec::new());
    schedules.survey(&mut indebted).await.unwrap();
    if let Some(labeller) = schedules.labeller() {
        labeller.follow(&indebted).await;
    }
}

/// L906.
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_vm_whose_fence_is_late_is_backed_up_after_it() {
    let rig = scheduled(Version::NEWEST, &["root", "data"]).await;
    let schedules = &rig.calls.schedules;
    attach(&rig, "db", &["root", "data"]).await;
    stop(&rig).await;
    for attachment in [Some(baton_plan::aside::name("db", VolumeId(2))), None] {
        let mut transaction = rig.catalog.transaction();
        let volume: Volume = transaction.get("data").await.unwrap().unwrap();
        transaction.put(&Volume { attachment: attachment.clone(), ..volume });
        transaction.commit().await.unwrap();
        survey(&rig).await;
        let claimed = schedules.claim("db", "w").await.map(|it| it.volumes.join(" ")).ok();
        assert_eq!(claimed.as_deref(), attachment.is_none().then_some("root data"));
    }
}

/// H1165.
#[test]
fn a_disk_that_is_set_aside_is_no_vm() {
    let default = from_value(json!({ "repository": "/r", "every_s": 86_400 })).unwrap();
    let has_job = |vm: &str| wanted(vm, None, None, Some(&default), Life::Attached).is_some();
    assert!(!has_job(&baton_plan::aside::name("web", VolumeId(1))));
    assert!(has_job("leaving-party"));
}

/// L1162.
#[tokio::test(flavor = "multi_thread")]
async fn a_former_disk_that_goes_to_another_vm_cancels_no_last_backup() {
    let rig = Rig::new().await;
    let (schedules, attachments) = (&rig.calls.schedules, &rig.calls.attachments);
    let default = from_value(json!({ "repository": "/r", "every_s": 86_400 })).unwrap();
    let mut job = Job::new("db", &default, now_ms());
    for name in ["root", "spare"] {
        rig.add_volume(name).await;
    }
    job.set_volumes([VolumeId(1), VolumeId(2)].into());
    job.set_volumes([VolumeId(1)].into());
    job.set_attached([VolumeId(1)].into());
    let mut transaction = rig.catalog.transaction();
    transaction.put(&default);
    transaction.put(&job);
    transaction.commit().await.unwrap();
    let new = json!({ "name": "web", "host": "h1", "volumes": ["spare"] });
    attachments.attach(&from_value(new).unwrap()).await.unwrap();
    survey(&rig).await;
    assert_eq!(schedules.claim("db", "w").await.unwrap().volumes, ["root"]);
}

/// The VM `db` has run with `root` and `data`, and has been backed up.
async fn with_a_vm() -> Rig {
    with_a_vm_at(Version::NEWEST).await
}

async fn with_a_vm_at(version: Version) -> Rig {
    let rig = scheduled(version, &["root", "data", "other"]).await;
    attach(&rig, "db", &["root", "data"]).await;
    assert_eq!(back_up(&rig).await.as_deref(), Some(""));
    rig
}

async fn attach(rig: &Rig, vm: &str, volumes: &[&str]) {
    let new = json!({ "name": vm, "host": "h1", "volumes": volumes });
    rig.calls.attachments.attach(&from_value(new).unwrap()).await.unwrap();
}

async fn stop(rig: &Rig) {
    let intent = Intent::new(Meant::default(), Caller::new(|| true));
    rig.calls.attachments.detach("db", &intent).await.unwrap();
}

/// The detached volumes that the backup had to have, if one was due.
async fn back_up(rig: &Rig) -> Option<String> {
    let schedules = &rig.calls.schedules;
    survey(rig).await;
    let job = schedules.claim("db", "w").await.ok()?;
    let made = BackupReport { worker: "w".into(), made: true, error: None };
    schedules.report("db", &made).await.unwrap();
    Some(job.volumes.join(" "))
}

async fn unplug(rig: &Rig) {
    let intent = Intent::new(Meant::default(), Caller::new(|| true));
    rig.calls.attachments.remove_disk("db", "data", &intent).await.unwrap();
}

async fn begin_unplug(rig: &Rig) {
    let mut transaction = rig.catalog.transaction();
    let mut vm: Attachment = transaction.get("db").await.unwrap().unwrap();
    vm.disks[1].stage = DiskStage::Leaving;
    record_unsettled(&mut transaction, &vm).await.unwrap();
}

/// L1272.
#[tokio::test(flavor = "multi_thread")]
async fn an_unplug_makes_a_backup_due_only_once_the_disk_has_left() {
    let rig = with_a_vm().await;
    begin_unplug(&rig).await;
    assert_eq!(back_up(&rig).await, None);
    unplug(&rig).await;
    assert!(back_up(&rig).await.is_some());
}

/// L1274.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_left_just_before_the_stop_cancels_no_last_backup() {
    let rig = with_a_vm().await;
    unplug(&rig).await;
    stop(&rig).await;
    attach(&rig, "web", &["data"]).await;
    assert_eq!(back_up(&rig).await.as_deref(), Some("root"));
}

/// L1279.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_vm_of_the_same_name_cancels_no_last_backup() {
    let rig = with_a_vm().await;
    stop(&rig).await;
    attach(&rig, "db", &["other"]).await;
    stop(&rig).await;
    for owed in [Some("root data"), Some("other"), None] {
        assert_eq!(back_up(&rig).await.as_deref(), owed);
    }
}

/// L1279.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_vm_of_the_same_name_cancels_no_last_backup_at_version_21() {
    baton_known_bug::known_bug!("L1279" fails with "the earlier VM is owed nothing");
    let rig = with_a_vm_at(Version::LAST_BACKUPS).await;
    stop(&rig).await;
    attach(&rig, "db", &["other"]).await;
    let first = back_up(&rig).await;
    assert_eq!(first.as_deref(), Some("root data"), "the earlier VM is owed nothing");
}

/// L1273.
#[tokio::test(flavor = "multi_thread")]
async fn a_salvaged_volume_takes_its_place_in_the_last_backup() {
    let rig = with_a_vm().await;
    stop(&rig).await;
    let mut transaction = rig.catalog.transaction();
    let mut old: Volume = transaction.get("data").await.unwrap().unwrap();
    let mut new: Volume = transaction.get("other").await.unwrap().unwrap();
    stopped::pass_on(&mut transaction, &old, &mut new).await.unwrap();
    old.lineage.0.former_name = Some("other".into());
    [old, new].iter().for_each(|it| transaction.put(it));
    transaction.commit().await.unwrap();
    assert_eq!(back_up(&rig).await.as_deref(), Some("root other"));
}

/// Those whose logs say that they are owed a backup.
fn labelled_as_owed(rig: &Rig) -> BTreeSet<u64> {
    let volumes = &rig.members.lock().volumes;
    let owed = volumes.iter().filter(|(_, it)| it.labels.last_vm().is_some_and(|it| it.is_owed));
    owed.map(|(id, _)| id.0).collect()
}

/// L906.
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_vm_that_loses_a_volume_is_owed_a_backup_of_the_rest() {
    for version in [Version::LAST_BACKUPS, Version::NEWEST] {
        let rig = with_a_vm_at(version).await;
        stop(&rig).await;
        attach(&rig, "web", &["root"]).await;
        survey(&rig).await;
        let job = rig.calls.schedules.claim("db", "w").await.unwrap();
        assert_eq!([job.volumes.join(" "), job.lost.join(" ")], ["data root", "root"]);
    }
}

/// L906. The VM gives up its disks one at a time, and then loses the last.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_left_before_the_stop_is_owed_a_backup_whatever_becomes_of_the_others() {
    let rig = with_a_vm().await;
    unplug(&rig).await;
    stop(&rig).await;
    attach(&rig, "web", &["root"]).await;
    assert_eq!(back_up(&rig).await.as_deref(), Some("data root"));
}

/// L906.
#[tokio::test(flavor = "multi_thread")]
async fn a_volumes_log_says_that_it_is_owed_a_backup_from_its_leaving_until_it_has_one() {
    let rig = with_a_vm().await;
    unplug(&rig).await;
    assert_eq!(labelled_as_owed(&rig), [2].into());
    rig.members.lock().silent_volumes.insert(VolumeId(2));
    back_up(&rig).await.unwrap();
    stop(&rig).await;
    back_up(&rig).await.unwrap();
    survey(&rig).await;
    assert_eq!(labelled_as_owed(&rig), [2].into());
    rig.members.lock().silent_volumes.clear();
    survey(&rig).await;
    assert_eq!(labelled_as_owed(&rig), [].into());
}

/// L906. It is as if the VM had stopped before version 22.
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_vms_volumes_that_have_no_label_are_given_one() {
    let rig = with_a_vm().await;
    stop(&rig).await;
    rig.members.lock().volumes.values_mut().for_each(|it| it.labels = Default::default());
    survey(&rig).await;
    assert_eq!(labelled_as_owed(&rig), [1, 2].into());
}

/// L1540.
#[tokio::test(flavor = "multi_thread")]
async fn last_backups_follow_the_schedule_to_another_repository() {
    let rig = with_a_vm().await;
    stop(&rig).await;
    attach(&rig, "db", &["other"]).await;
    stop(&rig).await;
    let mut transaction = rig.catalog.transaction();
    let moved = json!({ "repository": "/new", "every_s": 86_400 });
    transaction.put::<BackupSchedule>(&from_value(moved).unwrap());
    transaction.commit().await.unwrap();
    survey(&rig).await;
    assert_eq!(rig.calls.schedules.due("/new", false).unwrap().items.len(), 1);
    assert_eq!(labelled_as_owed(&rig), [1, 2, 3].into());
    for owed in [Some("root data"), Some("other"), None] {
        assert_eq!(back_up(&rig).await.as_deref(), owed);
    }
}

/// L466.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_between_two_surveys_is_owed_a_backup() {
    let rig = scheduled(Version::NEWEST, &["long", "short"]).await;
    let (schedules, attachments) = (&rig.calls.schedules, &rig.calls.attachments);
    // Each job is new at first. Then one rests, and the other has only just had its last backup.
    for (vm, is_surveyed) in [("long", true), ("short", false), ("long", false), ("short", false)] {
        let new = from_value(json!({ "name": vm, "host": "h1", "volumes": [vm] })).unwrap();
        attachments.attach(&new).await.unwrap();
        if is_surveyed {
            survey(&rig).await;
        }
        let intent = Intent::new(Meant::default(), Caller::new(|| true));
        attachments.detach(vm, &intent).await.unwrap();
        survey(&rig).await;
        let due = schedules.due("/r", false).unwrap().items;
        assert!(due.iter().any(|it| it.attachment == vm), "no backup is due for the {vm} run");
        assert_eq!(schedules.claim(vm, "w").await.unwrap().volumes, [vm]);
        let made = BackupReport { worker: "w".into(), made: true, error: None };
        schedules.report(vm, &made).await.unwrap();
    }

    // W600. Another VM has had the volume since.
    for vm in ["short", "borrower"] {
        let new = json!({ "name": vm, "host": "h1", "volumes": ["short"] });
        attachments.attach(&from_value(new).unwrap()).await.unwrap();
        let intent = Intent::new(Meant::default(), Caller::new(|| true));
        attachments.detach(vm, &intent).await.unwrap();
    }
    survey(&rig).await;
    let due = schedules.due("/r", false).unwrap().items;
    assert_eq!(Vec::from_iter(due.iter().map(|it| &it.attachment)), ["borrower"]);
}
