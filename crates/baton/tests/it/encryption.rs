//! The recipe of docs/HYPERVISORS.md for QEMU's LUKS, with a real guest.

use std::fs;

use baton_api::{Attachment, Migration};

use crate::guest::{Guest, Qemu, VM};
use crate::harness::{MIB, TestCluster, run};

pub const OPTIONS: &str = "key-secret=key,iter-time=1";

/// QEMU first times its key derivation, and gives up if that ends within one tick of the kernel's clock.
pub fn make_luks(command: &str) {
    let mut tries = std::iter::repeat_with(|| run(command)).take(20);
    tries.find(|it| !it.stderr.contains("accurate CPU usage")).unwrap().ok();
}

#[test]
fn an_encrypted_guest_moves_and_grows_and_boots_from_a_clone_and_a_backup() {
    let cluster = TestCluster::start();
    let (api, guest) = (&cluster.api, Guest::install(&cluster));
    fs::write(guest.path("key"), "a passphrase").unwrap();
    let secret = format!("--object secret,id=key,file={}", guest.path("key"));
    let plain = api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports;
    let sealed = api.vm("sealed", "h1", &["a", "b"], 260 * MIB).exports;
    for (from, to) in [("root", "a"), ("data", "b")] {
        let (from, to) = (&plain[from], &sealed[to]);
        let convert = format!("qemu-img convert {secret} -f raw -O luks -o {OPTIONS} {from} {to}");
        make_luks(&convert);
    }
    let options = |of: &str| {
        format!("{secret} {}", cluster.baton(&format!("{of} --only qemu --luks key")).ok())
    };

    let mut source = Qemu::boot(&guest, &options("attachment show sealed"));
    source.console.wait_for_more_records();
    api.begin("move", "sealed", "h2");
    let destination = Qemu::receive(&guest, "move", &options("migration show move"));
    source.start_copying_to(&destination);
    source.finish_copying();
    source.switch_over();
    api.step("move", "finish").ok::<Migration>();
    destination.console.wait_for_more_records();
    cluster.baton(&format!("volume grow b --size 264M --qmp {}", destination.spare_monitor)).ok();
    // Less the header.
    destination.console.wait_for("vdb is b, of 262 MiB");

    let synced = destination.console.synced();
    api.snapshot("s", &["a", "b"]);
    drop((source, destination));
    api.clone_of("s", "a", "cloned");
    let repository = guest.path("backups");
    cluster.baton(&format!("snapshot backup s {repository} --host h1")).ok();
    let stored = fs::read(format!("{repository}/b@s.qcow2")).unwrap();
    assert!(!stored.windows(10).any(|it| it == b"lost+found"), "the backup has plain text");
    cluster.baton(&format!("volume import restored {repository}/b@s.qcow2 --host h1")).ok();

    cluster.baton("attachment create copy --host h1 cloned restored").ok();
    let copies = api.get("attachments/copy").ok::<Attachment>().exports;
    let plain = ["root", "data"].map(|it| (it.to_owned(), guest.path(&format!("{it}.plain"))));
    let plain = baton_api::Exports::from(plain);
    for (from, to) in [("cloned", "root"), ("restored", "data")] {
        let (socket, to) = (baton_api::socket_of(&copies[from]).unwrap(), &plain[to]);
        let from = format!(
            "driver=luks,key-secret=key,file.driver=nbd,file.path={socket},file.export={from}"
        );
        run(&format!("qemu-img convert {secret} -O raw --image-opts {from} {to}")).ok();
    }
    guest.assert_of_one_instant(&plain, synced);
    Qemu::boot_again(&guest, &options("attachment show copy")).console.wait_for_more_records();
}
