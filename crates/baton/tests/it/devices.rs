//! Exports as kernel block devices. That needs root and the nbd module, so it is tried in a guest.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::guest::{KERNEL_ARGUMENTS, kernel_folder};
use crate::harness::{BATON, Ran, outrank_other_work, run, temporary_folder};

/// A hung device never fails by itself.
const GUEST_SECONDS_MAX: u32 = 240;
const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/guest");

/// Debian 12 has both, and their nbd drivers differ.
#[derive(Clone, Copy)]
pub enum Linux {
    V6_1,
    V6_12,
}

impl Linux {
    fn folder(self) -> PathBuf {
        match self {
            Self::V6_1 => kernel_folder(),
            Self::V6_12 => kernel_folder().join("6.12"),
        }
    }
}

/// The steps are in `guest/hypervisor.sh`.
#[test]
fn a_device_outlives_its_agent_and_ends_with_its_export() {
    run_in_guest(Linux::V6_1, "hypervisor.sh", &[], GUEST_SECONDS_MAX);
}

#[test]
fn a_device_outlives_its_agent_and_ends_with_its_export_on_a_newer_kernel() {
    run_in_guest(Linux::V6_12, "hypervisor.sh", &[], GUEST_SECONDS_MAX);
}

/// K995.
#[test]
fn a_host_finds_no_partitions_on_a_tenants_device() {
    run_in_guest(Linux::V6_1, "partitions.sh", &[], GUEST_SECONDS_MAX);
}

/// L919.
#[test]
fn a_link_that_is_pointed_at_a_mapping_stays_so_while_that_lasts() {
    run_in_guest(Linux::V6_1, "mapping.sh", &["dmsetup"], GUEST_SECONDS_MAX);
}

#[test]
fn a_link_to_a_mapping_outlasts_a_lost_connection() {
    run_with_lost_connections(Linux::V6_1, "mapping.sh", &["dmsetup"]);
}

/// L920.
#[test]
fn a_detach_waits_for_an_absent_agent_to_save_what_the_kernel_has_buffered() {
    run_in_guest(Linux::V6_1, "detach.sh", &[], GUEST_SECONDS_MAX);
}

#[test]
fn a_detach_waits_for_an_absent_agent_though_the_connection_is_lost() {
    run_with_lost_connections(Linux::V6_1, "detach.sh", &[]);
}

/// L921, H963.
#[test]
fn an_agent_learns_from_libvirts_hook_what_its_guests_did_while_it_was_down() {
    run_in_guest(Linux::V6_1, "unseen.sh", &[], GUEST_SECONDS_MAX);
}

/// H956.
#[test]
fn a_growth_that_waits_for_requests_survives_a_crash_a_reload_and_a_detach() {
    run_in_guest(Linux::V6_12, "growth.sh", &[], GUEST_SECONDS_MAX);
}

#[test]
fn a_growth_that_waits_for_requests_survives_lost_connections() {
    run_with_lost_connections(Linux::V6_12, "growth.sh", &[]);
}

#[test]
#[ignore = "it waits in vain for a minute"]
fn a_growth_survives_a_kill_of_its_resizer() {
    baton_known_bug::known_bug!("H956" fails with "waited in vain until has_grown");
    run_in_guest(Linux::V6_12, "killed_resizer.sh", &[], GUEST_SECONDS_MAX);
}

/// Each `$CRASH` of the script kills the agent's holder too. The agents have no privileges, and ask their helpers.
fn run_with_lost_connections(linux: Linux, script: &str, programs: &[&str]) {
    let arguments = format!("{KERNEL_ARGUMENTS} CRASH=crash_with_holder UNPRIVILEGED=yes");
    let console = boot(linux, script, programs, GUEST_SECONDS_MAX, &arguments);
    assert!(console.contains("A connection is lost"), "{console}");
}

/// The guest has busybox, `baton` and a mock of libvirt, and these of the machine's programs in `/usr/bin`.
pub fn run_in_guest(linux: Linux, script: &str, programs: &[&str], seconds_max: u32) {
    boot(linux, script, programs, seconds_max, KERNEL_ARGUMENTS);
}

/// Returns the console's output, once the script has passed.
fn boot(
    linux: Linux,
    script: &str,
    programs: &[&str],
    seconds_max: u32,
    arguments: &str,
) -> String {
    let dir = temporary_folder();
    let (root, initrd) = (dir.path().join("root"), dir.path().join("initrd"));
    let add = |from: &Path, to: &str| {
        fs::create_dir_all(root.join(to).parent().unwrap()).unwrap();
        let copied = fs::copy(from, root.join(to));
        copied.unwrap_or_else(|error| panic!("{from:?}: {error}; run `make setup`"));
    };
    add(Path::new("/bin/busybox"), "bin/busybox");
    add(&Path::new(SOURCES).join(script), "init");
    add(&Path::new(SOURCES).join("machine.sh"), "machine.sh");
    for module in ["nbd.ko", "loop.ko", "dm-mod.ko"] {
        add(&linux.folder().join(module), module);
    }
    run(&format!("strip -o {}/bin/baton {BATON}", root.display())).ok();
    let mut linked = BATON.to_owned();
    for program in programs {
        let [plain, admins] = ["bin", "sbin"].map(|folder| format!("/usr/{folder}/{program}"));
        let path = if Path::new(&plain).exists() { plain } else { admins };
        add(Path::new(&path), &format!("usr/bin/{program}"));
        linked += &format!(" {path}");
    }
    for word in
        run(&format!("ldd {linked}")).ok().split_whitespace().filter(|it| !it.ends_with(':'))
    {
        word.strip_prefix('/').inspect(|library| add(Path::new(word), library));
    }
    run(&format!("rustc --edition 2024 --out-dir {}/bin {SOURCES}/libvirtd.rs", root.display()))
        .ok();
    for folder in ["cluster", "dev", "proc", "sys", "tmp"] {
        fs::create_dir(root.join(folder)).unwrap();
    }
    let pack = format!("find . | busybox cpio -o -H newc -F {}", initrd.display());
    Ran::from(Command::new("sh").args(["-c", &pack]).current_dir(root)).ok();

    // Its whole cluster shares two emulated cores, and can't start if those are starved.
    outrank_other_work();
    let qemu = format!(
        "{seconds_max} qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 2048 -nodefaults \
         -display none -no-reboot -serial stdio -kernel {} -initrd {} -append",
        linux.folder().join("vmlinuz").display(),
        initrd.display()
    );
    let console = Ran::from(Command::new("timeout").args(qemu.split(' ')).arg(arguments)).ok();
    assert!(console.contains("passed."), "{console}");
    console
}
