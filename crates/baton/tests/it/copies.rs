//! Imports, exports and backups that overlap, are interrupted, or are followed by a power cut.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::{Child, Stdio};
use std::{env, thread};

use baton_api::{Attachment, Page, Snapshot, Volume};
use baton_nbd_client::Client;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::harness::{BATON, Background, MIB, TestCluster, VolatileFolder};
use crate::harness::{noise, run, temporary_folder, wait_until};

/// Stands in for qemu-img. It waits before and after the first `convert` or `rebase`, until it is
/// let go or its caller has gone.
const GATE: &str = r#"#!/bin/bash
dir=${0%/*}
PATH=${PATH#*:}
wait_at() {
    touch "$dir/$1"
    until [[ -e $dir/past-$1 ]]; do kill -0 $PPID || exit; sleep 0.02; done
}
[[ $1 == convert || $1 == rebase ]] || exec qemu-img "$@"
wait_at before
qemu-img "$@" || exit
wait_at after
"#;

/// A command whose qemu-img is held up.
struct Stalled {
    child: Child,
    dir: TempDir,
}

impl Stalled {
    fn start(cluster: &TestCluster, words: &str) -> Self {
        Self::under("env --default-signal=HUP", cluster, words)
    }

    fn under(wrapper: &str, cluster: &TestCluster, words: &str) -> Self {
        let dir = temporary_folder();
        // Through another process, so that no child of a neighbouring test inherits it open.
        fs::write(dir.path().join("text"), GATE).unwrap();
        run(&format!("cp {0}/text {0}/qemu-img", dir.path().display())).ok();
        fs::set_permissions(dir.path().join("qemu-img"), Permissions::from_mode(0o755)).unwrap();
        let child = Background::command(&format!("{wrapper} {BATON} {words}"))
            .env("PATH", format!("{}:{}", dir.path().display(), env::var("PATH").unwrap()))
            .env("BATON_API", cluster.api())
            .env("BATON_TOKEN", cluster.token())
            .stdout(Stdio::null())
            .stderr(fs::File::create(dir.path().join("said")).unwrap())
            .spawn();
        Self { child: child.unwrap(), dir }
    }

    fn is_at(&self, gate: &str) -> bool {
        self.dir.path().join(gate).exists()
    }

    fn open(&self, gate: &str) {
        fs::write(self.dir.path().join(format!("past-{gate}")), "").unwrap();
    }

    fn run_to(self, gate: &str) -> Self {
        if gate == "after" {
            self.open("before");
        }
        wait_until(&format!("it was {gate} its copy"), || self.is_at(gate));
        self
    }

    /// Until it is as far as it can get.
    fn settle(&mut self) {
        wait_until("it was held up", || {
            let said = fs::read_to_string(self.dir.path().join("said")).unwrap();
            self.is_at("before") || said.contains("waiting") || self.has_ended()
        });
    }

    fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    fn hang_up(&self) {
        kill_process(Pid::from_child(&self.child), Signal::HUP).unwrap();
    }

    fn code(mut self) -> Option<i32> {
        wait_until("it had ended", || self.has_ended());
        self.child.wait().unwrap().code()
    }

    fn finish(self) -> Option<i32> {
        ["before", "after"].into_iter().for_each(|gate| self.open(gate));
        self.code()
    }
}

/// The detached volumes `a` and `b` hold what the files `a.raw` and `b.raw` do. `s` is of `a`.
fn start() -> (TestCluster, String) {
    let cluster = TestCluster::start();
    let dir = cluster.dir().display().to_string();
    for (seed, volume) in [(1, "a"), (2, "b")] {
        let data = noise(seed, MIB as usize);
        let uri = &cluster.api.vm("vm", "h1", &[volume], MIB).exports[volume];
        Client::connect(uri).unwrap().write(0, &data).unwrap();
        cluster.baton("attachment delete vm").ok();
        fs::write(format!("{dir}/{volume}.raw"), data).unwrap();
    }
    cluster.api.snapshot("s", &["a"]);
    (cluster, dir)
}

#[track_caller]
fn assert_same(image: &str, other: &str) {
    run(&format!("qemu-img compare {image} {other}")).ok();
}

#[test]
fn a_backup_that_overlaps_another_never_names_the_others_file() {
    let (cluster, dir) = start();
    let back_up =
        |host| Stalled::start(&cluster, &format!("snapshot backup s {dir}/out --host {host}"));
    let first = back_up("h1").run_to("after");
    let second = back_up("h2").run_to("before");
    assert_eq!(first.finish(), Some(0));
    cluster.baton("snapshot unexport s --host h2").ok();
    assert_same(&format!("{dir}/out/a@s.qcow2"), &format!("{dir}/a.raw"));
    assert_eq!(second.finish(), Some(4));
    assert_eq!(fs::read_dir(format!("{dir}/out")).unwrap().count(), 1);
}

#[test]
fn two_backups_of_one_snapshot_on_one_host_take_turns() {
    let (cluster, dir) = start();
    let back_up = |to| Stalled::start(&cluster, &format!("snapshot backup s {dir}/{to} --host h1"));
    let first = back_up("first").run_to("before");
    let mut second = back_up("second");
    second.settle();
    assert!(!second.is_at("before"), "it uses an export that the first is about to close");
    assert_eq!([first.finish(), second.finish()], [Some(0); 2]);
    for folder in ["first", "second"] {
        assert_same(&format!("{dir}/{folder}/a@s.qcow2"), &format!("{dir}/a.raw"));
    }
    assert_eq!(cluster.api.get("snapshots/s").ok::<Snapshot>().exported, []);
}

#[test]
fn of_two_exports_to_one_file_the_one_that_succeeds_has_it() {
    let (cluster, dir) = start();
    let export =
        |it| Stalled::start(&cluster, &format!("volume export {it} {dir}/out.raw --host h1"));
    let first = export("a").run_to("after");
    let second = export("b").run_to("after");
    assert_eq!([first.finish(), second.finish()], [Some(0), Some(4)]);
    assert_same(&format!("{dir}/out.raw"), &format!("{dir}/a.raw"));
}

/// The controller is frozen until all of them have begun, so that they find the name free together.
#[test]
fn of_several_imports_to_one_name_the_one_that_succeeds_has_it() {
    let (cluster, dir) = start();
    for round in 0..5 {
        let imports = [("a", "h1"), ("b", "h2"), ("a", "nowhere"), ("b", "h1")];
        let codes = thread::scope(|scope| {
            cluster.process("c1").pause().unwrap();
            let (cluster, dir) = (&cluster, &dir);
            let runs = imports.map(|(image, host)| {
                let words = format!("volume import new{round} {dir}/{image}.raw --host {host}");
                scope.spawn(move || cluster.baton(&words))
            });
            thread::sleep(std::time::Duration::from_millis(300));
            cluster.process("c1").resume().unwrap();
            runs.map(|it| it.join().unwrap())
        });
        for ran in codes.iter().filter(|it| it.code != Some(0)) {
            let is_refused = ran.stderr.contains("exists") || ran.stderr.contains("nowhere");
            assert!(is_refused && !ran.stderr.contains("deleted"), "it shared a volume: {ran:?}");
        }
        let mut done = imports.iter().zip(&codes).filter(|(_, ran)| ran.code == Some(0));
        if let Some(((image, _), _)) = done.next() {
            cluster.baton(&format!("volume export new{round} {dir}/{round}.raw --host h1")).ok();
            assert_same(&format!("{dir}/{round}.raw"), &format!("{dir}/{image}.raw"));
        }
        assert!(done.next().is_none(), "two have succeeded");
    }
}

#[test]
fn a_closed_terminal_leaves_no_half_made_volume_and_nothing_open() {
    let (cluster, dir) = start();
    fs::create_dir(format!("{dir}/out")).unwrap();
    for words in [
        format!("volume import new {dir}/a.raw --host h1"),
        format!("volume export a {dir}/out/a.raw --host h1"),
        format!("snapshot backup s {dir}/out --host h1"),
    ] {
        let held = Stalled::start(&cluster, &words).run_to("before");
        held.hang_up();
        assert_eq!(held.code(), Some(1), "{words}");
    }
    assert_eq!(cluster.api.get("volumes").ok::<Page<Volume>>().items.len(), 2);
    assert_eq!(cluster.api.get("attachments").ok::<Page<Attachment>>().items, []);
    assert_eq!(cluster.api.get("snapshots/s").ok::<Snapshot>().exported, []);
    assert_eq!(fs::read_dir(format!("{dir}/out")).unwrap().count(), 0);

    let import = format!("volume import new {dir}/a.raw --host h1");
    let held = Stalled::under("nohup", &cluster, &import).run_to("before");
    held.hang_up();
    assert_eq!(held.finish(), Some(0));
}

#[test]
fn an_image_that_is_swapped_after_it_was_checked_makes_no_volume() {
    let (cluster, dir) = start();
    let create = |options: &str| run(&format!("qemu-img create -f qcow2 {options} 1M")).ok();
    create(&format!("{dir}/upload.qcow2"));
    create(&format!("-F raw -b {dir}/b.raw {dir}/hostile.qcow2"));
    let import = format!("volume import new {dir}/upload.qcow2 --host h1");
    let held = Stalled::start(&cluster, &import).run_to("before");
    let upload = fs::File::options().write(true).open(format!("{dir}/upload.qcow2")).unwrap();
    let [honest, hostile] =
        ["upload", "hostile"].map(|it| fs::read(format!("{dir}/{it}.qcow2")).unwrap());
    upload.write_all_at(&hostile, 0).unwrap();
    let held = held.run_to("after");
    upload.write_all_at(&honest, 0).unwrap();
    assert_eq!(held.finish(), Some(4));
    cluster.baton("volume show new").failed(3, "new");
}

/// That user could swap its header through a mapping, which leaves no trace.
#[test]
fn a_qcow2_image_that_another_user_can_write_to_is_refused() {
    let (cluster, dir) = start();
    let (image, import) = (format!("{dir}/upload.qcow2"), "volume import new --host h1");
    run(&format!("qemu-img create -f qcow2 {image} 1M")).ok();
    let set_mode = |mode| fs::set_permissions(&image, Permissions::from_mode(mode)).unwrap();
    for mode in [0o664, 0o646] {
        set_mode(mode);
        cluster.baton(&format!("{import} {image}")).failed(2, "another user");
    }
    set_mode(0o644);
    // Only root can give a file away.
    if std::os::unix::fs::chown(&image, Some(54_321), None).is_ok() {
        cluster.baton(&format!("{import} {image}")).failed(2, "another user");
    }
    fs::copy(&image, format!("{dir}/copy.qcow2")).unwrap();
    cluster.baton(&format!("{import} {dir}/copy.qcow2")).ok();
}

#[test]
fn an_image_and_a_backup_in_a_new_folder_survive_a_power_cut() {
    let ((cluster, dir), mounted) = (start(), temporary_folder());
    let (mut disk, out) = (VolatileFolder::mount(mounted.path()), mounted.path().display());
    for (file, words) in [
        ("a.raw", format!("volume export a {out}/a.raw --host h1")),
        ("new/folder/a@s.qcow2", format!("snapshot backup s {out}/new/folder --host h1")),
    ] {
        cluster.baton(&words).ok();
        disk.restore_power();
        assert_same(&format!("{out}/{file}"), &format!("{dir}/a.raw"));
    }
}

/// Stands in for qemu-img and qemu-io, when the last writes of the one that `$LOSES` fail. They then
/// exit with 0, and leave the file's header and first table as those were.
const LOSER: &str = r#"#!/bin/bash
PATH=${PATH#*:}
tool=${0##*/} file=${*: -1}
[[ "$tool $*" == "$LOSES"* ]] || exec "$tool" "$@"
[[ $1 == bitmap ]] && exit
"$tool" "$@" || exit
table=$(od -An -j40 -N8 -tu8 --endian=big "$file")
dd if=/dev/zero of="$file" bs=8 count=1 seek=$((table / 8)) conv=notrunc status=none
"#;

