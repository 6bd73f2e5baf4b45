//! What the tests share: a cluster in a temporary folder, and ways to talk to it.

mod api;
mod command;
mod holders;
mod load;
mod s3;
mod volatile;

use std::ops::Deref;
use std::thread;
use std::time::{Duration, Instant};

use baton_local::{Cluster, Program, Role, Shape, http};
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

pub use api::{Answer, Api};
pub use command::{Background, Ran, baton, run};
pub use load::{Load, Written};
pub use s3::S3;
pub use volatile::VolatileFolder;

pub const BATON: &str = env!("CARGO_BIN_EXE_baton");
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
/// Far more than anything should take, even on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Puts this thread, and all that it starts from now on, ahead of the machine's other work. It is for
/// tests that count changes of target: a node that other work starves has a fault that the test did
/// not ask for, and is rightly replaced. Without root it does nothing.
pub fn outrank_other_work() {
    let _ = rustix::process::setpriority_process(None, -20);
}

/// A running cluster. If its test fails, the end of every log is printed.
pub struct TestCluster {
    /// With the admin token.
    pub api: Api,
    cluster: Cluster,
    /// The nodes' data folders, if they can lose power. They are unmounted after the nodes end.
    pub disks: Vec<VolatileFolder>,
    _dir: TempDir,
}

impl TestCluster {
    /// Three nodes and two hosts.
    pub fn start() -> Self {
        Self::with(Shape::default())
    }

    pub fn with(shape: Shape) -> Self {
        Self::running(&shape, &Program::at(BATON))
    }

    pub fn running(shape: &Shape, program: &Program) -> Self {
        Self::in_folder(temporary_folder(), shape, program)
    }

    /// The folder may hold a cluster already.
    pub fn in_folder(dir: TempDir, shape: &Shape, program: &Program) -> Self {
        let cluster = Cluster::start(dir.path(), shape, program);
        let cluster = cluster.unwrap_or_else(|error| panic!("{error}"));
        Self { api: Api::new(&cluster.api(), cluster.token()), cluster, disks: vec![], _dir: dir }
    }

    /// `adjust` may change the config files before anything starts.
    pub fn adjusted(shape: &Shape, adjust: impl FnOnce(&Cluster)) -> Self {
        let dir = temporary_folder();
        let cluster = Cluster::lay_out(dir.path(), shape, &Program::at(BATON)).unwrap();
        adjust(&cluster);
        let api = Api::new(&cluster.api(), cluster.token());
        let laid_out = Self { api, cluster, disks: vec![], _dir: dir };
        laid_out.launch().unwrap_or_else(|error| panic!("{error}"));
        laid_out
    }

    pub fn on_volatile_disks(shape: &Shape, program: &Program) -> Self {
        let dir = temporary_folder();
        let cluster = Cluster::lay_out(dir.path(), shape, program).unwrap();
        let nodes = cluster.with_role(Role::Node);
        let disks = nodes.map(|node| VolatileFolder::mount(&node.entry().data)).collect();
        let api = Api::new(&cluster.api(), cluster.token());
        let laid_out = Self { api, cluster, disks, _dir: dir };
        laid_out.launch().unwrap_or_else(|error| panic!("{error}"));
        laid_out
    }

    /// Runs the command line, which finds this cluster through the environment.
    pub fn baton(&self, words: &str) -> Ran {
        let mut command = baton(words);
        Ran::from(command.env("BATON_API", self.cluster.api()).env("BATON_TOKEN", self.token()))
    }

    pub fn config_of(&self, name: &str) -> String {
        let argv = self.process(name).entry().argv;
        argv.into_iter().skip_while(|word| word != "--config").nth(1).unwrap()
    }

    /// Has a host's agent hand its connections to a new process.
    pub fn hand_over(&self, host: &str) -> Ran {
        self.baton(&format!("host restart --config {}", self.config_of(host)))
    }

    /// Makes a reboot of a node's next start, as a power cut does.
    pub fn forget_boot(&self, node: &str) {
        std::fs::remove_dir_all(self.process(node).entry().runtime.expect("it is a node")).unwrap();
    }

    /// Starts a process that is down, and waits until it is ready.
    pub fn revive(&self, name: &str) {
        let process = self.process(name);
        process
            .start()
            .and_then(|()| process.wait_ready(PATIENCE))
            .unwrap_or_else(|e| panic!("{e}"));
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for process in self.processes() {
                eprintln!("--- {}\n{}", process.name(), process.log_tail());
            }
        }
    }
}

/// Its name is short, because a socket's path must fit in 107 bytes.
pub fn temporary_folder() -> TempDir {
    TempDir::with_prefix("baton-").unwrap()
}

/// Incompressible bytes, the same for the same seed.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand_pcg::Pcg64::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// The body of a plain `GET`, such as of a process's metrics.
pub fn fetch(url: &str) -> Option<String> {
    http::fetch(http::request("GET", url, PATIENCE)).ok()
}

#[track_caller]
pub fn post(url: &str) {
    http::fetch(http::request("POST", url, PATIENCE)).unwrap();
}

#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
