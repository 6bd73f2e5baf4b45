//! A workload's file. `docs/BENCHMARK.md` says what each key means.

mod event;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

pub use baton_api::FrontEnd;
use baton_proto::limits::SNAPSHOTS_MAX;
use serde::{Deserialize, Serialize};

pub use self::event::{Action, Disk, Event, Operations, Pick};
use crate::Error;

pub const SECTOR: u64 = 512;
pub const BLOCK: u64 = 4096;
pub const MIB: u64 = 1 << 20;
const REQUEST_BYTES_MAX: u64 = 32 * MIB;
const EMULATED: [&str; 5] = ["latency_us", "mib_s", "iops", "cache_divisor", "size_divisor"];

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    /// After the fill, this share of each working set is overwritten by uniform 4 KiB writes.
    #[serde(default)]
    pub age: f64,
    /// Idle time after the fill and after the ageing, for a disk that is slow to digest a burst.
    #[serde(default)]
    pub rest_s: f64,
    pub duration_s: f64,
    pub dailies: Option<Dailies>,
    pub cluster: Shape,
    pub vms: Vec<Class>,
    #[serde(default)]
    pub events: Vec<Event>,
}

/// Rolling snapshots of each VM that has a working set.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dailies {
    /// So many are taken before the load.
    pub keep: usize,
    /// After each of those, this share of each working set is overwritten.
    pub change: f64,
    /// How long a day lasts in the timed part.
    pub every_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    pub nodes: usize,
    #[serde(default = "number::<3>")]
    pub racks: usize,
    /// The racks are spread evenly over these.
    pub zones: Option<usize>,
    #[serde(default = "number::<1>")]
    pub cores_per_node: usize,
    pub hosts: usize,
    /// Of each node, split evenly over its drives.
    capacity_gib: Option<f64>,
    #[serde(default)]
    pub preallocate: bool,
    #[serde(default = "number::<1>")]
    pub drives_per_node: usize,
    /// Each drive's figures, and how many times smaller the nodes' caches are.
    pub emulate: Option<BTreeMap<String, u32>>,
    /// The controller's. By default it outlasts any run, so that no replica moves for balance.
    pub hold_down_s: Option<u64>,
    /// Likewise: by default no lost node's replicas are rebuilt elsewhere.
    pub grace_s: Option<u64>,
    /// The first so many nodes have slow disks while the volumes are created, and so lose their targets.
    #[serde(default)]
    pub sick_at_creation: usize,
    /// No shard is given a CPU of its own, so that the run can share a busy machine.
    ///
    /// Beside heavy builds, a storm changed no target with it, and over a thousand without
    /// (journal/storm.md). It is off since on a quiet machine it costs some of the tail: a read p99
    /// of 3.8 ms against 3.0 (journal/the-tail.md). Turn it on for runs beside other work.
    #[serde(default)]
    pub share_cpus: bool,
}

impl Shape {
    /// A whole number of MiB.
    pub fn capacity_bytes(&self) -> Option<u64> {
        self.capacity_gib.map(|gib| (gib * 1024.0) as u64 * MIB)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Class {
    pub class: String,
    pub count: usize,
    pub volumes_gib: Vec<f64>,
    #[serde(default)]
    pub working_set_mib: u64,
    #[serde(default)]
    pub iops: f64,
    #[serde(default)]
    pub vm_skew: f64,
    #[serde(default)]
    pub block_skew: f64,
    #[serde(default)]
    pub read_share: f64,
    #[serde(default)]
    pub sequential_share: f64,
    #[serde(default)]
    pub fresh_share: f64,
    #[serde(default = "all_4_kib")]
    pub sizes_kib: BTreeMap<String, f64>,
    #[serde(default = "number::<32>")]
    pub depth: usize,
    pub burst: Option<Burst>,
    /// Its volumes are created on the first three nodes.
    #[serde(default)]
    pub together: bool,
    /// Its disks are clones of images, which hold their working sets.
    #[serde(default)]
    pub cloned: bool,
    #[serde(default)]
    pub front_end: FrontEnd,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub every_s: f64,
    pub for_s: f64,
    pub times: f64,
}

fn number<const N: usize>() -> usize {
    N
}

fn all_4_kib() -> BTreeMap<String, f64> {
    [("4".into(), 1.0)].into()
}

fn require(holds: bool, rule: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(rule.into()) }
}

fn amount(key: &str, value: f64) -> Result<(), String> {
    require(value.is_finite() && value >= 0.0, &format!("{key} must be 0 or more"))
}

fn share(key: &str, value: f64) -> Result<(), String> {
    require((0.0..=1.0).contains(&value), &format!("{key} must be from 0 to 1"))
}

impl Workload {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = fs::read_to_string(path).map_err(|error| error.to_string());
        text.and_then(|text| Self::parse(&text))
            .map_err(|problem| Error::Workload { path: path.to_owned(), problem })
    }

