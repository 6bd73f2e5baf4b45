//! `baton bench`, and the workers that it starts or waits for.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::{fs, path};

use baton_bench::{Options, Site, Workload};

use crate::error::Error;
use crate::{output, remote};

const EXAMPLES: &str = "\
It starts the workload's cluster as real processes, and leaves nothing behind. The exit code is 1 if
a promise was broken, 2 if the file is not valid, and 8 if something could not be carried out.
docs/BENCHMARK.md explains the file and the report.

Examples:
  baton bench workloads/smoke.toml
  baton bench workloads/drain.toml --json drain.json --html drain.html
  baton bench workloads/drain.toml --seed 9 --load 1.5 --dir /mnt/nvme
  baton bench fleet.toml --listen 10.0.0.1:7500 --workers 12 --api https://10.0.0.1:7400";

const WORKER_EXAMPLES: &str = "\
BATON_BENCH_SECRET must be the same here as for `baton bench --listen`. VMs move only among the
hosts of their worker, so give it at least two if the workload has moves.

Example:
  baton bench-worker 10.0.0.1:7500 h1=10.0.2.1:7404 h2=10.0.2.1:7405";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Bench {
    /// The workload
    file: PathBuf,
    /// Write the report to this file
    #[arg(long, value_name = "REPORT")]
    json: Option<PathBuf>,
    /// Write the report as one page, with charts
    #[arg(long, value_name = "PAGE")]
    html: Option<PathBuf>,
    /// In place of the file's seed
    #[arg(long)]
    seed: Option<u64>,
    /// Multiply every class's IOPS by this
    #[arg(long, value_name = "TIMES", default_value_t = 1.0)]
    load: f64,
    /// Where the cluster's data goes, on the disk to be measured [default: $TMPDIR]
    #[arg(long, conflicts_with = "listen")]
    dir: Option<PathBuf>,
    /// Leave the cluster's data and logs behind
    #[arg(long, conflicts_with = "listen")]
    keep: bool,
    /// How many processes play the VMs [default: as many as the load needs; 1 with --listen]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    #[command(flatten)]
    running: Running,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A running cluster", about = None, long_about = None)]
struct Running {
    /// Start no cluster, and wait here for each machine's `baton bench-worker`
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The controllers' URLs, with commas between
    #[arg(long, env = "BATON_API", value_name = "URL", value_delimiter = ',')]
    api: Vec<String>,
    /// An admin token
    #[arg(long, env = "BATON_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The cluster's ca.pem, for an https URL
    #[arg(long, env = "BATON_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Bench {
    pub fn run(self) -> Result<(), Error> {
        if !(self.load.is_finite() && self.load > 0.0) {
            return Err(Error::Usage("--load must be more than 0".into()));
        }
        let mut workload = Workload::read(&self.file)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.scale_load(self.load);
        // Better to learn now than after the run that the report can't be written.
        for report in self.json.iter().chain(&self.html) {
            let folder = path::absolute(report)?.with_file_name("");
            fs::create_dir_all(&folder).map_err(Error::file(&folder))?;
        }

        let options = Options { site: self.site()?, workers: self.workers.map(usize::from) };
        let report = baton_bench::run(workload, options)?;
        if let Some(path) = &self.json {
            fs::write(path, report.to_json()).map_err(Error::file(path))?;
        }
        if let Some(path) = &self.html {
            fs::write(path, report.to_html()).map_err(Error::file(path))?;
        }
        output::print(&format!("\n{report}"))?;
        match (&report.violations[..], &report.failures[..]) {
            ([], []) => Ok(()),
            ([], _) => Err(Error::Incomplete),
            _ => Err(Error::Violated),
        }
    }

    fn site(&self) -> Result<Site, Error> {
        let Running { listen, api, token, ca } = &self.running;
        match (*listen, token) {
            (None, _) => Ok(Site::local(self.dir.clone(), self.keep)),
            (Some(listen), Some(token)) if !api.is_empty() => {
                Ok(Site::Running { api: remote::client(api, token, ca.as_deref())?, listen })
            }
            _ => Err(Error::Usage("which cluster? Set BATON_API and BATON_TOKEN".into())),
        }
    }
}

#[derive(clap::Args)]
#[command(after_help = WORKER_EXAMPLES)]
pub struct Worker {
    /// Where `baton bench` listens
    coordinator: String,
    /// Each host agent on this machine, with the address of its metrics
    #[arg(required = true, value_name = "HOST=ADDRESS", value_parser = agent)]
    agents: Vec<(String, String)>,
}

impl Worker {
    pub fn run(self) -> Result<(), Error> {
        Ok(baton_bench::work(&self.coordinator, self.agents.into_iter().collect())?)
    }
}

fn agent(text: &str) -> Result<(String, String), &'static str> {
    let (host, address) = text.split_once('=').ok_or("write it like h1=10.0.2.1:7404")?;
    Ok((host.into(), address.into()))
}
