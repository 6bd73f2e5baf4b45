//! Linux under QEMU, whose memory is compared at both ends of each migration.

use std::fs;

use super::*;
use crate::guest::{Guest, Qemu, SHARED_MEMORY_KIB, VM};

fn options(cluster: &TestCluster, of: &str) -> String {
    let disks = cluster.baton(&format!("{of} --only qemu")).ok();
    format!(
        "-m {SHARED_MEMORY_KIB}K -object memory-backend-memfd,id=ram,size={SHARED_MEMORY_KIB}K,share=on \
         -machine memory-backend=ram {disks}"
    )
}

/// Above the first MiB, where firmware's memory is hidden.
fn memory_of(qemu: &mut Qemu, guest: &Guest) -> Vec<u8> {
    let file = guest.path("memory");
    qemu.ask(
        "pmemsave",
        json!({ "val": MIB, "size": SHARED_MEMORY_KIB * 1024 - MIB, "filename": file }),
    );
    fs::read(file).unwrap()
}

/// `fault` comes once all memory has been sent, and while the migration goes on.
fn migrate(
    cluster: &TestCluster,
    guest: &Guest,
    source: &mut Qemu,
    to: &str,
    fault: impl FnOnce(&Qemu),
) -> Qemu {
    let id = format!("to-{to}");
    cluster.api.begin(&id, VM, to);
    let options = format!("{} -S", options(cluster, &format!("migration show {id}")));
    let mut destination = Qemu::receive(guest, &id, &options);
    source.start_copying_to(&destination);
    source.copy_once();
    fault(source);
    source.finish_copying();
    source.switch_over();
    wait_until("the guest had arrived", || destination.status() == "paused");
    destination
}

#[test]
fn a_guest_arrives_with_all_of_its_memory_though_its_agent_crashes_during_the_copy() {
    let cluster = TestCluster::start();
    let guest = Guest::install_for_vhost_user(&cluster);
    let mut qemu = Qemu::boot(&guest, &options(&cluster, &format!("attachment show {VM}")));
    qemu.console.wait_for_more_records();
    for (from, to, keeps_relay) in [("h1", "h2", true), ("h2", "h1", false)] {
        let mut next = migrate(&cluster, &guest, &mut qemu, to, |source| {
            source.console.wait_for_more_records();
            match keeps_relay {
                true => cluster.process(from).kill().unwrap(),
                false => kill_with_relay(&cluster, from),
            }
            cluster.revive(from);
            source.console.wait_for_more_records();
        });
        let [here, there] = [&mut qemu, &mut next].map(|it| memory_of(it, &guest));
        let lost = here.chunks(4096).zip(there.chunks(4096)).filter(|(a, b)| a != b).count();
        assert_eq!(lost, 0, "pages were lost on the way to {to}");
        next.tell("cont");
        next.console.wait_for_more_records();
        cluster.api.step(&format!("to-{to}"), "finish").ok::<Migration>();
        qemu = next;
    }
    let synced = qemu.cut_power();
    guest.assert_intact(
        &cluster.api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports,
        synced,
    );
}
