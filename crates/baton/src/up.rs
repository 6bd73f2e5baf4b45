//! `baton up`: a whole cluster in one folder.

use std::path::PathBuf;
use std::time::Instant;
use std::{panic, thread};

use baton_local::{Cluster, Manifest, Program, Shape};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::error::Error;
use crate::logging::Logging;
use crate::{output, size};

const EXAMPLES: &str = "\
Each node, host agent and controller is a process with a loopback address of its own. None is
restarted if it dies. Once all are ready, DIR/cluster.json lists them, with the API and its token.
On an existing DIR the same cluster comes back, and the options may be left out.

Examples:
  baton up --dir demo
  baton up --dir big --nodes 12 --racks 4 --hosts 100 --cores-per-node 2
  baton up --dir three --controllers 3 --etcd http://127.0.0.1:2379";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Up {
    /// The folder for the cluster's data, certificates, configs and logs
    #[arg(long)]
    dir: PathBuf,
    /// Storage nodes, named n1, n2, … [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Racks to spread the nodes over [default: 3]
    #[arg(long, value_name = "N")]
    racks: Option<usize>,
    /// Zones to spread the racks over, named z1, z2, … [default: none]
    #[arg(long, value_name = "N")]
    zones: Option<usize>,
    /// Host agents, named h1, h2, … [default: 2]
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
    /// Shards in each node, one for each core [default: 1]
    #[arg(long, value_name = "N")]
    cores_per_node: Option<usize>,
    /// Drives in each node, each a folder [default: 1]
    #[arg(long, value_name = "N")]
    drives_per_node: Option<usize>,
    /// Controllers, named c1, c2, …; more than one needs --etcd [default: 1]
    #[arg(long, value_name = "N")]
    controllers: Option<usize>,
    /// Keep the catalog in this etcd, instead of an embedded one
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    /// The most that each node stores, such as 10G, split evenly over its drives [default: the whole file system]
    #[arg(long, value_name = "SIZE", value_parser = size::parse)]
    capacity: Option<u64>,
    /// Each node takes all of its capacity from the file system at its start
    #[arg(long, requires = "capacity")]
    preallocate: bool,
    /// How long a node may be away before its replicas are rebuilt elsewhere [default: 600]
    #[arg(long, value_name = "SECONDS")]
    repair_grace: Option<u64>,
    #[command(flatten)]
    logging: Logging,
}

impl Up {
    pub fn run(self) -> Result<(), Error> {
        let shape = self.shape(Shape::of(&self.dir)?.unwrap_or_default());
        let program = Program { env: self.logging.as_env(), ..Program::current()? };
        self.logging.install();
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        let cluster = Cluster::lay_out(&self.dir, &shape, &program)?;
        // A signal must not wait for a start that may never end, so the start has its own thread.
        thread::scope(|scope| {
            let waiting = signals.handle();
            let cluster = &cluster;
            let start = scope.spawn(move || launch(cluster).inspect_err(|_| waiting.close()));
            let signalled = signals.forever().next().is_some();
            cluster.stop();
            let started = start.join().unwrap_or_else(|panic| panic::resume_unwind(panic));
            if signalled { Ok(()) } else { started }
        })
    }

    fn shape(&self, or: Shape) -> Shape {
        Shape {
            cpus: or.cpus,
            nodes: self.nodes.unwrap_or(or.nodes),
            racks: self.racks.unwrap_or(or.racks),
            zones: self.zones.or(or.zones),
            hosts: self.hosts.unwrap_or(or.hosts),
            cores_per_node: self.cores_per_node.unwrap_or(or.cores_per_node),
            drives_per_node: self.drives_per_node.unwrap_or(or.drives_per_node),
            controllers: self.controllers.unwrap_or(or.controllers),
            etcd: self.etcd.clone().unwrap_or(or.etcd),
            capacity_bytes: self.capacity.or(or.capacity_bytes),
            preallocate: self.preallocate || or.preallocate,
            repair_grace_s: self.repair_grace.or(or.repair_grace_s),
            hold_down_s: or.hold_down_s,
            emulate: or.emulate,
        }
    }
}

fn launch(cluster: &Cluster) -> Result<(), Error> {
    let began = Instant::now();
    cluster.launch()?;
    let (count, took, dir) = (cluster.processes().len(), began.elapsed(), cluster.dir());
    let facts = output::fields([
        ("  live page", format!("{}/#token={}", cluster.api(), cluster.manifest().read_token)),
        ("  processes", Manifest::path(dir).display().to_string()),
        ("  logs", dir.join("logs").display().to_string()),
        ("  try", format!("baton status --dir {}", dir.display())),
    ]);
    output::print(&format!(
        "{count} processes are ready, after {took:.1?}. Ctrl-C stops them.\n{facts}"
    ))
}
