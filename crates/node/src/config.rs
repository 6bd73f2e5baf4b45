//! A node's settings.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_proto::{NAME_RULE, Version, is_valid_name};
use baton_store::drive::Rating;
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};

pub const CORES_MAX: u16 = 254;
/// Less is a size whose unit has been forgotten.
const DRIVE_BYTES_MIN: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// As in its certificate.
    pub name: String,
    /// A volume's replicas are placed in different racks.
    pub rack: String,
    /// What its rack is in, such as a hall. Once every node has one, and there are three, a volume's
    /// replicas are placed in different zones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Where it listens, and what it connects from.
    pub address: IpAddr,
    /// The first shard's port. Each further shard takes the next.
    pub port: u16,
    pub metrics_port: u16,
    /// How many shards it runs, and so how many cores it can keep busy. It can change at a restart.
    pub cores: u16,
    /// The CPU that each shard's thread keeps to. Without it they go wherever the kernel puts them.
    ///
    /// In one run it cut the read p99 from 3.8 to 3.0 ms, and left the write p99 as it was
    /// (journal/the-tail.md). It is off since only the operator knows which CPUs are free, and a
    /// shard that can't leave a busy one loses its targets (journal/storm.md). Set it where all
    /// other work is kept off those CPUs. Without it, a shard keeps to one CPU only while it is busy
    /// and is not kept waiting there (journal/the-wide-peak.md).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cpus: Vec<usize>,
    /// The longest wait that a shard spins through, while it serves one or two busy disks. The default is
    /// 600, and with 0 it always sleeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spin_us: Option<u16>,
    /// The folder with `ca.pem`, `cert.pem` and `key.pem`. It must be writable, for renewals.
    pub credentials: PathBuf,
    /// The folder for the node's own few files.
    pub data: PathBuf,
    /// A folder outside `data` that outlives the process, and not the machine's boot. With it a
    /// restart can prove that the drives have lost nothing. Without it, each counts as a reboot.
    ///
    /// So with it a restart beside an absent node does not wait for that node; no speed was measured
    /// (journal/bugs/L1-old-disks.md). It has no default since a folder that outlived a boot would
    /// vouch for old drives. Always set it, under `/run`, as `baton init` and `baton join` do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime: Option<PathBuf>,
    /// After a reboot, go on without a replica that is away, as if `baton node trust-disks` had been run.
    ///
    /// It gains a start with no operator after a power cut that also kills a node, and no speed. It is
    /// off since a drive that ignores flushes, or a restored backup, then loses acknowledged writes
    /// unnoticed. Turn it on where drives have power-loss protection, and are never put back in time
    /// (journal/demotion.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_flushes: bool,
    /// The folders or raw block devices that hold the replicas. The default is one folder in `data`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<PathBuf>,
    pub controllers: Vec<baton_net::Address>,
    /// How many bytes it may use, or a size such as "4T", split evenly over `drives`. The default is all
    /// that they have.
    #[serde(default, deserialize_with = "size", skip_serializing_if = "Option::is_none")]
    pub capacity: Option<u64>,
    /// Folders take all of `capacity` from their file systems, and are then used as block devices are.
    ///
    /// In memory at the peak it saved a seventh of the nodes' CPU, and a fifth of the write p99. It is off
    /// since it needs `capacity`, writes all of that once, and always adopts segments, which has been far slower on
    /// a virtual disk that several nodes share. Turn it on where each folder has a drive of its own
    /// (journal/preallocated-folders.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub preallocate: bool,
    /// Lets anyone who can reach the metrics port slow or fail its drives. For tests only.
    ///
    /// It gains tests a slow or failing drive, and no speed; none was measured. It is off since
    /// that port asks for no credentials. Turn it on only in a cluster whose data may be thrown
    /// away. It has no journal entry of its own; journal/health.md has runs with slow drives.
    #[serde(default)]
    pub fault_injection: bool,
    /// For benchmarks only: it makes the node slower, and gains no speed. Set it to measure a real
    /// node's drives and caches on a machine that lacks them (journal/emulated-drives.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emulate: Option<Emulation>,
}

/// Each drive's figures, and how many times smaller the caches are, or the caches and the logs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Emulation {
    latency_us: Option<u32>,
    mib_s: Option<NonZeroU32>,
    iops: Option<NonZeroU32>,
    cache_divisor: Option<NonZeroU32>,
    size_divisor: Option<NonZeroU32>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("`{0}` must be {NAME_RULE}")]
    Name(&'static str),
    #[error("`address` must be one that others can dial, not {0}")]
    Address(IpAddr),
    #[error("`cores` must be 1 to {CORES_MAX}")]
    Cores,
    #[error("`cpus` must name a different CPU, below {}, for each of `cores`", CpuSet::MAX_CPU)]
    Cpus,
    #[error("each core needs a port, counting up from `port`, which can't be 0")]
    Ports,
    #[error("`metrics_port` can't be 0, or one of the shards' ports")]
    MetricsPort,
    #[error("`controllers` is empty: list them all, as in `controllers = [\"10.0.0.1:7401\"]`")]
    NoController,
    #[error("`drives` names the same path twice")]
    Drives,
    #[error("`runtime` must be outside `data` and `drives`, or it would go back in time with them")]
    Runtime,
    #[error("`preallocate` needs `capacity`, which says how much to take")]
    Preallocate,
    #[error("`capacity` is {0} bytes, which holds nothing: write it with its unit, as in \"4T\"")]
    Capacity(u64),
}