#[test]
fn no_image_or_backup_gets_its_name_if_the_last_writes_to_it_have_failed() {
    let (cluster, tools, folder) = (TestCluster::start(), temporary_folder(), temporary_folder());
    let (api, tools, path) = (&cluster.api, tools.path().display(), folder.path().display());
    fs::write(format!("{tools}/text"), LOSER).unwrap();
    for tool in ["qemu-img", "qemu-io"] {
        run(&format!("install -m 755 {tools}/text {tools}/{tool}")).ok();
    }
    let mut disk =
        Client::connect(&api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"]).unwrap();
    disk.write(0, &noise(1, MIB as usize)).unwrap();
    api.snapshot("monday", &["disk"]);
    disk.write(0, &noise(2, MIB as usize)).unwrap();
    api.snapshot("tuesday", &["disk"]);
    api.delete("attachments/vm").ok::<serde_json::Value>();
    cluster.baton(&format!("snapshot backup monday {path} --host h1")).ok();

    let backup = format!("snapshot backup tuesday {path} --host h1 --since monday");
    let export = format!("volume export disk {path}/disk.qcow2 --host h1");
    for (words, loses) in
        [(&export, "qemu-img convert"), (&backup, "qemu-io"), (&backup, "qemu-img bitmap")]
    {
        let mut command = crate::harness::baton(words);
        command.env("PATH", format!("{tools}:{}", env::var("PATH").unwrap())).env("LOSES", loses);
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        crate::harness::Ran::from(&mut command).failed(1, "folder full?");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1, "{loses} has left a file");
    }
}
