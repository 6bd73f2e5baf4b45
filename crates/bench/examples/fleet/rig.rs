//! A local cluster, its API, and what its processes use.

use std::fs;
use std::time::{Duration, Instant};

use baton_api::{Client, Status};
use baton_local::{Cluster, Process, Program, Role, Shape, http};
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;

use crate::{Options, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1200);

pub struct Rig {
    pub api: Client,
    pub cluster: Cluster,
    _folder: TempDir,
}

impl Rig {
    /// `settings` replace those keys of the controller's config.
    pub fn start(options: &Options, shape: Shape, settings: toml::Table) -> Result<Self> {
        let folder = TempDir::with_prefix_in("baton-fleet-", &options.dir)?;
        let shape = Shape { etcd: options.etcd.iter().cloned().collect(), ..shape };
        let mut program = Program::at(&options.baton);
        // A line for each change of members would outweigh the cluster.
        program.env.push(("BATON_LOG".into(), "warn".into()));
        let cluster = Cluster::lay_out(folder.path(), &shape, &program)?;
        let path = folder.path().join("config/c1.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config.extend(settings);
        fs::write(path, config.to_string())?;
        cluster.launch()?;
        let api = Client::new(&[cluster.api()], cluster.token()).retrying_for(PATIENCE);
        Ok(Self { api, cluster, _folder: folder })
    }

    pub fn controller(&self) -> &Process {
        self.cluster.process("c1")
    }

    /// Where a VM runs after so many migrations.
    pub fn host(&self, vm: usize, migrations: usize) -> String {
        format!("h{}", 1 + (vm + migrations) % self.cluster.with_role(Role::Host).count())
    }

    pub fn cpu(&self, role: Role) -> Duration {
        self.cluster.with_role(role).map(|it| it.usage().cpu).sum()
    }

    pub fn memory_mib(&self, role: Role) -> u64 {
        self.cluster.with_role(role).map(|it| it.usage().rss_bytes >> 20).sum()
    }

    /// Waits until this many volumes are served, each by three current replicas.
    pub async fn until_healthy(&self, volumes: usize) -> Result {
        self.until_status(|it| {
            let are_up = it.nodes.iter().all(|it| it.up || it.mode == baton_api::NodeMode::Removed);
            let troubled = it.degraded.count + it.unavailable.count + it.filling;
            are_up && it.hosts_up == it.hosts && it.volumes == volumes as u64 && troubled == 0
        })
        .await
    }

    pub async fn until_status(&self, holds: impl Fn(&Status) -> bool) -> Result {
        until(async || Ok(holds(&self.api.status().await?))).await
    }
}

pub async fn until(holds: impl AsyncFn() -> Result<bool>) -> Result {
    let began = Instant::now();
    while !holds().await? {
        if began.elapsed() > PATIENCE {
            return Err("waited in vain".into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn for_each(count: usize, at_once: usize, call: impl AsyncFn(usize) -> Result) -> Result {
    stream::iter(0..count).map(|it| call(it)).buffer_unordered(at_once).try_collect().await
}

/// The sum of the samples of this name. `None` if there are none, or the process does not answer.
pub fn metric(process: &Process, name: &str) -> Option<f64> {
    let request = http::request("GET", &process.url("/metrics"), Duration::from_secs(5));
    let page = http::fetch(request).ok()?;
    let samples = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    samples.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|sum: f64, it| sum + it)
}
