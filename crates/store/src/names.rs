//! The ids by which a shard knows its volumes, here called names, and the keys that they have in
//! the store. Segments list their owners by key, so a volume keeps its key when it is renamed.

use std::collections::BTreeMap;

use baton_proto::VolumeId;

use crate::tables::Tables;

pub struct Names(BTreeMap<VolumeId, VolumeId>);

impl Names {
    pub fn of(tables: &Tables) -> Self {
        Self(tables.volumes.iter().map(|(key, volume)| (volume.replica.name, *key)).collect())
    }

    pub fn all(&self) -> Vec<VolumeId> {
        self.0.keys().copied().collect()
    }

    pub fn get(&self, name: VolumeId) -> Option<VolumeId> {
        self.0.get(&name).copied()
    }

    pub fn key(&self, name: VolumeId) -> VolumeId {
        self.get(name).unwrap_or_else(|| panic!("the store has no {name}"))
    }

    /// Gives a name that has no key one that is free: the name itself, if it can.
    pub fn add(&mut self, name: VolumeId, tables: &Tables) -> VolumeId {
        *self.0.entry(name).or_insert_with(|| {
            let mut keys = (0..).map(|n: u64| VolumeId(name.0 ^ n.reverse_bits()));
            keys.find(|key| !tables.volumes.contains_key(key)).expect("there are few volumes")
        })
    }

    pub fn remove(&mut self, name: VolumeId) {
        self.0.remove(&name);
    }

    /// Returns the volume's key.
    pub fn rename(&mut self, from: VolumeId, to: VolumeId) -> VolumeId {
        let key = self.key(from);
        self.remove(from);
        assert!(self.0.insert(to, key).is_none(), "the store has {to} already");
        key
    }
}
