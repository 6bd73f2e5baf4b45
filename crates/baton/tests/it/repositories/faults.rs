//! A backup that was confirmed is there, whatever has happened to names, storage and controllers.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use baton_local::Shape;

use super::*;
use crate::salvaged_snapshots::wait_until_level;

impl Site {
    pub(super) fn path(&self, within: &str) -> PathBuf {
        self.dir.path().join(within)
    }

    /// Of the VM `db`. Returns its id.
    #[track_caller]
    pub(super) fn back_up(&self, cluster: &TestCluster, options: &str) -> String {
        let made = self.json(cluster, &format!("backup create db --host h2 {options}"));
        made["id"].as_str().unwrap().into()
    }

    pub(super) fn ids(&self, cluster: &TestCluster) -> Vec<String> {
        let listed = self.json(cluster, "backup list");
        listed.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
    }

    /// Runs a script by `unshare` with these options, and with the settings of a command.
    pub(super) fn unshared(&self, cluster: &TestCluster, options: &str, script: &str) -> Command {
        let (mut shell, plain) =
            (Background::command(&format!("unshare {options} sh -c")), self.command(cluster, ""));
        shell.envs(plain.get_envs().filter_map(|(name, it)| Some((name, it?))));
        shell.arg(script).current_dir(&self.dir);
        shell
    }

    fn files(&self, folder: &str) -> Vec<PathBuf> {
        fs::read_dir(self.path(folder)).into_iter().flatten().map(|it| it.unwrap().path()).collect()
    }

    fn largest_pack(&self) -> PathBuf {
        let files = self.files("folder/vms/db/data").into_iter();
        files.max_by_key(|it| it.metadata().unwrap().len()).unwrap()
    }

    #[track_caller]
    fn assert_restores(&self, cluster: &TestCluster, live: &str) {
        self.run(cluster, "backup restore db --host h1 --prefix r-").ok();
        assert_same(live, &attach(cluster, "restored", &["r-db"])["r-db"]);
    }
}

/// With a VM `db`, whose one disk has that name and some data. Returns that disk's URI too.
pub(super) fn start() -> (TestCluster, Site, String) {
    let cluster = TestCluster::start();
    let live = cluster.api.vm("db", "h1", &["db"], GIB).exports["db"].clone();
    fill(&live, 1, 16);
    (cluster, Site::new(None), live)
}

/// A link to itself fails both `stat` and `open`, as a bad inode does.
fn while_unreadable(files: &[&Path], work: impl FnOnce()) {
    for file in files {
        fs::rename(file, file.with_added_extension("aside")).unwrap();
        symlink(file, file).unwrap();
    }
    work();
    files.iter().for_each(|it| fs::rename(it.with_added_extension("aside"), it).unwrap());
}

/// L78.
#[test]
fn a_backup_is_not_pruned_for_a_namesake_on_this_cluster_or_another() {
    let ((cluster, site, _), other) = (start(), TestCluster::start());
    site.back_up(&cluster, "");
    let mut kept = vec![site.back_up(&cluster, "")];
    cluster.api.delete("attachments/db").ok::<Value>();
    cluster.api.delete("volumes/db").ok::<Value>();
    for cluster in [&cluster, &other] {
        cluster.api.vm("db", "h1", &["db"], GIB);
        site.back_up(cluster, "");
        kept.push(site.back_up(cluster, "--full"));
    }
    site.run(&cluster, "backup prune --keep-last 1").ok();
    assert_eq!(site.ids(&cluster), kept);
}

/// L79.
#[test]
fn a_backup_sends_again_what_was_cut_short_and_says_so() {
    let (cluster, site, live) = start();
    site.back_up(&cluster, "");
    fs::write(site.largest_pack(), "cut").unwrap();
    let next = site.run(&cluster, "backup create db --host h2");
    site.assert_restores(&cluster, &live);
    assert!(next.stderr.contains("sent again"));
}

/// L80.
#[test]
fn of_two_backups_of_one_snapshot_the_later_is_the_newest_and_the_whole_one_is_kept() {
    let (cluster, site, _) = start();
    cluster.api.snapshot("monday", &["db"]);
    let mut made = Vec::from_iter((0..5).map(|_| site.back_up(&cluster, "--snapshot monday")));
    let whole = site.files("folder/vms/db/data");
    made.push(site.back_up(&cluster, "--snapshot monday --full"));
    assert_eq!(site.ids(&cluster), made);
    let own = site.files("folder/vms/db/data").into_iter().find(|it| !whole.contains(it));
    let own = own.unwrap().with_extension("");
    fs::write(&own, "rot").unwrap();
    fs::remove_file(own.with_extension("parity")).unwrap();
    site.run(&cluster, "backup prune --keep-last 1");
    assert_eq!(site.ids(&cluster), made[4..]);
    site.run(&cluster, &format!("backup verify db {}", made[4])).ok();
}