    pub fn parse(text: &str) -> Result<Self, String> {
        let workload: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        amount("age", workload.age)?;
        amount("capacity_gib", workload.cluster.capacity_gib.unwrap_or(0.0))?;
        require(workload.cluster.capacity_bytes() != Some(0), "capacity_gib must be more than 0")?;
        let has_size = !workload.cluster.preallocate || workload.cluster.capacity_gib.is_some();
        require(has_size, "preallocate needs capacity_gib")?;
        require(workload.cluster.drives_per_node > 0, "a node needs at least 1 drive")?;
        for (key, value) in workload.cluster.emulate.iter().flatten() {
            let known = format!("emulate has no {key}, only {}", EMULATED.join(", "));
            require(EMULATED.contains(&key.as_str()), &known)?;
            require(*value > 0, &format!("emulate's {key} must be more than 0"))?;
        }
        if let Some(Dailies { keep, change, every_s }) = workload.dailies {
            let most = SNAPSHOTS_MAX / 2;
            require((1..=most).contains(&keep), &format!("dailies keep 1 to {most}"))?;
            amount("change", change).and(amount("every_s", every_s))?;
            require(every_s >= 0.1, "dailies' every_s must be at least 0.1")?;
        }
        amount("rest_s", workload.rest_s)?;
        amount("warmup_s", workload.warmup_s)?;
        amount("duration_s", workload.duration_s)?;
        require(workload.duration_s > 0.0, "duration_s must be more than 0")?;
        require(workload.cluster.nodes >= 3, "three replicas need at least 3 nodes")?;
        let has_well = workload.cluster.sick_at_creation < workload.cluster.nodes;
        require(has_well, "sick_at_creation must leave a node well")?;
        require(workload.cluster.hosts > 0, "VMs need at least 1 host")?;
        require(workload.vms.iter().any(|class| class.count > 0), "there must be a VM")?;
        let mut names = BTreeSet::new();
        for class in &workload.vms {
            let unique = require(names.insert(&class.class), "another class has this name");
            unique.and(class.check()).map_err(|rule| format!("class {}: {rule}", class.class))?;
        }
        for (index, event) in workload.events.iter().enumerate() {
            let (name, at_s) = (event.action.name(), event.at_s);
            event.check(index, &workload).map_err(|rule| format!("{name} at {at_s} s: {rule}"))?;
        }
        Ok(workload)
    }

    /// Multiplies each class's requests a second.
    pub fn scale_load(&mut self, times: f64) {
        self.vms.iter_mut().for_each(|class| class.iops *= times);
    }
}

impl Class {
    /// Each request size in bytes, with its weight. A key that is no number gives size 0.
    pub fn sizes(&self) -> impl Iterator<Item = (u64, f64)> {
        let bytes = |kib: &String| (kib.parse().unwrap_or(0.0) * 1024.0) as u64;
        self.sizes_kib.iter().map(move |(kib, weight)| (bytes(kib), *weight))
    }

    /// The grain of this class's requests, and so of its stamps.
    pub fn unit(&self) -> u64 {
        if self.sizes().all(|(bytes, _)| bytes.is_multiple_of(BLOCK)) { BLOCK } else { SECTOR }
    }

    /// Each disk's size in bytes, which is a whole number of MiB.
    pub fn volumes(&self) -> impl ExactSizeIterator<Item = u64> {
        self.volumes_gib.iter().map(|gib| (gib * 1024.0) as u64 * MIB)
    }

    /// Each VM's requests a second, busiest first.
    pub fn rates(&self) -> impl Iterator<Item = f64> {
        let weights = (1..=self.count).map(|rank| (rank as f64).powf(-self.vm_skew));
        let scale = self.iops / weights.clone().sum::<f64>();
        weights.map(move |weight| weight * scale)
    }

