//! P1 on the real disk backends: every node loses power at once, and with it all that it had not
//! asked the kernel to flush. Nothing here knows how the store lays out or flushes its files.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_local::{Program, Role, Shape};
use baton_nbd_client::Client;
use rand::{RngExt, SeedableRng};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use crate::harness::{BATON, MIB, PATIENCE, TestCluster, VolatileFolder, fetch, noise, wait_until};

const NODES: [&str; 3] = ["n1", "n2", "n3"];
/// Small enough that the writes make a store reuse its space.
const CAPACITY_BYTES: u64 = 128 * MIB;
const VOLUME_BYTES: u64 = 32 * MIB;
/// For each power loss, how many writes come before it, and their size.
const ROUNDS: [(u32, u64); 5] = [(1, 4096), (96, MIB), (1000, 32 * 1024), (500, 4096), (200, 4096)];
/// In this one the power fails only once the writes have left the log for their homes.
const WRITTEN_BACK_ROUND: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Backend {
    IoUring,
    Threads,
}

/// Fails if an acknowledged write is not read back in time after a power loss.
fn lose_power(backend: Backend, program: &Program, patience: Duration) -> Result<(), String> {
    if backend == Backend::Threads {
        forbid_io_uring();
    }
    let shape = Shape { hosts: 1, capacity_bytes: Some(CAPACITY_BYTES), ..Shape::default() };
    let mut cluster = TestCluster::on_volatile_disks(&shape, program);
    let uri = cluster.api.vm("vm", "h1", &["disk"], VOLUME_BYTES).exports["disk"].clone();
    for node in cluster.with_role(Role::Node) {
        let has_ring = uses_io_uring(node.entry().pid);
        assert_eq!(has_ring, backend == Backend::IoUring, "{} has the other backend", node.name());
    }

    let mut random = rand_pcg::Pcg64::seed_from_u64(1);
    let mut expected = vec![0; VOLUME_BYTES as usize];
    for (round, (writes, bytes)) in ROUNDS.into_iter().enumerate() {
        let mut disk = Client::connect(&uri).unwrap();
        for _ in 0..writes {
            let offset = random.random_range(0..VOLUME_BYTES / bytes) * bytes;
            let data = noise(random.random(), bytes as usize);
            disk.write(offset, &data).unwrap();
            expected[offset as usize..][..data.len()].copy_from_slice(&data);
        }
        if round == WRITTEN_BACK_ROUND {
            NODES.iter().for_each(|node| wait_for_write_back(&cluster, node, writes));
            // Its commit carries write-back's records.
            disk.write(0, &expected[..4096]).unwrap();
        }
        cluster.disks.iter().for_each(VolatileFolder::cut_power);
        NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
        cluster.disks.iter_mut().for_each(VolatileFolder::restore_power);
        NODES.iter().for_each(|node| cluster.forget_boot(node));
        NODES.iter().for_each(|node| cluster.process(node).start().unwrap());

        let (answer, answered) = mpsc::channel();
        let read = move |offset| disk.read(offset, MIB as u32);
        let reads = (0..VOLUME_BYTES).step_by(MIB as usize).map(read);
        thread::spawn(move || answer.send(reads.collect::<Result<Vec<_>, _>>()));
        let found = answered.recv_timeout(patience).map_err(|_| format!("{round}: no answer"))?;
        let found = found.map_err(|error| format!("{round}: {error}"))?.concat();
        if let Some(at) = found.iter().zip(&expected).position(|(found, due)| found != due) {
            return Err(format!("{round}: byte {at} is wrong"));
        }
        NODES.iter().for_each(|node| cluster.process(node).wait_ready(PATIENCE).unwrap());
    }
    Ok(())
}

fn wait_for_write_back(cluster: &TestCluster, node: &str, blocks: u32) {
    wait_until("blocks were written back", || {
        let text = fetch(&cluster.process(node).url("/metrics")).unwrap_or_default();
        let samples = text.lines().filter(|it| it.starts_with("baton_node_written_back_blocks"));
        let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.sum::<f64>() >= blocks.into()
    });
}

/// As a container does: for this thread, and for whatever it starts.
fn forbid_io_uring() {
    let calls = BTreeMap::from([(libc::SYS_io_uring_setup, Vec::new())]);
    let refuse = SeccompAction::Errno(libc::EPERM as u32);
    let machine = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(calls, SeccompAction::Allow, refuse, machine).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

fn uses_io_uring(pid: u32) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let mut files = descriptors.filter_map(|it| fs::read_link(it.path()).ok());
    files.any(|file| file.as_os_str() == "anon_inode:[io_uring]")
}

#[test]
fn acknowledged_writes_survive_power_loss_with_io_uring() {
    lose_power(Backend::IoUring, &Program::at(BATON), PATIENCE).unwrap();
}

#[test]
fn acknowledged_writes_survive_power_loss_where_io_uring_is_forbidden() {
    lose_power(Backend::Threads, &Program::at(BATON), PATIENCE).unwrap();
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use super::*;

    /// Nodes that have lost everything serve nothing, so P4's limit is as long as it need wait.
    fn is_caught(bug: &str, backend: Backend) {
        let env = vec![("BATON_PLANTED_BUG".into(), bug.into())];
        let program = Program { env, ..Program::at(BATON) };
        println!("{}", lose_power(backend, &program, Duration::from_secs(10)).unwrap_err());
    }

    #[test]
    fn a_ring_that_never_flushes_is_caught() {
        is_caught("no-flush", Backend::IoUring);
    }

    #[test]
    fn homes_that_are_never_flushed_are_caught() {
        is_caught("homes-not-flushed", Backend::IoUring);
    }

    #[test]
    fn threads_that_never_flush_are_caught() {
        is_caught("no-flush", Backend::Threads);
    }
}

/// One after another, the flushes of the drives' files would take 19 s, and those of the roots 9 s.
#[test]
fn writes_resume_within_ten_seconds_of_a_start_on_drives_whose_flushes_are_slow() {
    let shape = Shape { hosts: 1, cores_per_node: 4, drives_per_node: 4, ..Shape::default() };
    let shape = Shape { capacity_bytes: Some(4 * CAPACITY_BYTES), ..shape };
    let cluster = TestCluster::on_volatile_disks(&shape, &Program::at(BATON));
    let uri = cluster.api.vm("vm", "h1", &["disk"], VOLUME_BYTES).exports["disk"].clone();
    let mut disk = Client::connect(&uri).unwrap();
    disk.write(0, &noise(1, 4096)).unwrap();
    NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
    cluster.disks.iter().for_each(|disk| disk.delay_syncs(Duration::from_millis(300)));

    let began = Instant::now();
    NODES.iter().for_each(|node| cluster.process(node).start().unwrap());
    disk.write(4096, &noise(2, 4096)).unwrap();
    assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
}
