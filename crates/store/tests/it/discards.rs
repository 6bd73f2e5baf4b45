//! Block devices are told what is free.

use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::{ReplicaId, VolumeId};
use baton_store::drive::{FileDevice, FileQueue, Operation};

use crate::pools::{RUNS, VOLUME, fill, filled, refused, run};
use crate::rig::{Rig, Setup, payload};

const MIB: u64 = 1 << 20;

#[test]
fn a_removed_volume_is_discarded_in_a_few_paced_runs_and_only_once() {
    let mut rig = filled(1, 1, true);
    rig.rest(30);
    assert!(rig.drive().used_bytes() > 22 * MIB);
    rig.drive().discards.clear();
    rig.store.remove(VOLUME, ReplicaId(1));
    let (removed_at, mut times) = (rig.now, Vec::new());
    while rig.now - removed_at < Duration::from_secs(30) {
        rig.turn(Duration::from_millis(10));
        times.resize(rig.drive().discards.len(), rig.now - removed_at);
    }
    assert!(rig.drive().used_bytes() < 6 * MIB);
    assert!(times.len() < 8 && times[0] >= Duration::from_secs(5), "{times:?}");
    assert!(times.is_sorted_by(|a, b| *a + Duration::from_millis(100) <= *b), "{times:?}");
}

#[test]
fn a_discard_that_is_late_meets_no_new_data_even_if_it_has_been_given_up() {
    for drives in [1, 2] {
        let mut rig = filled(1, drives, true);
        rig.rest(30);
        rig.drive().discards.clear();
        rig.drive().holds = Some(Box::new(|it| matches!(it, Operation::Discard { .. })));
        rig.store.remove(VOLUME, ReplicaId(0));
        rig.rest(30);
        rig.create(VOLUME);
        fill(&mut rig, 0..RUNS / 2);
        rig.drive().holds = None;
        rig.rest(1);
        assert!(!rig.drive().discards.is_empty());
        assert_eq!(refused(&mut rig.lose_power(), 0..RUNS / 2), 0);
    }
}

struct LoopDevice(String);

impl Drop for LoopDevice {
    fn drop(&mut self) {
        let _ = Command::new("losetup").args(["--detach", &self.0]).status();
    }
}

/// It needs root, as the other tests with loop devices do.
#[test]
fn a_loop_device_gives_a_removed_volume_back_to_its_file_and_keeps_the_other() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(256 * MIB).unwrap();
    let made =
        Command::new("losetup").args(["--find", "--show"]).arg(file.path()).output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    let device = LoopDevice(String::from_utf8(made.stdout).unwrap().trim().into());
    let open = || {
        let disks = vec![FileDevice::open(device.0.as_ref()).unwrap()];
        Rig::open_with(disks, || FileQueue::new().unwrap(), Setup::default()).unwrap()
    };
    let used_bytes = || 512 * file.as_file().metadata().unwrap().blocks();

    let (mut rig, removed) = (open(), VolumeId(2));
    for (volume, runs) in [(VOLUME, 32), (removed, 128)] {
        rig.create(volume);
        (0..runs).for_each(|number| rig.commit(volume, run(number), volume.0));
    }
    assert!(used_bytes() > 36 * MIB);
    rig.store.remove(removed, ReplicaId(1));
    rig.wait_for("the discards", |_| (used_bytes() < 16 * MIB).then_some(()));
    drop(rig);
    let mut rig = open();
    (0..32).for_each(|number| assert_eq!(rig.read(VOLUME, run(number)), Ok(payload(1, 60))));
}
