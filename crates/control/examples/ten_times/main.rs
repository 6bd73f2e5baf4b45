//! Three real controllers on a real etcd, with ten times the target's members: 1,000 nodes of 16
//! cores, and 6,000 hosts. Each member is a stand-in with its own certificate and sockets.
//!
//! ```text
//! cargo run --release -p baton-control --example ten_times [-- --nodes 100 --hosts 600]
//! ```
//!
//! It kills one controller, stops another, and then restarts all three. After each step it waits
//! until every running controller shows every member as up and can command nodes, and prints what
//! that took. It needs `etcd` on the path.

mod stand_in;
mod usage;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use baton_api::Client;
use baton_control::{Config, Upkeep};
use baton_net::Authority;
use baton_proto::{Identity, Role};
use clap::{Parser, Subcommand};
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process, setrlimit};
use tokio::time::sleep;

use self::usage::Usage;

const CONTROLLERS: usize = 3;
const TOKEN: &str = "the-token-of-this-example";
/// A stand-in has up to five descriptors, and a process may be allowed only 20,000.
const STAND_INS_PER_PROCESS: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const STEADY_TIME: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(180);
/// How many nodes each controller must reach with a command.
const NODES_COMMANDED: usize = 30;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    #[arg(long, default_value_t = 16)]
    cores: u16,
    #[arg(long, default_value_t = 6000)]
    hosts: usize,
    #[command(subcommand)]
    child: Option<Part>,
}

/// The processes that it starts.
#[derive(Subcommand)]
enum Part {
    #[command(hide = true)]
    Controller { folder: PathBuf, index: usize },
    #[command(hide = true)]
    StandIns { folder: PathBuf, cores: u16, names: Vec<String> },
}

fn main() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let options = Options::parse();
    match &options.child {
        Some(Part::Controller { folder, index }) => {
            tracing_subscriber::fmt().with_writer(std::io::stderr).init();
            baton_control::run(config(folder, *index)).unwrap();
        }
        Some(Part::StandIns { folder, cores, names }) => {
            let controllers = (0..CONTROLLERS).map(|index| config(folder, index));
            let controllers: Vec<_> =
                controllers.map(|it| SocketAddr::new(it.address, it.port)).collect();
            stand_in::run(folder, names, *cores, &controllers);
        }
        None => {
            let folder = tempfile::TempDir::new().unwrap();
            let trial = Trial::prepare(folder.path(), options);
            tokio::runtime::Runtime::new().unwrap().block_on(trial.run());
        }
    }
}

fn address(last: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 254, 10, last)
}

fn etcd_url() -> String {
    format!("http://{}:2379", address(100))
}

fn config(folder: &Path, index: usize) -> Config {
    let name = format!("c{index}");
    Config {
        founded_at_version: Some(baton_proto::Version::NEWEST),
        also_named: Vec::new(),
        certificate_life_s: baton_net::CERTIFICATE_LIFE.as_secs(),
        address: address(1 + index as u8).into(),
        credentials: folder.join(&name),
        data: folder.join(format!("{name}-data")),
        name,
        port: 7401,
        api_port: 7400,
        metrics_port: 7402,
        admin_tokens: [("admin".into(), TOKEN.into())].into(),
        read_tokens: Default::default(),
        etcd: vec![etcd_url()],
        etcd_credentials: None,
        upkeep: Upkeep::default(),
    }
}

/// It is killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

struct Trial {
    folder: PathBuf,
    options: Options,
    members: Vec<String>,
    /// `None` while it is dead or stopped.
    controllers: [Option<Process>; CONTROLLERS],
    etcd: Process,
}

impl Trial {
    fn prepare(folder: &Path, options: Options) -> Self {
        let authority = Authority::generate().unwrap();
        let mut members = Vec::new();
        let roles = [
            (Role::Control, CONTROLLERS),
            (Role::Node, options.nodes),
            (Role::Host, options.hosts),
        ];
        for (role, count) in roles {
            for name in (0..count).map(|index| format!("{}{index}", &role.as_str()[..1])) {
                authority.issue(&Identity::new(role, &name), folder.join(&name)).unwrap();
                members.extend((role != Role::Control).then_some(name));
            }
        }
        let (clients, peers) = (etcd_url(), format!("http://{}:2380", address(100)));
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.args(["--listen-peer-urls", &peers]).current_dir(folder).stderr(Stdio::null());
        let etcd = Process(etcd.spawn().expect("etcd is installed"));
        Self { folder: folder.into(), options, members, controllers: Default::default(), etcd }
    }

