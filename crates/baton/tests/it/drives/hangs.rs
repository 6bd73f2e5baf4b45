//! A drive that hangs while its node starts.

use std::process::Command;

use baton_api::{DriveState, Node};

use super::{Tenants, cluster_with, configure};
use crate::harness::{MIB, Ran, temporary_folder, wait_until};

/// H381. A frozen file system holds up the call with which a drive's opening reserves room.
#[test]
fn a_start_goes_on_without_a_drive_that_hangs() {
    let folder = temporary_folder();
    let run = |words: &str| Ran::from(Command::new("sh").args(["-c", words]).current_dir(&folder));
    run("truncate -s 300M image && mkfs.ext4 -q image && mkdir frozen").ok();
    run("mount -o loop image frozen").ok();
    let _unmount = scopeguard::guard((), |()| drop(run("umount --lazy frozen")));
    let cluster = cluster_with(2, 1);
    configure(&cluster, "n1", |it| it.drives.push(folder.path().join("frozen")));
    cluster.process("n1").kill().unwrap();
    cluster.revive("n1");
    let tenants = Tenants::fill(&cluster, 1, 8 * MIB);

    cluster.process("n1").kill().unwrap();
    run("fsfreeze -f frozen").ok();
    let _thaw = scopeguard::guard((), |()| drop(run("fsfreeze -u frozen")));
    cluster.process("n1").start().unwrap();
    wait_until("it ran without that drive", || {
        let node = cluster.api.get("nodes/n1").ok::<Node>();
        node.up && node.drives.iter().any(|it| it.state == DriveState::Failed)
    });
    tenants.wait_healthy();
    tenants.assert_intact();
}