/// W120.
#[test]
fn a_backup_does_not_complete_a_snapshot_that_a_dead_controller_began() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = &cluster.api.vm("db", "h1", &["root", "db"], GIB).exports["db"];
    let folder = site.dir.path().canonicalize().unwrap().join("folder");
    let name = &baton_api::backup_snapshots("db", folder.to_str().unwrap())[0];
    cluster.process("h1").pause().unwrap();
    let first = site.start(&cluster, "backup create db --host h2");
    wait_until("the snapshot was pending", || {
        cluster.api.send("DELETE", &format!("snapshots/{name}?if_id=0"), "").status == 409
    });
    cluster.process("c1").kill().unwrap();
    first.end_with(Signal::KILL);
    cluster.process("h1").resume().unwrap();
    fill(live, 1, 16);
    let began = jiff::Timestamp::now();
    cluster.revive("c1");
    let id: baton_backup::BackupId = site.back_up(&cluster, "").parse().unwrap();
    site.assert_restores(&cluster, live);
    assert!(id.instant() > began);
}

/// H102.
#[test]
fn backups_go_on_after_a_salvage_though_the_old_volume_keeps_its_snapshot() {
    let (cluster, site) =
        (TestCluster::with(Shape { nodes: 5, racks: 5, ..Shape::default() }), Site::new(None));
    fill(&cluster.api.vm("db", "h1", &["db"], GIB).exports["db"], 1, 16);
    site.back_up(&cluster, "");
    cluster.api.delete("attachments/db").ok::<Value>();
    wait_until_level(&cluster.api, "db");
    for replica in &cluster.api.volume("db").replicas[1..] {
        cluster.process(&replica.node).kill().unwrap();
    }
    cluster.baton("volume salvage db --accept-data-loss").ok();
    let live = &attach(&cluster, "db", &["db"])["db"];
    site.back_up(&cluster, "");
    for seed in 2..4 {
        Client::connect(live).unwrap().write(0, &noise(seed, 4096)).unwrap();
        assert_eq!(site.json(&cluster, "backup create db --host h2")["read_bytes"], 4096);
    }
    assert_eq!(count(&cluster, "snapshots"), 2);
    site.assert_restores(&cluster, live);
}

/// H106.
#[test]
fn two_backups_of_one_snapshot_on_one_host_both_end_well() {
    let (cluster, site, _) = start();
    cluster.api.snapshot("monday", &["db"]);
    slow_drives(&cluster, 300);
    let signal = |it: &Background, signal| {
        kill_process(Pid::from_raw(it.id() as i32).unwrap(), signal).unwrap()
    };
    let both = ["near", "far"].map(|place| {
        let log = site.path(&format!("{place}.log"));
        let words = format!("backup create db --host h2 --snapshot monday -r {place}");
        let backup = Background::spawn(
            site.command(&cluster, &words).stderr(fs::File::create(&log).unwrap()),
        );
        wait_until("it had begun, or was waiting", || {
            !site.files(&format!("{place}/vms/db/backups")).is_empty()
                || fs::read_to_string(&log).unwrap().contains("waiting")
        });
        signal(&backup, Signal::STOP);
        backup
    });
    slow_drives(&cluster, 0);
    for mut backup in both {
        signal(&backup, Signal::CONT);
        backup.wait_for_success();
    }
}

/// H107.
#[test]
fn a_chain_of_files_takes_the_longest_names() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let [volume, first, second] = [1, 2, 3].map(|it| format!("{it:a>128}"));
    let live = &cluster.api.vm("db", "h1", &[&volume], GIB).exports[&volume];
    let back_up = |seed, name: &str, options: &str| {
        Client::connect(live).unwrap().write(seed * MIB, &noise(seed, 4096)).unwrap();
        cluster.api.snapshot(name, &[&volume]);
        site.json(&cluster, &format!("snapshot backup {name} chain --host h2 {options}"))
    };
    back_up(1, &first, "");
    let last = back_up(2, &second, &format!("--since {first}"));
    cluster
        .baton(&format!("volume import new {} --host h1", last[0]["path"].as_str().unwrap()))
        .ok();
    assert_same(live, &attach(&cluster, "new", &["new"])["new"]);
}

