//! Times each operation whose cost grows with the fleet.
//!
//! The same twelve nodes carry every size of fleet, so a node's share grows with it. The volumes are empty.
//! Twelve hosts run fifty VMs each, and the other VMs are detached. An operation is over when the API
//! shows that, which lags by a report.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use baton_api::{CatalogState, NodeMode, Origin, Paging, RebuildOptions, Volume};
use baton_local::{Process, Role, Shape};
use baton_proto::Version;
use clap::ValueEnum;

use crate::rig::{Rig, for_each, metric, until};
use crate::{Options, Result};

const NODES: usize = 12;
const RACKS: usize = 4;
const HOSTS: usize = 12;
const VMS_ATTACHED: usize = 50 * HOSTS;
const AT_ONCE: usize = 256;
/// Every three VMs have eight disks.
const DISKS: [usize; 3] = [3, 3, 2];
const DISK_BYTES: u64 = 100 << 30;
/// How often a quick call is made. Its median counts.
const REPEATS: usize = 101;
const DEMOTIONS: &str = "baton_node_demotions_total";
const REST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Step {
    Rest,
    Calls,
    /// It comes before any failover has made the targets uneven.
    Drain,
    NodeLoss,
    RackLoss,
    /// For long enough to lose all of its votes.
    NodeAbsence,
    ColdStart,
    Audit,
    Catalog,
    Removal,
    Rebuild,
    RackRemoval,
}

struct Cost {
    what: String,
    /// The wall time, the controller's CPU, and the nodes' and hosts'.
    seconds: [f64; 3],
}

struct Fleet {
    rig: Rig,
    volumes: usize,
    costs: RefCell<Vec<Cost>>,
}

pub async fn run(options: &Options, sizes: &[usize], only: &[Step]) -> Result {
    let mut all = Vec::new();
    for &size in sizes {
        let shape = Shape { nodes: NODES, racks: RACKS, hosts: HOSTS, ..Shape::default() };
        let oldest = Version::OLDEST_SERVED.0;
        let rig = Rig::start(options, shape, toml::toml! { founded_at_version = oldest })?;
        let vms = size * DISKS.len() / DISKS.iter().sum::<usize>();
        let volumes = DISKS.iter().cycle().take(vms).sum();
        println!("\n{volumes} volumes: seconds of wall time, the controller's CPU, the members'");
        let fleet = Fleet { rig, volumes, costs: RefCell::default() };
        fleet.found(vms).await?;
        for step in Step::value_variants().iter().filter(|it| only.is_empty() || only.contains(it))
        {
            fleet.take(*step).await?;
            fleet.rig.until_healthy(volumes).await?;
        }
        all.push(fleet.costs.into_inner());
    }
    if let [first, .., last] = &all[..] {
        println!("\nThe last fleet over the first");
        for (small, large) in first.iter().zip(last) {
            let ratios = [0, 1, 2].map(|at| large.seconds[at] / small.seconds[at]);
            Cost { what: small.what.clone(), seconds: ratios }.print();
        }
    }
    Ok(())
}

impl Cost {
    fn print(&self) {
        let shown =
            self.seconds.map(|it| if it.is_finite() { format!("{it:.4}") } else { "-".into() });
        println!("{:<40}{:>10}{:>10}{:>10}", self.what, shown[0], shown[1], shown[2]);
    }
}

impl Fleet {
    async fn found(&self, vms: usize) -> Result {
        let (rig, api) = (&self.rig, &self.rig.api);
        let disks = |vm: usize| (0..DISKS[vm % DISKS.len()]).map(move |it| format!("vm{vm}-{it}"));
        let create = async |vm| {
            for name in disks(vm) {
                api.create_volume(&name, DISK_BYTES).await?;
            }
            Ok(())
        };
        let took = self.time("create every volume", for_each(vms, AT_ONCE, create)).await?;
        println!("    {:.0} volumes a second", self.volumes as f64 / took);
        let attach = async |vm| {
            api.attach(&format!("vm{vm}"), &rig.host(vm, 0), &Vec::from_iter(disks(vm))).await?;
            Ok(())
        };
        for_each(vms.min(VMS_ATTACHED), AT_ONCE, attach).await?;
        let finalise = async {
            api.finalise(Version::NEWEST.0, &[]).await?;
            until(async || {
                let mut builds = api.versions().await?.groups.into_iter().map(|it| it.build);
                Ok(builds.all(|it| it.is_some_and(|it| it.in_force == Version::NEWEST.0)))
            })
            .await
        };
        self.time("finalise", finalise).await?;
        rig.until_healthy(self.volumes).await?;
        let mib = [Role::Control, Role::Node, Role::Host].map(|it| rig.memory_mib(it));
        println!("    MiB in the controller, the nodes and the hosts: {mib:?}");
        Ok(())
    }

