//! The guests that an I/O error has paused, by their hosts' reports.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Instant;

use baton_proto::limits::PAUSED_GUESTS_MAX;
use baton_proto::{HostId, Party};
use parking_lot::Mutex;

use super::latency::FRESH_FOR;

/// By their attachments' names.
type ByHost = Vec<(HostId, Vec<String>)>;

#[derive(Default)]
pub struct PausedGuests {
    /// From the hosts whose gateway this is, and from each peer for all of its own.
    latest: Mutex<HashMap<Party, (Instant, ByHost)>>,
}

impl PausedGuests {
    pub fn note(&self, from: Party, guests: ByHost) {
        self.latest.lock().insert(from, (Instant::now(), guests));
    }

    /// Those of this controller's own hosts, for its peers.
    pub fn here(&self) -> ByHost {
        let mut hosts = self.from(|party| matches!(party, Party::Host(_)));
        let mut room = PAUSED_GUESTS_MAX;
        hosts.retain_mut(|(_, names)| {
            names.truncate(room);
            room -= names.len();
            !names.is_empty()
        });
        hosts
    }

    pub fn all(&self) -> BTreeMap<HostId, BTreeSet<String>> {
        let all = self.from(|_| true).into_iter();
        all.map(|(host, names)| (host, names.into_iter().collect())).collect()
    }

    fn from(&self, is_wanted: impl Fn(&Party) -> bool) -> ByHost {
        let mut latest = self.latest.lock();
        latest.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        latest.iter().filter(|(from, _)| is_wanted(from)).flat_map(|(_, it)| it.1.clone()).collect()
    }
}
