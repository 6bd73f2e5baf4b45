//! The VMs as the coordinator sees them: their volumes, where they are, and who plays them.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_api::{Exports, MigrationState, NewAttachment, NewVolume};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::Run;
use super::dailies::Kept;
use super::stage::Stage;
use super::workers::Workers;
use crate::protocol::{Order, Place};
use crate::{Error, Workload};

/// How many VMs are set up, described or deleted at a time.
const VMS_AT_ONCE: usize = 128;
const REPLICAS: usize = 3;
const DESCRIBE_PAUSE: Duration = Duration::from_millis(100);

pub struct Fleet {
    /// Of all names that the run gives.
    pub prefix: String,
    pub vms: Vec<Vm>,
    /// For each host, how many drains are emptying it.
    pub draining: RefCell<Vec<usize>>,
}

#[derive(Default)]
pub struct Vm {
    pub id: usize,
    pub name: String,
    pub class: usize,
    pub per_s: f64,
    pub worker: usize,
    pub volumes: Vec<Volume>,
    pub host: Cell<usize>,
    /// The one that it uses there.
    pub socket: Cell<String>,
    /// The destination of the move under way.
    pub bound_for: Cell<Option<usize>>,
    /// Locked through each move. Its value is true once a move has failed; no other is then tried.
    pub turn: Mutex<bool>,
    /// Moves that wait for their turn.
    pub queued: Cell<usize>,
    pub moves: Cell<usize>,
    /// How many it has now.
    pub snapshots: Cell<usize>,
    pub dailies: RefCell<Kept>,
}

#[derive(Default)]
pub struct Volume {
    pub name: String,
    size: u64,
    /// As its replicas last told it.
    pub epoch: Cell<u64>,
    /// The target's node.
    pub target: RefCell<String>,
    pub replicas: RefCell<Vec<usize>>,
}

impl Vm {
    pub fn place(&self, host: usize, exports: &Exports) -> Result<Place, Error> {
        let exports = self.volumes.iter().map(|volume| exports.get(&volume.name).cloned());
        let missing = || Error::Impossible(format!("the API left out an export of {}", self.name));
        Ok(Place { host, exports: exports.collect::<Option<_>>().ok_or_else(missing)? })
    }

    /// The id of its latest migration.
    pub fn migration(&self) -> String {
        format!("{}-m{}", self.name, self.moves.get())
    }
}

impl Fleet {
    pub fn new(workload: &Workload, stage: &Stage, workers: &Workers) -> Self {
        // A running cluster may hold other runs' volumes.
        let own = format!("bench-{:08x}-", rand::random::<u32>());
        let prefix = if stage.cluster.is_some() { "" } else { &own };
        // Each worker's requests a second, and its disks.
        let mut burdens = vec![(0.0, 0); workers.count()];
        let all_disks: usize = workload.vms.iter().map(|it| it.count * it.volumes_gib.len()).sum();
        let mut vms = Vec::new();
        for (class, spec) in workload.vms.iter().enumerate() {
            for per_s in spec.rates() {
                let (id, host) = (vms.len(), vms.len() % stage.hosts.len());
                let reaches = |it: &usize| workers.all()[*it].hosts.contains(&stage.hosts[host]);
                let burden = |worker: &usize| {
                    let (rate, disks): (f64, usize) = burdens[*worker];
                    let is_full = disks > all_disks / workers.count();
                    (is_full, if per_s > 0.0 { (rate * 1000.0) as usize } else { disks })
                };
                let worker = (0..workers.count()).filter(reaches).min_by_key(burden);
                let worker = worker.expect("each host has a worker");
                burdens[worker].0 += per_s;
                burdens[worker].1 += spec.volumes_gib.len();

                let name = format!("{prefix}vm{id}");
                let volume = |(disk, size)| Volume {
                    name: format!("{name}-d{disk}"),
                    size,
                    ..Volume::default()
                };
                let volumes = spec.volumes().enumerate().map(volume).collect();
                vms.push(Vm {
                    id,
                    name,
                    class,
                    per_s,
                    worker,
                    volumes,
                    host: host.into(),
                    ..Vm::default()
                });
            }
        }
        Self { prefix: prefix.into(), vms, draining: vec![0; stage.hosts.len()].into() }
    }

    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        self.vms.iter().flat_map(|vm| &vm.volumes)
    }

    /// Those that are on these hosts, or on their way there.
    pub fn on<'a>(&'a self, hosts: &[usize]) -> Vec<&'a Vm> {
        let places = |vm: &Vm| vm.bound_for.get().into_iter().chain([vm.host.get()]);
        self.vms.iter().filter(|vm| places(vm).any(|host| hosts.contains(&host))).collect()
    }
}

