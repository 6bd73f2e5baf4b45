//! The real disk.

use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use baton_core::store::prelude::*;
use baton_proto::{Blocks, ReplicaId, VolumeId};
use baton_store::Config;
use baton_store::drive::{Buffer, Device, FileDevice, FileQueue, Operation, Queue, Slowdown};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::file_system::{FileSystem, used_bytes};
use crate::rig::{Rig, Setup, payload};
use crate::space::EMPTY_BYTES;

const VOLUME: VolumeId = VolumeId(1);

fn runs() -> impl Iterator<Item = (Blocks, u64)> {
    // Most of each goes straight home, and its end through the log.
    (0..160).map(|run| (Blocks { first: run * 64, count: 60 }, u64::from(run) * 64 + 1))
}

type NewQueue = fn() -> std::io::Result<FileQueue>;

fn open(folder: &Path, queue: NewQueue, config: Config) -> Rig<FileQueue> {
    let disks = vec![FileDevice::open(folder).unwrap()];
    Rig::open_with(disks, || queue().unwrap(), Setup { config, ..Setup::default() }).unwrap()
}

fn filled(folder: &Path, queue: NewQueue) -> Rig<FileQueue> {
    let mut rig = open(folder, queue, Config::tiny());
    rig.create(VOLUME);
    for (blocks, fill) in runs() {
        rig.write(VOLUME, blocks, fill);
        rig.flush();
    }
    rig
}

#[test]
fn what_the_ring_wrote_the_threads_read_and_the_other_way_round() {
    let opens = [FileQueue::new, FileQueue::with_threads];
    for (write, read) in [(opens[0], opens[1]), (opens[1], opens[0])] {
        let folder = tempfile::tempdir().unwrap();
        drop(filled(folder.path(), write));
        let mut rig = open(folder.path(), read, Config::tiny());
        for (blocks, fill) in runs() {
            assert_eq!(rig.read(VOLUME, blocks), Ok(payload(fill, blocks.count)));
        }
    }
}

#[test]
fn a_removed_volume_gives_its_space_back_to_the_file_system() {
    let folder = tempfile::tempdir().unwrap();
    let mut rig = filled(folder.path(), FileQueue::new);
    assert!(used_bytes(folder.path()) > 40 << 20);
    rig.store.remove(VOLUME, ReplicaId(1));
    rig.wait_for("the space", |_| (used_bytes(folder.path()) < EMPTY_BYTES).then_some(()));
}

#[test]
fn a_thousand_new_volumes_take_next_to_nothing_beyond_an_empty_store() {
    let folder = tempfile::tempdir().unwrap();
    let mut rig = open(folder.path(), FileQueue::new, Config::default());
    let (empty_bytes, slab_bytes) = (used_bytes(folder.path()), Config::default().slab_bytes);
    assert!(empty_bytes < 9 * slab_bytes + (256 << 10));
    (0..1000).for_each(|volume| rig.create(VolumeId(volume)));
    rig.flush();
    // Slabs are allocated one after another, by a thread that goes by the real clock.
    for _ in 0..100 {
        std::thread::sleep(Duration::from_millis(2));
        rig.turn(Duration::from_millis(20));
        assert!(used_bytes(folder.path()) < empty_bytes + (256 << 10));
    }
}

#[test]
fn a_folder_with_files_of_someone_elses_is_refused_and_left_as_it_was() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("thesis.tex"), "precious").unwrap();
    let refused = FileDevice::open(folder.path());
    assert_eq!(refused.err().map(|error| error.kind()), Some(ErrorKind::DirectoryNotEmpty));
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_folder_in_use_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let _first = FileDevice::open(folder.path()).unwrap();
    let second = FileDevice::open(folder.path());
    assert_eq!(second.err().map(|error| error.kind()), Some(ErrorKind::WouldBlock));
}

#[test]
fn a_delayed_operation_finishes_late_and_wakes_the_loop() {
    let folder = tempfile::tempdir().unwrap();
    let (device, mut disk) = (FileDevice::open(folder.path()).unwrap(), FileQueue::new().unwrap());
    device
        .faults()
        .set_slowdown(Slowdown { delay: Duration::from_millis(50), ..Slowdown::default() });
    let started = Instant::now();
    disk.push(
        7,
        &device,
        Operation::Write { offset: 0, buffer: Buffer::zeroed(4096).into(), durable: true },
    );
    disk.submit();
    let done = loop {
        let patience = Timespec { tv_sec: 30, tv_nsec: 0 };
        let wait = || poll(&mut [PollFd::new(&disk, PollFlags::IN)], Some(&patience));
        assert_eq!(rustix::io::retry_on_intr(wait), Ok(1));
        rustix::io::read(disk.as_fd(), &mut [0; 8]).unwrap();
        if let Some(done) = disk.poll() {
            break done;
        }
    };
    assert!(done.tag == 7 && done.result.is_ok());
    assert!(started.elapsed() >= Duration::from_millis(50));
}