    fn check(&self) -> Result<(), String> {
        amount("iops", self.iops)?;
        amount("vm_skew", self.vm_skew)?;
        amount("block_skew", self.block_skew)?;
        share("read_share", self.read_share)?;
        share("sequential_share", self.sequential_share)?;
        share("fresh_share", self.fresh_share)?;
        require(self.depth > 0, "depth must be at least 1")?;
        require(!self.cloned || !self.together, "give cloned or together, not both")?;
        let smallest = self.volumes().min().unwrap_or(0);
        require(smallest >= 2 * MIB, "volumes_gib must list disks of 2 MiB or more")?;
        require(self.working_set_mib <= smallest / MIB, "the working set must fit on each disk")?;
        for (bytes, weight) in self.sizes() {
            let fits = (SECTOR..=REQUEST_BYTES_MAX.min(smallest)).contains(&bytes);
            let rule = "a size must be whole sectors, and at most 32 MiB and the smallest disk";
            require(fits && bytes.is_multiple_of(SECTOR), rule)?;
            amount("a size's share", weight)?;
        }
        require(self.sizes().any(|(_, weight)| weight > 0.0), "sizes_kib must give some share")?;
        let Some(Burst { every_s, for_s, times }) = self.burst else { return Ok(()) };
        amount("a burst's times", times)?;
        require(times > 0.0, "a burst's times must be more than 0")?;
        require(0.0 < for_s && for_s <= every_s, "a burst's for_s must be within its every_s")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: &str = "duration_s = 9\ncluster = { nodes = 3, hosts = 2 }\n\
                        [[vms]]\nclass = 'a'\ncount = 4\nvolumes_gib = [20]\niops = 100\n";

    fn problem(rest: &str) -> String {
        Workload::parse(&format!("{BASE}{rest}")).unwrap_err()
    }

    fn files_under(path: &Path) -> Vec<std::path::PathBuf> {
        let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
        entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect()
    }

    #[test]
    fn every_workload_in_the_repository_is_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let mut files = files_under(&folder);
        files.retain(|path| !path.ends_with("README.md"));
        assert!(files.contains(&folder.join("drain.toml")));
        assert!(files.contains(&folder.join("storms/idle.toml")));
        files.iter().for_each(|path| drop(Workload::read(path).unwrap()));
    }

    #[test]
    fn an_unknown_key_is_an_error_wherever_it_stands() {
        assert!(problem("colour = 1").contains("colour"));
        let emulated = BASE.replace("hosts = 2", "hosts = 2, emulate = { rpm = 7200 }");
        assert!(Workload::parse(&emulated).unwrap_err().contains("rpm"));
        assert!(problem("[[events]]\nat_s = 1\ndo = 'kill_control'\nhosts = 1").contains("hosts"));
        assert!(problem("[[events]]\nat_s = 1\ndo = 'pause'\ndisk = 'old'").contains("disk"));
        let mended = "[[events]]\nat_s = 1\ndo = 'fail_drive'\nnodes = 1\nfor_s = 1";
        assert!(problem(mended).contains("for_s"));
        let timed_drain = "[[events]]\nat_s = 1\ndo = 'drain'\nhosts = 1\nfor_s = 1";
        assert!(problem(timed_drain).contains("for_s"));
    }

    #[test]
    fn an_event_that_could_do_nothing_is_an_error() {
        assert!(problem("[[events]]\nat_s = 1\ndo = 'kill'").contains("nothing"));
        assert!(problem("[[events]]\nat_s = 1\ndo = 'cut'\nnodes = 1").contains("nothing"));
        assert!(problem("[[events]]\nat_s = 1\ndo = 'kill'\nnodes = 4").contains("fewer"));
        assert!(problem("[[events]]\nat_s = 10\ndo = 'kill_control'").contains("outside"));
    }

    #[test]
    fn the_same_nodes_are_those_of_an_earlier_event() {
        let lag =
            |at_s, which| format!("[[events]]\nat_s = {at_s}\ndo = 'lag'\ndelay_ms = 9\n{which}\n");
        let same = lag(2, "pick = 'same'");
        assert!(problem(&same).contains("earlier"));
        assert!(problem(&(lag(3, "nodes = 1") + &same)).contains("earlier"));
        Workload::parse(&format!("{BASE}{}{same}", lag(1, "nodes = 1"))).unwrap();
    }

    #[test]
    fn skew_shares_out_the_whole_rate_by_rank() {
        let workload = Workload::parse(&format!("{BASE}vm_skew = 1")).unwrap();
        let rates: Vec<_> = workload.vms[0].rates().map(f64::round).collect();
        assert_eq!(rates, [48.0, 24.0, 16.0, 12.0]);
    }
}
