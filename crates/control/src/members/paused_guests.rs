//! The guests that an I/O error has paused, by their hosts' reports.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use baton_proto::admin::{ARRIVED_PAUSED, SUPERSEDED};
use baton_proto::limits::PAUSED_GUESTS_MAX;
use baton_proto::{HostId, Party};
use parking_lot::Mutex;

use super::latency::FRESH_FOR;

/// A guest that is paused on its next host within this time has not run in between.
const MOVE_TIME_MAX: Duration = Duration::from_secs(30);

/// By their attachments' names.
type ByHost = Vec<(HostId, Vec<String>)>;

#[derive(Default)]
pub struct PausedGuests {
    /// From the hosts whose gateway this is, and from each peer for all of its own.
    latest: Mutex<HashMap<Party, (Instant, ByHost)>>,
    /// When each was last named, by any host.
    named_at: Mutex<HashMap<String, Instant>>,
}

impl PausedGuests {
    pub fn note(&self, from: Party, mut guests: ByHost) {
        let mut named_at = self.named_at.lock();
        named_at.retain(|_, at| at.elapsed() < MOVE_TIME_MAX);
        for (_, names) in &mut guests {
            let follow = |name: String| match name.strip_prefix(ARRIVED_PAUSED) {
                Some(name) => named_at.contains_key(name).then(|| name.to_owned()),
                None => Some(name),
            };
            *names = names.drain(..).filter_map(follow).collect();
            named_at.extend(names.iter().map(|it| (it.clone(), Instant::now())));
        }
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
        let paused =
            |names: Vec<String>| names.into_iter().filter(|it| !it.starts_with(SUPERSEDED));
        let all = self
            .from(|_| true)
            .into_iter()
            .map(|(host, names)| (host, BTreeSet::from_iter(paused(names))));
        all.filter(|it| !it.1.is_empty()).collect()
    }

    /// The attachments that another machine has served under their hosts' names.
    pub fn superseded(&self) -> BTreeSet<String> {
        let names = self.from(|_| true).into_iter().flat_map(|it| it.1);
        names.filter_map(|it| it.strip_prefix(SUPERSEDED).map(Into::into)).collect()
    }

    fn from(&self, is_wanted: impl Fn(&Party) -> bool) -> ByHost {
        let mut latest = self.latest.lock();
        latest.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        latest.iter().filter(|(from, _)| is_wanted(from)).flat_map(|(_, it)| it.1.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(guests: &PausedGuests, host: HostId, names: &[&str]) {
        let names = names.iter().map(|it| it.replace('>', ARRIVED_PAUSED)).collect();
        guests.note(Party::Host(host), vec![(host, names)]);
    }

    /// W945.
    #[test]
    fn a_guest_that_arrives_paused_is_named_only_if_its_last_host_has_named_it() {
        let guests = PausedGuests::default();
        report(&guests, HostId(1), &["failed"]);
        report(&guests, HostId(1), &[]);
        report(&guests, HostId(2), &[">failed", ">suspended"]);
        assert_eq!(guests.all(), [(HostId(2), ["failed".to_owned()].into())].into());
    }

    #[test]
    fn a_guest_that_has_arrived_paused_is_still_named_once_all_controllers_have_restarted() {
        baton_known_bug::known_bug!("W945" fails with "it is not named");
        let guests = PausedGuests::default();
        report(&guests, HostId(2), &[">failed"]);
        assert!(!guests.all().is_empty(), "it is not named");
    }
}