    async fn run(mut self) {
        (0..CONTROLLERS).for_each(|index| self.start(index));
        let processes = self.members.len().div_ceil(STAND_INS_PER_PROCESS);
        let stand_ins = (0..processes).map(|first| {
            let mut command = self.part("stand-ins");
            command.arg(self.options.cores.to_string());
            Process(command.args(self.members[first..].iter().step_by(processes)).spawn().unwrap())
        });
        let _stand_ins: Vec<_> = stand_ins.collect();
        println!(
            "| Step | All up after | Descriptors at most | Then: descriptors | MiB | Cores | etcd's cores |"
        );
        println!("| --- | --- | --- | --- | --- | --- | --- |");
        self.measure("All join, with an empty catalog").await;

        self.controllers[0] = None;
        self.measure("One controller is killed").await;
        self.start(0);
        self.measure("It starts again").await;

        let stopped = self.controllers[1].take().unwrap();
        kill_process(Pid::from_child(&stopped.0), Signal::STOP).unwrap();
        self.measure("Another is stopped").await;

        drop((stopped, std::mem::take(&mut self.controllers)));
        (0..CONTROLLERS).for_each(|index| self.start(index));
        self.measure("All three are killed, and start again").await;
    }

    fn part(&self, name: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg(name).arg(&self.folder);
        command
    }

    fn start(&mut self, index: usize) {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.folder.join(format!("c{index}.log")));
        let child = self.part("controller").arg(index.to_string()).stderr(log.unwrap()).spawn();
        self.controllers[index] = Some(Process(child.unwrap()));
    }

    /// Waits for the controllers to recover, and then watches them at rest. It prints one row.
    async fn measure(&self, step: &str) {
        let (began, mut most) = (Instant::now(), 0);
        let count = async {
            loop {
                most = self.usages().iter().map(|it| it.descriptors).fold(most, usize::max);
                sleep(POLL_INTERVAL).await;
            }
        };
        let recover = async {
            self.wait_until("all were up", async || self.are_all_up().await).await;
            let took = began.elapsed();
            // A few machines are always visiting a second controller.
            let settled = self.members.len() * 101 / 100;
            let has_one_each = async || self.connections().is_some_and(|all| all <= settled);
            self.wait_until("each machine had one connection", has_one_each).await;
            took
        };
        let took = tokio::select! { took = recover => took, () = count => unreachable!() };

        let (before, etcd_before) = (self.usages(), Usage::of(&self.etcd.0));
        sleep(STEADY_TIME).await;
        let (after, etcd) = (self.usages(), Usage::of(&self.etcd.0));
        assert!(self.are_all_up().await, "members were lost with no fault");
        let each = |show: &dyn Fn(&Usage, &Usage) -> String| -> String {
            before
                .iter()
                .zip(&after)
                .map(|(old, new)| show(old, new))
                .collect::<Vec<_>>()
                .join(", ")
        };
        println!(
            "| {step} | {:.1} s | {most} | {} | {} | {} | {:.2} |",
            took.as_secs_f64(),
            each(&|_, new| new.descriptors.to_string()),
            each(&|_, new| new.resident_mib.to_string()),
            each(&|old, new| format!("{:.2}", new.cores_since(old))),
            etcd.cores_since(&etcd_before),
        );
    }

    async fn wait_until(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let began = Instant::now();
        while !condition().await {
            assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A member whose gateway has died still shows as up for a moment. So each must also be connected
    /// to a controller that runs, and nodes must answer commands.
    async fn are_all_up(&self) -> bool {
        let Options { nodes, hosts, .. } = self.options;
        if self.connections() < Some(self.members.len()) {
            return false;
        }
        for config in self.running() {
            let url = format!("http://{}:{}", config.address, config.api_port);
            let api = Client::new(&[url], TOKEN).retrying_for(Duration::ZERO);
            let Ok(status) = api.status().await else { return false };
            let up = status.nodes.iter().filter(|node| node.up).count();
            if (up, status.hosts_up as usize) != (nodes, hosts) {
                return false;
            }
            for node in status.nodes.iter().step_by(nodes.div_ceil(NODES_COMMANDED)) {
                // Their reports name no drive, so only an answer can.
                if !api.drives(&node.name).await.is_ok_and(|drives| drives.len() == 1) {
                    return false;
                }
            }
        }
        true
    }

    /// To all the controllers that run.
    fn connections(&self) -> Option<usize> {
        let mut sum = 0;
        for config in self.running() {
            sum += usage::machines(SocketAddr::new(config.address, config.metrics_port))?;
        }
        Some(sum)
    }

    fn running(&self) -> impl Iterator<Item = Config> {
        let running = (0..CONTROLLERS).filter(|&index| self.controllers[index].is_some());
        running.map(|index| config(&self.folder, index))
    }

    fn usages(&self) -> Vec<Usage> {
        self.controllers.iter().flatten().map(|process| Usage::of(&process.0)).collect()
    }
}