#[test]
fn a_file_that_has_been_deleted_is_not_made_anew() {
    let folder = tempfile::tempdir().unwrap();
    drop(filled(folder.path(), FileQueue::new));
    for name in ["homes-0", "homes-2", "logs-0"] {
        let (path, aside) = (folder.path().join(name), folder.path().join("lost+found"));
        std::fs::rename(&path, &aside).unwrap();
        let refused = FileDevice::open(folder.path());
        assert_eq!(refused.err().map(|error| error.kind()), Some(ErrorKind::NotFound));
        assert!(!path.exists());
        std::fs::rename(&aside, &path).unwrap();
    }
}

/// Linux marks a page clean even if it failed to write it. In memory there is no device to differ.
#[test]
fn opening_leaves_nothing_in_the_page_cache_that_could_pass_for_durable() {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let on_a_device = |folder: &&str| rustix::fs::statfs(*folder).unwrap().f_type != TMPFS;
    let folder = [env!("CARGO_TARGET_TMPDIR"), "/var/tmp"].into_iter().find(on_a_device);
    let folder = tempfile::tempdir_in(folder.expect("there is a folder on a device")).unwrap();
    drop(FileDevice::open(folder.path()).unwrap());
    let path = folder.path().join("homes-0");
    std::fs::write(&path, [1; 4096]).unwrap();

    drop(FileDevice::open(folder.path()).unwrap());
    let blocks_read = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find(|line| line.starts_with("read_bytes")).unwrap().to_owned()
    };
    let before = blocks_read();
    assert_eq!(std::fs::read(&path).unwrap(), [1; 4096]);
    assert_ne!(blocks_read(), before);
}

/// H282.
#[test]
fn reserved_room_can_be_overwritten_on_a_full_btrfs() {
    overwrite_when_full(&FileSystem::mount("btrfs"));
}

/// A copy of the files lacks the flag, as those of an earlier release do.
#[test]
fn an_earlier_releases_files_can_be_overwritten_on_a_full_btrfs() {
    baton_known_bug::known_bug!("H382" fails with "an overwrite needs no room");
    let (btrfs, original) = (FileSystem::mount("btrfs"), tempfile::tempdir().unwrap());
    let buffer = Buffer::zeroed(4096).into();
    let mut write = Operation::Write { offset: 0, buffer, durable: true };
    FileDevice::open(original.path()).unwrap().run(&mut write).unwrap();
    for file in std::fs::read_dir(&original).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), btrfs.path().join(file.file_name())).unwrap();
    }
    overwrite_when_full(&btrfs);
}

fn overwrite_when_full(file_system: &FileSystem) {
    let device = FileDevice::open(file_system.path()).unwrap();
    let write = |mib: u64| {
        let buffer = Buffer::zeroed(1 << 20).into();
        device.run(&mut Operation::Write { offset: mib << 20, buffer, durable: true })
    };
    device.run(&mut Operation::Allocate { offset: 0, bytes: 4 << 20, zeros: false }).unwrap();
    (0..4).try_for_each(write).unwrap();
    file_system.fill();
    (0..4).cycle().take(12).try_for_each(write).expect("an overwrite needs no room");
}

#[test]
fn reserved_room_can_be_overwritten_on_a_full_xfs() {
    overwrite_when_full(&FileSystem::mount("xfs"));
}

/// H955. A node that has restarted asks anew for each of its free slabs.
#[test]
fn a_full_xfs_grants_the_room_that_a_drive_has_and_none_that_it_lacks_or_shares() {
    let xfs = FileSystem::mount("xfs");
    let folder = xfs.path().join("drive");
    std::fs::create_dir(&folder).unwrap();
    let device = FileDevice::open(&folder).unwrap();
    let allocate = |mib: std::ops::Range<u64>| {
        let (offset, bytes) = (mib.start << 20, (mib.end - mib.start) << 20);
        device.run(&mut Operation::Allocate { offset, bytes, zeros: false }).map_err(|it| it.kind())
    };
    let write = |mib: u64| {
        let buffer = Buffer::zeroed(1 << 20).into();
        device.run(&mut Operation::Write { offset: mib << 20, buffer, durable: true }).unwrap()
    };
    write(6);
    let mut copy = Command::new("cp");
    copy.arg("--reflink=always").args([folder.join("homes-0"), xfs.path().join("copy")]);
    assert!(copy.status().unwrap().success());
    allocate(1..4).unwrap();
    write(2);
    xfs.fill();
    assert_eq!(allocate(1..4), Ok(()));
    for lacking in [3..5, 6..7, 7..8] {
        assert_eq!(allocate(lacking), Err(ErrorKind::StorageFull));
    }
}

#[test]
fn a_store_that_is_restarted_on_a_full_xfs_goes_on_committing() {
    let xfs = FileSystem::mount("xfs");
    let folder = xfs.path().join("drive");
    std::fs::create_dir(&folder).unwrap();
    let blocks = Blocks { first: 0, count: 16 };
    let mut rig = open(&folder, FileQueue::new, Config::tiny());
    rig.create(VOLUME);
    rig.commit(VOLUME, blocks, 1);
    rig.rest(2);
    drop(rig);
    xfs.fill();
    let mut rig = open(&folder, FileQueue::new, Config::tiny());
    rig.zero(VOLUME, blocks);
    rig.flush();
}