/// L90.
#[test]
fn a_backup_that_cannot_be_looked_at_for_a_time_is_not_taken_for_deleted() {
    let (cluster, site, live) = start();
    site.back_up(&cluster, "");
    fill(&live, 2, 16);
    let manifest = site.path(&format!("folder/vms/db/backups/{}", site.back_up(&cluster, "")));
    // Its names can be listed, but no file can be looked at. In a user namespace that binds root too.
    let set_mode = |it| {
        fs::set_permissions(manifest.parent().unwrap(), fs::Permissions::from_mode(it)).unwrap()
    };
    set_mode(0o600);
    let pruned =
        Ran::from(&mut site.unshared(&cluster, "--user", &format!("{BATON} backup prune")));
    set_mode(0o700);
    site.run(&cluster, "backup verify").ok();
    pruned.failed(5, "refuses access");
    while_unreadable(&[&manifest, &manifest.with_added_extension("made")], || {
        site.run(&cluster, "backup prune").failed(2, "nothing of this VM is freed");
        site.run(&cluster, "backup verify").failed(2, "1 of 2 backups");
        site.run(&cluster, "backup restore db --host h1 --prefix r-").failed(7, "can't be read");
    });
    site.assert_restores(&cluster, &live);
}

/// H121.
#[test]
fn an_object_that_cannot_be_read_is_one_finding_among_the_verdicts() {
    let (cluster, site, live) = start();
    site.back_up(&cluster, "");
    while_unreadable(&[&site.largest_pack()], || {
        site.back_up(&cluster, "");
        site.run(&cluster, "backup verify").failed(2, "1 of 2 backups");
        site.assert_restores(&cluster, &live);
    });
}

/// W140.
#[test]
fn other_users_are_shut_out_of_backups_that_are_not_encrypted() {
    let (cluster, site, _) = start();
    let vms = site.path("folder/vms");
    fs::create_dir(site.path("folder")).unwrap();
    for _ in 0..2 {
        Ran::from(
            site.command(&cluster, "backup create db --host h2").env_remove("BATON_KEY_FILE"),
        )
        .ok();
        assert_eq!(vms.metadata().unwrap().permissions().mode() & 0o007, 0);
        fs::set_permissions(&vms, fs::Permissions::from_mode(0o755)).unwrap();
    }
}

/// L93.
#[test]
fn one_disk_of_a_stopped_vm_does_not_pass_for_all_of_it() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["db", "data"], GIB);
    let whole = site.back_up(&cluster, "");
    cluster.api.delete("attachments/db").ok::<Value>();
    site.run(&cluster, "backup create db --host h2").failed(4, "has data");
    cluster.api.snapshot("part", &["db"]);
    let part = site.back_up(&cluster, "--snapshot part");
    site.run(&cluster, "backup prune --keep-last 1").ok();
    assert_eq!(site.ids(&cluster), [whole, part]);
}

/// L131.
#[test]
fn a_backup_of_one_disk_neither_ends_that_guard_nor_costs_a_standby_the_others() {
    let (cluster, standby, site) = (TestCluster::start(), TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["db", "data"], GIB);
    site.back_up(&cluster, "");
    site.run(&standby, "standby follow db --host h1 --once").ok();
    cluster.api.snapshot("running", &["db"]);
    site.back_up(&cluster, "--snapshot running");
    cluster.api.delete("attachments/db").ok::<Value>();
    cluster.api.snapshot("stopped", &["db"]);
    site.back_up(&cluster, "--snapshot stopped");
    site.run(&cluster, "backup create db --host h2").failed(4, "has data");
    let followed = site.run(&standby, "standby follow db --host h1 --once");
    assert!(followed.stderr.contains("only some"), "{}", followed.stderr);
    standby.baton("standby promote db").ok();
    attach(&standby, "db", &["db", "data"]);
}

/// W459. The second pruning deletes what was stored before versioning began.
#[test]
fn pruning_reports_nothing_as_freed_that_a_bucket_keeps_as_old_versions() {
    let (cluster, _, _) = start();
    let site = Site::new(Some(S3::start()));
    site.back_up(&cluster, "");
    for round in 0..3 {
        if round == 1 {
            site.s3.as_ref().unwrap().enable_versioning();
        }
        site.back_up(&cluster, "--full");
        let pruned = &site.json(&cluster, "backup prune db --keep-last 1")[0];
        let is_some = |field: &str| pruned[field].as_u64() > Some(0);
        let found = (is_some("freed_bytes"), is_some("noncurrent_bytes"));
        assert_eq!(found, (round == 0, round > 0), "round {round}: {pruned}");
    }
}