    async fn take(&self, step: Step) -> Result {
        let (rig, api, cluster) = (&self.rig, &self.rig.api, &self.rig.cluster);
        let rack = |name: &str| {
            let is_in_it = |it: &&Process| it.entry().rack.as_deref() == Some(name);
            Vec::from_iter(cluster.with_role(Role::Node).filter(is_in_it))
        };
        match step {
            Step::Calls => self.call().await?,
            Step::Rest => {
                let rest = async {
                    tokio::time::sleep(REST).await;
                    Ok(())
                };
                self.time("rest", rest).await?;
            }
            Step::NodeLoss => self.lose("a node", &rack("r1")[..1]).await?,
            Step::RackLoss => self.lose("a rack", &rack("r2")).await?,
            Step::NodeAbsence => {
                let node = rack("r3")[1];
                let others = || cluster.with_role(Role::Node).filter(|it| it.name() != node.name());
                let demotions = || others().filter_map(|it| metric(it, DEMOTIONS)).sum::<f64>();
                let all = demotions() + api.node(node.name()).await?.replicas as f64;
                node.kill()?;
                self.time(
                    "a node is away, until all is demoted",
                    until(async || Ok(demotions() >= all)),
                )
                .await?;
                let back = async {
                    node.start()?;
                    rig.until_healthy(self.volumes).await
                };
                self.time("it returns, until all are healthy", back).await?;
            }
            Step::ColdStart => {
                cluster.processes().iter().try_for_each(Process::kill)?;
                let start = async {
                    cluster.processes().iter().try_for_each(Process::start)?;
                    rig.until_healthy(self.volumes).await
                };
                self.time("a cold start", start).await?;
            }
            Step::Audit => {
                rig.controller().kill()?;
                let audit = async {
                    rig.controller().start()?;
                    let clean = || metric(rig.controller(), "baton_control_shards_audited");
                    until(async || Ok(clean() == Some(NODES as f64))).await
                };
                self.time("a new leader's audit", audit).await?;
            }
            Step::Catalog => {
                api.distrust_catalog().await?;
                rig.controller().kill()?;
                // An etcd keeps its rows, as one from a backup would.
                drop(std::fs::remove_file(rig.controller().entry().data.join("catalog.redb")));
                rig.controller().start()?;
                rig.until_status(|it| it.catalog == CatalogState::Old).await?;
                let rebuild = async {
                    let found = api.rebuild_catalog(RebuildOptions::default()).await?;
                    assert_eq!(found.volumes, self.volumes);
                    Ok(())
                };
                self.time("rebuild the catalog", rebuild).await?;
            }
            Step::Drain => {
                let node = rack("r3")[0].name();
                let drain = async {
                    api.drain_node(node).await?;
                    until(async || Ok(api.node(node).await?.targets == 0)).await
                };
                self.time("drain a node", drain).await?;
                api.undrain_node(node).await?;
            }
            Step::Removal => self.remove("remove a running node", &rack("r1")[..1]).await?,
            Step::Rebuild => {
                rack("r2")[0].kill()?;
                self.remove("rebuild a dead node", &rack("r2")[..1]).await?;
            }
            Step::RackRemoval => self.remove("remove a rack", &rack("r4")).await?,
        }
        Ok(())
    }

