//! The cluster's version, as this process knows it.

use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::{fmt, io};

use baton_proto::{RELEASE, Version};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;

type Record = dyn FnMut(Version) -> io::Result<()> + Send;

/// A handle that a process's threads share. The version only rises, and is on the disk before any
/// of them sees it. So a build that doesn't know a version never meets anything written in it.
#[derive(Clone)]
pub struct ClusterVersion {
    in_force: Arc<AtomicU8>,
    spoken: Arc<AtomicU8>,
    record: Arc<Mutex<Record>>,
}

impl ClusterVersion {
    /// `record` makes a later version durable.
    pub fn new(
        in_force: Version,
        record: impl FnMut(Version) -> io::Result<()> + Send + 'static,
    ) -> Self {
        let [in_force, spoken] = [(); 2].map(|()| Arc::new(in_force.0.into()));
        Self { in_force, spoken, record: Arc::new(Mutex::new(record)) }
    }

    pub fn get(&self) -> Version {
        Version(self.in_force.load(Ordering::Acquire))
    }

    /// The version to send messages in. It rises first, since `record` may let a store begin what is
    /// new before [`get`](Self::get) shows it.
    pub fn spoken(&self) -> Version {
        Version(self.spoken.load(Ordering::Acquire))
    }

    /// If the version is a later one, this waits for the disk.
    pub fn raise(&self, to: Version) -> io::Result<()> {
        let mut record = self.record.lock().expect("no thread panics while it records a version");
        if to > self.get() {
            self.spoken.fetch_max(to.check().map_err(io::Error::other)?.0, Ordering::AcqRel);
            record(to)?;
            self.in_force.store(to.0, Ordering::Release);
            tracing::info!(version = %to, "the cluster is at a new version");
        }
        Ok(())
    }

    /// `cluster_version`, `newest_version` and `build_info`.
    pub fn metrics(&self) -> Box<dyn Collector> {
        Box::new(self.clone())
    }
}

impl Collector for ClusterVersion {
    fn encode(&self, mut to: DescriptorEncoder) -> fmt::Result {
        for (name, help, version) in [
            ("cluster_version", "The version that it writes and speaks", self.get()),
            ("newest_version", "The newest version that its build knows", Version::NEWEST),
        ] {
            let gauge = ConstGauge::new(i64::from(version.0));
            gauge.encode(to.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        let info = Info::new([("release", RELEASE)]);
        info.encode(to.encode_descriptor("build", "What it runs", None, info.metric_type())?)
    }
}

impl fmt::Debug for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}
