//! The cluster's version, as this process knows it.

use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;
use std::{fmt, io, thread};

use baton_proto::{RELEASE, UnknownVersion, Version};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;

/// How long a rise waits for its first label.
const LABEL_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Writes one label, for as long as that takes. It is called until it succeeds.
pub type Labelling = Box<dyn FnMut() -> io::Result<()> + Send>;

/// A place where a process has data.
pub trait Labelled: Send {
    /// It must not wait for a disk.
    fn labellings(&self, version: Version) -> Vec<Labelling>;

    /// From now on its data is written in this version.
    fn adopt(&self, _: Version) {}
}

/// A handle that a process's threads share. The version only rises, and only to one that is served.
///
/// A full or hung disk must not cut the process off, so it rises even if no label can be written.
/// That is safe because a store's records and the catalog state their own version.
#[derive(Clone)]
pub struct ClusterVersion {
    spoken: Arc<AtomicU8>,
    in_force: Arc<AtomicU8>,
    recorded: Arc<AtomicU8>,
    places: Arc<Mutex<Vec<Box<dyn Labelled>>>>,
}

impl ClusterVersion {
    pub fn new(in_force: Version, places: Vec<Box<dyn Labelled>>) -> Self {
        let [spoken, in_force, recorded] = [(); 3].map(|()| Arc::new(in_force.0.into()));
        Self { spoken, in_force, recorded, places: Arc::new(Mutex::new(places)) }
    }

    pub fn get(&self) -> Version {
        Version(self.in_force.load(Ordering::Acquire))
    }

    /// The version to send messages in. It rises first, since a store may begin what is new before
    /// [`get`](Self::get) shows it. A process with none speaks the oldest, which is news to nobody.
    pub fn spoken(&self) -> Version {
        Version(self.spoken.load(Ordering::Acquire)).max(Version::OLDEST)
    }

    /// The latest that some label has.
    pub fn recorded(&self) -> Version {
        Version(self.recorded.load(Ordering::Acquire))
    }

    /// If the version is a later one, this waits a moment for a label to have it.
    pub fn raise(&self, to: Version) -> Result<(), UnknownVersion> {
        self.rise(to.check()?, LABEL_PATIENCE);
        Ok(())
    }

    /// Likewise, but it waits for no disk.
    pub fn raise_at_once(&self, to: Version) -> Result<(), UnknownVersion> {
        self.rise(to.check()?, Duration::ZERO);
        Ok(())
    }

    fn rise(&self, to: Version, patience: Duration) {
        let places = self.places.lock().expect("no thread panics while it raises the version");
        if to <= self.get() || !to.is_served() {
            return;
        }
        self.spoken.store(to.0, Ordering::Release);
        let (written, first) = mpsc::channel();
        for mut labelling in places.iter().flat_map(|place| place.labellings(to)) {
            let (written, recorded) = (written.clone(), self.recorded.clone());
            let write = move || {
                if let Err(error) = labelling() {
                    tracing::warn!(%error, "can't yet record the cluster's new version");
                    while labelling().is_err() {
                        thread::sleep(RETRY_PAUSE);
                    }
                }
                recorded.fetch_max(to.0, Ordering::AcqRel);
                let _ = written.send(());
            };
            if let Err(error) = thread::Builder::new().name("label".into()).spawn(write) {
                tracing::warn!(%error, "can't record the cluster's new version");
            }
        }
        drop(written);
        let _ = first.recv_timeout(patience);
        places.iter().for_each(|place| place.adopt(to));
        self.in_force.store(to.0, Ordering::Release);
        tracing::info!(version = %to, "the cluster is at a new version");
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Its label is written once the gate lets it.
    struct Hung(Arc<Mutex<()>>);

    impl Labelled for Hung {
        fn labellings(&self, _: Version) -> Vec<Labelling> {
            let gate = self.0.clone();
            vec![Box::new(move || gate.lock().map(drop).map_err(|_| io::Error::other("poisoned")))]
        }
    }

    #[test]
    fn the_version_rises_while_a_label_hangs_and_is_recorded_later() {
        let (gate, old) = (Arc::new(Mutex::new(())), Version(Version::NEWEST.0 - 1));
        let version = ClusterVersion::new(old, vec![Box::new(Hung(gate.clone()))]);
        let closed = gate.lock().unwrap();
        version.raise(Version::NEWEST).unwrap();
        assert_eq!((version.get(), version.recorded()), (Version::NEWEST, old));
        drop(closed);
        while version.recorded() == old {
            thread::yield_now();
        }
    }
}