impl Run {
    pub async fn for_each_vm(
        &self,
        work: impl AsyncFn(&Vm) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.watch.count_to(self.fleet.vms.len() as u64);
        let results =
            stream::iter(&self.fleet.vms).map(|vm| work(vm)).buffer_unordered(VMS_AT_ONCE);
        results.inspect(|_| self.watch.count_one()).try_collect().await
    }

    /// Creates the volumes that are to start on the first three nodes, by draining the rest while
    /// they are still empty.
    async fn create_together(&self) -> Result<(), Error> {
        let (api, others) = (&self.stage.api, &self.stage.nodes[REPLICAS..]);
        let together = || self.fleet.vms.iter().filter(|vm| self.workload.vms[vm.class].together);
        if together().next().is_none() {
            return Ok(());
        }
        try_join_all(others.iter().map(|it| self.call("a node's drain", api.drain_node(it))))
            .await?;
        for volume in together().flat_map(|vm| &vm.volumes) {
            self.call("creating a volume", api.create_volume(&volume.name, volume.size)).await?;
        }
        let undrain = |node| self.call("the end of a node's drain", api.undrain_node(node));
        try_join_all(others.iter().map(|node| undrain(node))).await.map(drop)
    }

    pub async fn create_fleet(&self) -> Result<(), Error> {
        self.create_together().await?;
        self.create_images().await?;
        let api = &self.stage.api;
        self.for_each_vm(async |vm| {
            let create = async |(disk, Volume { name, size, .. }): (usize, &Volume)| {
                let (name, size_bytes, from) = (name.clone(), Some(*size), self.origin(vm, disk));
                api.create(&NewVolume { name, size_bytes, from, ..NewVolume::default() }).await
            };
            let creations = vm.volumes.iter().enumerate().map(create);
            try_join_all(creations.map(|call| self.call("creating a volume", call))).await?;
            let new = NewAttachment {
                name: vm.name.clone(),
                host: self.stage.hosts[vm.host.get()].clone(),
                volumes: vm.volumes.iter().map(|volume| volume.name.clone()).collect(),
                front_end: self.workload.vms[vm.class].front_end,
            };
            let attach = api.create_attachment(&new);
            let place =
                vm.place(vm.host.get(), &self.call("attaching a VM", attach).await?.exports)?;
            vm.socket.set(place.socket());
            let boot = Order::Boot {
                vm: vm.id,
                class: vm.class,
                per_s: vm.per_s,
                volumes: new.volumes,
                place,
            };
            self.patiently("connecting a VM", self.workers.all()[vm.worker].order(boot))
                .await
                .map(drop)
        })
        .await
    }

    pub async fn describe_fleet(&self) -> Result<(), Error> {
        self.for_each_vm(async |vm| self.owners(vm).await.map(drop)).await
    }

    /// Each volume's owner, as its replicas tell it. Notes its epoch, target and replicas too.
    pub async fn owners(&self, vm: &Vm) -> Result<Vec<Option<String>>, Error> {
        let describe = async |volume: &Volume| loop {
            let described = self.stage.api.volume(&volume.name).await?;
            if let Some(target) = described.target {
                volume.target.replace(target);
                let node = |name| self.stage.nodes.iter().position(|node| node == name);
                volume
                    .replicas
                    .replace(described.replicas.iter().filter_map(|it| node(&it.node)).collect());
                volume.epoch.set(described.epoch);
                return Ok(described.owner);
            }
            tokio::time::sleep(DESCRIBE_PAUSE).await;
        };
        let calls = vm.volumes.iter().map(|it| self.call(&it.name, describe(it)));
        try_join_all(calls).await
    }

    /// For a cluster that outlives the run, however far the run came.
    pub async fn delete_fleet(&self) -> Result<(), Error> {
        let api = &self.stage.api;
        self.for_each_vm(async |vm| {
            let id = vm.migration();
            if let Ok(migration) = self.call("finding a move", api.migration(&id)).await
                && matches!(migration.state, MigrationState::Open | MigrationState::Switched)
            {
                self.call("finishing a move", api.finish_migration(&id)).await?;
            }
            self.call("detaching a VM", api.detach(&vm.name)).await?;
            self.delete_dailies(vm).await?;
            for volume in &vm.volumes {
                self.call("deleting a volume", api.delete_volume(&volume.name)).await?;
            }
            Ok(())
        })
        .await?;
        self.delete_images().await
    }
}
