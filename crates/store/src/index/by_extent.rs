//! An ordered map that may have entries for each of a volume's extents.
//!
//! Copies share each *group* of neighbouring extents until one of them changes it. So a checkpoint's frozen copy
//! costs a pointer for each group, as that of the [rows](super::chunks) does.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_proto::Extent;
use baton_proto::planted::Work;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::layout::Layer;

const GROUP_EXTENTS: Extent = 256;

/// Keys must sort by their extents first.
pub trait Key: Copy + Ord {
    fn extent(self) -> Extent;
}

impl Key for Extent {
    fn extent(self) -> Extent {
        self
    }
}

impl Key for (Extent, Layer) {
    fn extent(self) -> Extent {
        self.0
    }
}

#[derive(Clone, Debug)]
pub struct ByExtent<K, V> {
    /// None is empty.
    groups: BTreeMap<Extent, Arc<BTreeMap<K, V>>>,
}

impl<K: Key, V: Clone> ByExtent<K, V> {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.groups.get(&group_of(key))?.get(&key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.groups.values().flat_map(|group| group.iter())
    }

    /// The entry with this key, and all later ones.
    pub fn iter_from(&self, first: K) -> impl Iterator<Item = (&K, &V)> {
        self.groups.range(group_of(first)..).flat_map(move |(_, group)| group.range(first..))
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        unshare(self.groups.entry(group_of(key)).or_default()).insert(key, value)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let group = self.groups.get_mut(&group_of(key)).filter(|it| it.contains_key(&key))?;
        let removed = unshare(group).remove(&key);
        if group.is_empty() {
            self.groups.remove(&group_of(key));
        }
        removed
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        self.groups.retain(|_, group| {
            unshare(group).retain(&mut keep);
            !group.is_empty()
        });
    }

    /// It lets go of each group once it has been through it.
    pub fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.groups.into_values().flat_map(Arc::unwrap_or_clone).inspect(|_| Work::add(1))
    }
}

impl<K, V> Default for ByExtent<K, V> {
    fn default() -> Self {
        Self { groups: BTreeMap::new() }
    }
}

/// It is stored as any other map.
impl<K: Key + Serialize, V: Clone + Serialize> Serialize for ByExtent<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(Vec::from_iter(self.iter().inspect(|_| Work::add(1))))
    }
}

impl<'de, K: Key + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for ByExtent<K, V>
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        BTreeMap::deserialize(from)?.into_iter().for_each(|(key, it)| _ = all.insert(key, it));
        Ok(all)
    }
}

fn group_of(key: impl Key) -> Extent {
    key.extent() / GROUP_EXTENTS
}

fn unshare<K: Clone, V: Clone>(group: &mut Arc<BTreeMap<K, V>>) -> &mut BTreeMap<K, V> {
    if Arc::strong_count(group) > 1 {
        Work::add(group.len() as u64 / 8);
    }
    Arc::make_mut(group)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_acts_as_a_map_and_a_frozen_copy_stays_as_it_was(
            steps in prop::collection::vec((prop::sample::select(vec![0, 1, 255, 256, 9000]), 0..3u32, 0..8u8), 0..60),
        ) {
            let (mut map, mut model) = (ByExtent::<(Extent, Layer), u8>::default(), BTreeMap::<(Extent, Layer), u8>::new());
            let mut frozen = Vec::new();
            for (extent, layer, kind) in steps {
                let key = (extent, layer);
                match kind {
                    0 => frozen.push((map.clone(), model.clone())),
                    1 => _ = (map.retain(|it, _| it.1 < layer), model.retain(|it, _| it.1 < layer)),
                    2 | 3 => prop_assert_eq!(map.remove(key), model.remove(&key)),
                    _ => prop_assert_eq!(map.insert(key, kind), model.insert(key, kind)),
                }
                prop_assert!(map.iter_from(key).eq(model.range(key..)));
                prop_assert_eq!((map.get(key), map.is_empty()), (model.get(&key), model.is_empty()));
            }
            for (map, model) in frozen {
                let bytes = postcard::to_stdvec(&map).unwrap();
                prop_assert_eq!(&bytes, &postcard::to_stdvec(&model).unwrap());
                let loaded: ByExtent<(Extent, Layer), u8> = postcard::from_bytes(&bytes).unwrap();
                prop_assert!(loaded.into_entries().eq(model));
            }
        }
    }
}
