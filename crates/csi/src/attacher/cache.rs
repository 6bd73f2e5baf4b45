//! What the watches have said of Kubernetes. It may lag by any time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use super::facts::{Attachment, Disk, Facts, Pod, Request, Vm};
use crate::kubernetes::Change;

#[derive(Default)]
pub struct Cache {
    /// By node.
    pods: Table<Pod>,
    requests: Table<Request>,
    /// By name, and by volume.
    disks: Table<Disk>,
    volumes: Table<Disk>,
    vms: Table<Vm>,
    /// Those of which some fact has changed.
    changed_nodes: BTreeSet<String>,
}

/// Facts by their objects' UIDs, and by one more key.
struct Table<T> {
    keys: HashMap<String, String>,
    by_key: HashMap<String, BTreeMap<String, Arc<T>>>,
    is_listed: bool,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { keys: HashMap::new(), by_key: HashMap::new(), is_listed: false }
    }
}

impl<T: PartialEq> Table<T> {
    /// `keys` gives a fact's UID and its other key. Returns the other keys whose facts have changed.
    fn apply(&mut self, change: Change<T>, keys: fn(&T) -> (&String, &String)) -> BTreeSet<String> {
        let changes = match change {
            Change::One(uid, fact) => BTreeMap::from([(uid, fact)]),
            Change::All(facts) => {
                self.is_listed = true;
                let gone = self.keys.keys().map(|uid| (uid.clone(), None));
                gone.chain(facts.into_iter().map(|it| (keys(&it).0.clone(), Some(it)))).collect()
            }
        };
        let mut changed = BTreeSet::new();
        for (uid, new) in changes {
            let old = self.remove(&uid);
            if old.as_deref() != new.as_ref() {
                changed.extend(old.as_deref().into_iter().chain(&new).map(|it| keys(it).1.clone()));
            }
            if let Some(new) = new {
                let key = keys(&new).1.clone();
                self.keys.insert(uid.clone(), key.clone());
                self.by_key.entry(key).or_default().insert(uid, Arc::new(new));
            }
        }
        changed
    }

    fn remove(&mut self, uid: &str) -> Option<Arc<T>> {
        let key = self.keys.remove(uid)?;
        let mut group = self.by_key.remove(&key)?;
        let fact = group.remove(uid);
        self.by_key.extend((!group.is_empty()).then_some((key, group)));
        fact
    }

    fn get(&self, key: &str) -> impl Iterator<Item = Arc<T>> + use<'_, T> {
        self.by_key.get(key).into_iter().flat_map(|it| it.values().cloned())
    }

    fn keys_where(&self, test: impl Fn(&T) -> bool) -> impl Iterator<Item = String> {
        let found = self.by_key.iter().filter(move |(_, group)| group.values().any(|it| test(it)));
        found.map(|(key, _)| key.clone())
    }
}

impl Cache {
    pub fn change_pods(&mut self, change: Change<Pod>) {
        self.changed_nodes.extend(self.pods.apply(change, |it| (&it.uid, &it.node)));
    }

    pub fn change_requests(&mut self, change: Change<Request>) {
        self.changed_nodes.extend(self.requests.apply(change, |it| (&it.uid, &it.node)));
    }

    pub fn change_disks(&mut self, change: Change<Disk>) {
        self.volumes.apply(change.clone(), |it| (&it.uid, &it.volume));
        let names = self.disks.apply(change, |it| (&it.uid, &it.name));
        if !names.is_empty() {
            self.changed_nodes.extend(self.requests.keys_where(|it| names.contains(&it.disk)));
        }
    }

    pub fn change_vms(&mut self, change: Change<Vm>) {
        let uids = self.vms.apply(change, |it| (&it.uid, &it.uid));
        if !uids.is_empty() {
            self.changed_nodes
                .extend(self.pods.keys_where(|it| it.vm().is_some_and(|vm| uids.contains(vm))));
        }
    }

    pub fn is_filled(&self) -> bool {
        self.pods.is_listed && self.requests.is_listed && self.disks.is_listed && self.vms.is_listed
    }

    pub fn take_changed_nodes(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.changed_nodes)
    }

    /// Of these nodes, and of the attachment's volumes.
    pub fn facts<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a String>,
        attachment: &Attachment,
    ) -> Facts {
        let mut facts = Facts { now: jiff::Timestamp::now().as_second(), ..Facts::default() };
        for node in nodes {
            facts.pods.extend(self.pods.get(node));
            facts.requests.extend(self.requests.get(node));
        }
        let requested = facts.requests.iter().flat_map(|it| self.disks.get(&it.disk));
        let connected = attachment.connections.iter().flat_map(|it| self.volumes.get(&it.volume));
        facts.disks = requested.chain(connected).map(|it| (it.name.clone(), it)).collect();
        let vms = facts.pods.iter().filter_map(|it| it.vm()).flat_map(|uid| self.vms.get(uid));
        facts.vms = vms.map(|it| (it.uid.clone(), it)).collect();
        facts
    }
}