/// The rules for the keys that can be checked before there is a config.
pub fn check_resources(
    cores: u16,
    drives: &[impl AsRef<Path>],
    capacity: Option<u64>,
) -> Result<(), ConfigError> {
    let require = |holds: bool, error| holds.then_some(()).ok_or(error);
    require((1..=CORES_MAX).contains(&cores), ConfigError::Cores)?;
    require(
        BTreeSet::from_iter(drives.iter().map(AsRef::as_ref)).len() == drives.len(),
        ConfigError::Drives,
    )?;
    let capacity = capacity.unwrap_or(u64::MAX);
    require(
        capacity / drives.len().max(1) as u64 >= DRIVE_BYTES_MIN,
        ConfigError::Capacity(capacity),
    )
}

impl Config {
    pub fn check(&self) -> Result<(), ConfigError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        require(is_valid_name(&self.name), ConfigError::Name("name"))?;
        require(is_valid_name(&self.rack), ConfigError::Name("rack"))?;
        require(self.zone.as_deref().is_none_or(is_valid_name), ConfigError::Name("zone"))?;
        require(!self.address.is_unspecified(), ConfigError::Address(self.address))?;
        check_resources(self.cores, &self.drives, self.capacity)?;
        let cpus: BTreeSet<_> = self.cpus.iter().filter(|cpu| **cpu < CpuSet::MAX_CPU).collect();
        let is_one_each = cpus.len() == usize::from(self.cores) && cpus.len() == self.cpus.len();
        require(self.cpus.is_empty() || is_one_each, ConfigError::Cpus)?;
        let last_port = self.port.checked_add(self.cores - 1).filter(|_| self.port != 0);
        let ports = self.port..=last_port.ok_or(ConfigError::Ports)?;
        let is_free = self.metrics_port != 0 && !ports.contains(&self.metrics_port);
        require(is_free, ConfigError::MetricsPort)?;
        let is_stored =
            |it: &PathBuf| self.drives.iter().chain([&self.data]).any(|on| it.starts_with(on));
        require(!self.runtime.as_ref().is_some_and(is_stored), ConfigError::Runtime)?;
        require(!self.preallocate || self.capacity.is_some(), ConfigError::Preallocate)?;
        require(!self.controllers.is_empty(), ConfigError::NoController)
    }

    pub(crate) fn store(&self, version_if_new: Version) -> baton_store::Config {
        let times = |divisor: Option<NonZeroU32>| divisor.map_or(1, |it| it.get().into());
        let memory_bytes = crate::memory::limit_bytes();
        baton_store::Config { version_if_new, memory_bytes, ..Default::default() }
            .with_caches_divided(times(self.emulate.and_then(|it| it.cache_divisor)))
            .with_sizes_divided(times(self.emulate.and_then(|it| it.size_divisor)))
    }

    pub(crate) fn rating(&self) -> Option<Rating> {
        let Emulation { latency_us, mib_s, iops, .. } = self.emulate?;
        let rating = Rating {
            latency: Duration::from_micros(latency_us.unwrap_or(0).into()),
            bytes_per_s: mib_s.and_then(|it| NonZeroU64::new(u64::from(it.get()) << 20)),
            iops: iops.map(NonZeroU64::from),
        };
        (rating != Rating::default()).then_some(rating)
    }

    /// `drives`, or its default.
    pub fn drive_paths(&self) -> Vec<PathBuf> {
        if self.drives.is_empty() { vec![default_drive(&self.data)] } else { self.drives.clone() }
    }
}

/// Every unit is a power of 1,024, as on the command line.
fn size<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    const EXPECTED: &str = "expected a number of bytes, or a size such as \"4T\"";
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Size {
        Bytes(u64),
        Text(String),
    }
    let bytes = match Size::deserialize(from) {
        Ok(Size::Bytes(bytes)) => Some(bytes),
        Ok(Size::Text(text)) => parse_size::Config::new().with_binary().parse_size(text).ok(),
        Err(_) => None,
    };
    bytes.map(Some).ok_or_else(|| serde::de::Error::custom(EXPECTED))
}

/// Where a node with this `data` keeps its replicas, unless its config lists drives.
pub fn default_drive(data: &Path) -> PathBuf {
    data.join("drive")
}
