//! The cluster that a run plays on, and the workers that play on it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use baton_api::{Client, Node};
use baton_local::{Cluster, Process, Program, Role, Shape};

use super::libvirt::Libvirt;
use super::scratch::Scratch;
use super::workers::Workers;
use super::{LocalSite, Options, Site};
use crate::{Error, Workload};

pub struct Stage {
    pub api: Client,
    pub hosts: Vec<String>,
    pub nodes: Vec<String>,
    /// Each node's rack.
    pub racks: Vec<String>,
    pub zones: Vec<Option<String>>,
    /// Empty where the agents need none: on loopback, or under release 0.3.0.
    pub metrics_token: String,
    /// Absent if the cluster was already running.
    pub cluster: Option<Arc<Local>>,
}

/// The processes end before their folder is removed.
pub struct Local {
    pub cluster: Cluster,
    pub libvirt: Option<Libvirt>,
    pub scratch: Scratch,
}

impl Local {
    /// Processes are counted from 0 within their role.
    pub fn process(&self, role: Role, index: usize) -> &Process {
        self.cluster.with_role(role).nth(index).expect("it was drawn from this cluster")
    }
}

impl Stage {
    pub async fn set(workload: &Workload, options: Options) -> Result<(Self, Workers), Error> {
        let workers = options.workers.unwrap_or(1);
        match options.site {
            Site::Local(site) => Self::start(workload, site, workers).await,
            Site::Running { api, listen } => Self::join(workload, api, listen, workers).await,
        }
    }

    async fn start(
        workload: &Workload,
        LocalSite { dir, keep, cpus }: LocalSite,
        workers: usize,
    ) -> Result<(Self, Workers), Error> {
        let crate::workload::Shape { nodes, racks, cores_per_node, hosts, drives_per_node, .. } =
            workload.cluster;
        let capacity_bytes = workload.cluster.capacity_bytes();
        let shape = Shape {
            nodes,
            racks,
            zones: workload.cluster.zones,
            hosts,
            cores_per_node,
            drives_per_node,
            cpus,
            capacity_bytes,
            preallocate: workload.cluster.preallocate,
            repair_grace_s: workload.cluster.grace_s,
            hold_down_s: workload.cluster.hold_down_s,
            emulate: workload.cluster.emulate.clone(),
            ..Shape::default()
        };
        let local = blocking(move || {
            let scratch = Scratch::new(dir, keep)?;
            let socket = scratch.path().join("libvirt");
            // If the path is too long for a socket, held moves are switched by a call.
            let libvirt = Libvirt::listen(&socket).ok();
            let uri = format!("qemu:///system?socket={}", socket.display());
            let env = vec![("LIBVIRT_DEFAULT_URI".into(), uri)];
            let cluster =
                Cluster::start(scratch.path(), &shape, &Program { env, ..Program::current()? })?;
            Ok::<_, Error>(Arc::new(Local { cluster, libvirt, scratch }))
        });
        let local = local.await?;
        let cluster = &local.cluster;
        let names = |role| cluster.with_role(role).map(|it| it.name().to_owned()).collect();
        let racks = cluster.with_role(Role::Node).filter_map(|node| node.entry().rack).collect();
        let zones = cluster.with_role(Role::Node).map(|node| node.entry().zone).collect();
        let agents =
            cluster.with_role(Role::Host).map(|it| format!("{}={}", it.name(), it.metrics()));
        let loopback = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let workers = Workers::gather(loopback, workers, Some(agents.collect())).await?;
        let api = persistent(Client::new(&[cluster.api()], cluster.token()));
        let (hosts, nodes) = (names(Role::Host), names(Role::Node));
        Ok((
            Self {
                api,
                hosts,
                nodes,
                racks,
                zones,
                metrics_token: String::new(),
                cluster: Some(local),
            },
            workers,
        ))
    }

    async fn join(
        workload: &Workload,
        api: Client,
        listen: SocketAddr,
        workers: usize,
    ) -> Result<(Self, Workers), Error> {
        let (nodes, racks, zones) =
            api.all::<Node>().await?.into_iter().map(|it| (it.name, it.rack, it.zone)).collect();
        let metrics_token = match api.metrics_token().await {
            Err(error) if error.code() == Some(baton_api::Code::NotFound) => String::new(),
            answer => answer?.token,
        };
        let workers = Workers::gather(listen, workers, None).await?;
        let hosts = Vec::from_iter(workers.hosts().cloned().collect::<BTreeSet<_>>());
        let (found, wanted) = (hosts.len(), workload.cluster.hosts);
        if found != wanted {
            let problem = format!("the workload has {wanted} hosts, but the workers reach {found}");
            return Err(Error::Impossible(problem));
        }
        Ok((
            Self { api: persistent(api), hosts, nodes, racks, zones, metrics_token, cluster: None },
            workers,
        ))
    }

    /// Only faults ask, and a run with faults has a cluster of its own.
    pub fn local(&self) -> &Arc<Local> {
        self.cluster.as_ref().expect("the cluster is the run's own")
    }
}

/// When to give up depends on the faults, so the run decides that and not the client.
fn persistent(api: Client) -> Client {
    api.retrying_for(Duration::MAX)
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("the work does not panic")
}