    async fn call(&self) -> Result {
        let (rig, api) = (&self.rig, &self.rig.api);
        let name = |kind: &str, nth: usize| format!("{kind}{nth}");
        self.repeat("status", async |_| api.status().await).await?;
        self.repeat("show a node", async |_| api.node("n1").await).await?;
        let paging = Paging::default();
        self.repeat("list a page of volumes", async |_| api.page::<Volume>(&paging).await).await?;
        let create = async |it| api.create_volume(&name("disk", it), DISK_BYTES).await;
        self.repeat("one VM: create a disk", create).await?;
        self.repeat("one VM: show it", async |it| api.volume(&name("disk", it)).await).await?;
        let attach = async |it| api.attach(&name("new", it), "h1", &[name("disk", it)]).await;
        self.repeat("one VM: attach", attach).await?;
        let migrate = async |it| {
            api.begin_migration(&name("move", it), &name("vm", it), &rig.host(it, 1)).await?;
            api.finish_migration(&name("move", it)).await
        };
        self.repeat("one VM: migrate", migrate).await?;
        let snap = async |it| api.take_snapshot(&name("snap", it), &[name("disk", it)]).await;
        self.repeat("one VM: snapshot", snap).await?;
        let clone = async |it| {
            let origin = Origin { snapshot: name("snap", it), volume: name("disk", it) };
            api.clone_volume(&name("clone", it), origin, None).await
        };
        self.repeat("one VM: clone", clone).await?;
        let forget = async |it| api.delete_snapshot(&name("snap", it)).await;
        self.repeat("one VM: delete a snapshot", forget).await?;
        self.repeat("one VM: detach", async |it| api.detach(&name("new", it)).await).await?;
        let delete = async |it| {
            api.delete_volume(&name("clone", it)).await?;
            api.delete_volume(&name("disk", it)).await
        };
        self.repeat("one VM: delete two disks", delete).await
    }

    async fn lose(&self, what: &str, nodes: &[&Process]) -> Result {
        let loss = async {
            nodes.iter().try_for_each(|it| it.kill())?;
            self.rig
                .until_status(|it| {
                    let targets: u64 = it.nodes.iter().map(|it| it.targets).sum();
                    let down = it.nodes.iter().filter(|it| !it.up).count();
                    (down, it.volumes.min(targets), it.unavailable.count)
                        == (nodes.len(), self.volumes as u64, 0)
                })
                .await
        };
        self.time(&format!("lose {what}, until all are served"), loss).await?;
        self.repeat(&format!("status without {what}"), async |_| self.rig.api.status().await)
            .await?;
        let back = async {
            nodes.iter().try_for_each(|it| it.start())?;
            self.rig.until_healthy(self.volumes).await
        };
        self.time(&format!("{what} returns, until all are healthy"), back).await.map(drop)
    }

    async fn remove(&self, what: &str, nodes: &[&Process]) -> Result {
        let (api, mut replicas) = (&self.rig.api, 0);
        let removal = async {
            for node in nodes {
                replicas += api.node(node.name()).await?.replicas;
                api.remove_node(node.name()).await?;
            }
            for node in nodes {
                until(async || Ok(api.node(node.name()).await?.mode == NodeMode::Removed)).await?;
            }
            Ok(())
        };
        let took = self.time(what, removal).await?;
        println!("    {:.0} replicas a second", replicas as f64 / took);
        Ok(())
    }

    /// Returns the seconds that it took.
    async fn time(&self, what: &str, operation: impl Future<Output = Result>) -> Result<f64> {
        let cpu =
            || [Role::Control, Role::Node, Role::Host].map(|it| self.rig.cpu(it).as_secs_f64());
        let (began, before) = (Instant::now(), cpu());
        operation.await.map_err(|error| format!("{what}: {error}"))?;
        let (wall, after) = (began.elapsed().as_secs_f64(), cpu());
        let [control, nodes, hosts] = [0, 1, 2].map(|at| after[at] - before[at]);
        self.record(what, [wall, control, nodes + hosts]);
        Ok(wall)
    }

    /// One call's CPU is lost in the kernel's ticks, and in what an idle cluster takes.
    async fn repeat<T>(
        &self,
        what: &str,
        call: impl AsyncFn(usize) -> std::result::Result<T, baton_api::Error>,
    ) -> Result {
        let mut times = Vec::new();
        for nth in 0..REPEATS {
            let began = Instant::now();
            call(nth).await.map_err(|error| format!("{what}: {error}"))?;
            times.push(began.elapsed());
        }
        times.sort();
        self.record(what, [times[REPEATS / 2].as_secs_f64(), f64::NAN, f64::NAN]);
        Ok(())
    }

    fn record(&self, what: &str, seconds: [f64; 3]) {
        let cost = Cost { what: what.to_owned(), seconds };
        cost.print();
        self.costs.borrow_mut().push(cost);
    }
}