/// L132. A unit's sandbox binds a bare mount point onto itself.
#[test]
fn the_first_backup_does_not_go_under_a_mount_point_on_which_nothing_is_mounted() {
    let (cluster, site, _) = start();
    let point = site.path("big disk");
    fs::create_dir_all(site.path("big disk/made")).unwrap();
    symlink(&point, site.path("link")).unwrap();
    let point = point.display().to_string();
    let line = format!("filer:/backups {} nfs noauto 0 0", point.replace(' ', "\\040"));
    fs::write(site.path("fstab"), format!("# / is there\n/dev/a / ext4 rw\n{line}\n")).unwrap();
    let link = site.path("link").display().to_string();
    fs::write(site.path("unit"), format!("[Mount]\nWhat=filer:/backups\nWhere={link}\n")).unwrap();
    let back_up = |set_up: &str, folder: &str| {
        let script =
            format!("{set_up} && {BATON} backup create db --host h2 --repository '{folder}'");
        Ran::from(&mut site.unshared(&cluster, "--map-root-user --mount", &script))
    };
    let fstab = "mount --bind fstab /etc/fstab";
    let unit = "mount -t tmpfs units /etc/systemd && install -D unit /etc/systemd/system/b.mount";
    let sandboxed = &format!("{fstab} && mount --bind 'big disk' 'big disk'");
    for (set_up, folder) in [(fstab, "link/new"), (unit, "big disk/made"), (sandboxed, "big disk")]
    {
        back_up(set_up, folder).failed(2, "nothing is mounted on");
    }
    assert_eq!((site.files("big disk").len(), site.files("big disk/made").len()), (1, 0));
    back_up(&format!("{fstab} && mount -t tmpfs filer 'big disk'"), "big disk/new").ok();
}

/// L132.
#[test]
fn an_unmounted_repository_is_missed_though_its_backups_have_left_no_snapshot() {
    let (cluster, site, _) = start();
    cluster.api.snapshot("monday", &["db"]);
    site.back_up(&cluster, "--snapshot monday");
    fs::rename(site.path("folder"), site.path("away")).unwrap();
    for loses_catalog in [false, true] {
        if loses_catalog {
            crate::half_done::lose_catalog(&cluster);
            crate::half_done::rebuild(&cluster);
        }
        for verb in ["create db --snapshot monday", "serve"] {
            site.run(&cluster, &format!("backup {verb} --host h1")).failed(4, "mounted?");
        }
    }
    assert!(!site.path("folder").exists());
}

/// W452.
#[test]
fn a_restore_by_name_refuses_a_backup_that_is_known_to_lack_a_disk() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let restore = |words| site.run(&cluster, &format!("backup restore db --host h1 {words}"));
    cluster.api.vm("db", "h1", &["root", "data"], GIB);
    cluster.api.snapshot("first", &["root"]);
    site.back_up(&cluster, "--snapshot first");
    assert!(restore("--prefix a-").stderr.contains("lacks data"));
    let whole = site.back_up(&cluster, "");
    cluster.api.snapshot("second", &["root"]);
    let part = site.back_up(&cluster, "--snapshot second");
    restore("--prefix b-").failed(2, &format!("all of its disks is {whole}"));
    restore("--prefix b- --only data").failed(2, &whole);
    assert_eq!(count(&cluster, "volumes"), 3);
    restore("--prefix b- --only root").ok();
    assert!(restore(&format!("{part} --prefix c-")).stderr.contains("lacks data"));
}

/// W458.
#[test]
fn restored_volumes_and_a_standbys_have_the_limits_that_were_backed_up() {
    let ((cluster, site, _), standby) = (start(), TestCluster::start());
    let follow = || site.run(&standby, "standby follow db --host h1 --once").ok();
    for (words, prefix) in [("--iops 900 --bandwidth 200M", "a-"), ("--iops 0", "b-")] {
        cluster.baton(&format!("volume limit db {words}")).ok();
        let limits = cluster.api.volume("db").limits;
        site.back_up(&cluster, "");
        follow();
        site.run(&standby, &format!("backup restore db --host h1 --prefix {prefix}")).ok();
        let both = ["db", &format!("{prefix}db")].map(|it| standby.api.volume(it).limits);
        assert_eq!(both, [limits; 2]);
    }
    let limits = cluster.api.volume("db").limits;
    cluster.api.snapshot("last", &["db"]);
    cluster.api.delete("attachments/db").ok::<Value>();
    cluster.api.delete("volumes/db").ok::<Value>();
    site.back_up(&cluster, "--snapshot last");
    site.run(&cluster, "backup restore db --host h1").ok();
    standby.baton("standby promote db").ok();
    assert_eq!([&cluster, &standby].map(|it| it.api.volume("db").limits), [limits; 2]);
}
