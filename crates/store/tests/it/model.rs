//! What a store should hold, kept in the plainest way.

use std::collections::{BTreeMap, BTreeSet};

use baton_core::store::{Store, Vote};
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Patch, Want};
use baton_proto::{Blocks, Entry, Extent, Index, Outcome, Payload, Record, ReplicaId};
use baton_proto::{State, VolumeId};

use crate::rig::{Rig, block};

pub const VOLUMES: u64 = 3;
pub const EXTENTS: Extent = 3;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub notes: Vec<u8>,
    pub tombstones: BTreeMap<VolumeId, ReplicaId>,
    pub volumes: BTreeMap<VolumeId, Volume>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Volume {
    pub vote: Vote,
    pub state: State,
    pub unapplied: Vec<Entry>,
    /// Those with a version.
    pub blocks: BTreeMap<u32, Version>,
    /// Each index that an extent may lack.
    pub missing: BTreeSet<(Extent, Index)>,
}

/// A block's version, and what it is filled with unless it is damaged.
pub type Version = (Index, Option<u64>);

/// A change that a crash keeps whole or not at all.
#[derive(Clone, Debug)]
pub enum Step {
    Notes(Vec<u8>),
    Vote(VolumeId, Vote),
    Install(VolumeId, Vote, Box<State>, Vec<Extent>),
    Remove(VolumeId, ReplicaId),
    Append(VolumeId, Entry),
    Apply(VolumeId),
    MergeBlock(VolumeId, u32, Version),
    CloseGaps(VolumeId, Extent, Vec<Index>),
}

pub fn fill_of(data: &[u8]) -> u64 {
    let fill = u64::from_le_bytes(*data.first_chunk().unwrap());
    assert!(data == block(fill), "a block is a mixture");
    fill
}

pub fn fills(payload: &Payload) -> Vec<u64> {
    assert!(payload.is_intact());
    payload.data.chunks(4096).map(fill_of).collect()
}

pub fn versions(patch: &Patch) -> impl Iterator<Item = (u32, Version)> {
    patch.blocks.iter().map(|block| {
        let fill = match &block.content {
            Content::Data(payload) => Some(fills(payload)[0]),
            Content::Zeros => Some(0),
            Content::Damaged => None,
        };
        (patch.want.extent * EXTENT_BLOCKS as u32 + u32::from(block.block), (block.version, fill))
    })
}

impl Model {
    pub fn take(&mut self, step: &Step) {
        match step.clone() {
            Step::Notes(notes) => self.notes = notes,
            Step::Vote(volume, vote) => self.volume(volume).vote = vote,
            Step::Install(id, vote, state, changed) => {
                let old = self.volumes.remove(&id);
                let applied = old.as_ref().map_or(0, |old| old.state.applied.index);
                let (blocks, mut missing) = old.map(|v| (v.blocks, v.missing)).unwrap_or_default();
                for extent in changed {
                    missing.extend((applied + 1..=state.applied.index).map(|i| (extent, i)));
                }
                let volume = Volume { vote, state: *state, unapplied: Vec::new(), blocks, missing };
                self.volumes.insert(id, volume);
            }
            Step::Remove(volume, up_to) => {
                self.volumes.remove(&volume);
                let tombstone = self.tombstones.entry(volume).or_default();
                *tombstone = up_to.max(*tombstone);
            }
            Step::Append(volume, entry) => {
                let unapplied = &mut self.volume(volume).unapplied;
                unapplied.retain(|earlier| earlier.stamp.index < entry.stamp.index);
                unapplied.push(entry);
            }
            Step::Apply(volume) => self.volume(volume).apply(),
            Step::MergeBlock(volume, block, (version, fill)) => {
                let volume = self.volume(volume);
                let (own, own_fill) = volume.version(block);
                if version > own || (version == own && own_fill.is_none()) {
                    volume.blocks.insert(block, (version, fill));
                }
            }
            Step::CloseGaps(volume, extent, indexes) => {
                let volume = self.volume(volume);
                volume.missing.retain(|(e, i)| *e != extent || !indexes.contains(i));
                // A gap goes as a whole, once it ends before the extent's oldest block.
                let blocks = extent * EXTENT_BLOCKS as u32..(extent + 1) * EXTENT_BLOCKS as u32;
                let oldest = blocks.map(|block| volume.version(block).0).min().unwrap();
                let outside = (0..=oldest).rfind(|i| !volume.missing.contains(&(extent, *i)));
                volume.missing.retain(|(e, i)| *e != extent || Some(*i) > outside);
            }
        }
    }

    /// All that the store will tell, apart from its blocks.
    pub fn outline(store: &impl Store) -> Self {
        let ids = (0..VOLUMES).map(VolumeId);
        let tombstones = ids.map(|id| (id, store.tombstone(id))).filter(|(_, up_to)| up_to.0 > 0);
        let volumes = store.volumes().into_iter().map(|id| {
            let wants = (0..EXTENTS).filter_map(|from| store.next_missing_block(id, from));
            let missing = wants.flat_map(|Want { extent, gaps, .. }| {
                gaps.into_iter().flatten().map(move |index| (extent, index))
            });
            let volume = Volume {
                vote: store.vote(id),
                state: store.state(id).unwrap().clone(),
                unapplied: store.unapplied(id),
                blocks: BTreeMap::new(),
                missing: missing.collect(),
            };
            (id, volume)
        });
        let notes = store.notes().to_vec();
        Self { notes, tombstones: tombstones.collect(), volumes: volumes.collect() }
    }

    pub fn observe(rig: &mut Rig) -> Self {
        let mut model = Self::outline(&rig.store);
        for (id, volume) in &mut model.volumes {
            for extent in 0..EXTENTS {
                let all =
                    Want { extent, gaps: Vec::new(), damaged: (0..=u8::MAX).collect(), from: 0 };
                let patch = rig.gather(*id, all);
                volume.blocks.extend(versions(&patch).filter(|(_, (version, _))| *version > 0));
            }
        }
        model
    }

    fn volume(&mut self, volume: VolumeId) -> &mut Volume {
        self.volumes.get_mut(&volume).unwrap()
    }
}

impl Volume {
    pub fn version(&self, block: u32) -> Version {
        self.blocks.get(&block).copied().unwrap_or((0, Some(0)))
    }

    /// `None` if the read must be refused.
    pub fn read(&self, blocks: Blocks) -> Option<Vec<u64>> {
        let sound = |block| {
            let (version, fill) = self.version(block as u32);
            let later = (blocks.extent(), version)..=(blocks.extent(), Index::MAX);
            fill.filter(|_| self.missing.range(later).next().is_none())
        };
        blocks.range().map(sound).collect()
    }

    pub fn is_known(&self, extent: Extent) -> bool {
        let first = extent * EXTENT_BLOCKS as u32;
        self.blocks.range(first..first + EXTENT_BLOCKS as u32).next().is_some()
            || self.missing.iter().any(|(gapped, _)| *gapped == extent)
    }

    fn apply(&mut self) {
        let entry = self.unapplied.remove(0);
        if self.state.apply(&entry) != Outcome::Applied {
            return;
        }
        let new: Vec<_> = match &entry.record {
            Record::Write { blocks, payload, .. } => blocks.range().zip(fills(payload)).collect(),
            Record::Zero { blocks, .. } => {
                // A block that is zeros keeps its version, unless its extent has a gap or goes whole.
                let changes_all = |extent: Extent| {
                    let mut all = extent * 256..(extent + 1) * 256;
                    let is_replaced = |block: u32| {
                        blocks.range().contains(&block.into())
                            && self.version(block).0 <= entry.stamp.index
                    };
                    self.missing.iter().any(|(gapped, _)| *gapped == extent)
                        || (self.is_known(extent) && all.all(is_replaced))
                };
                let changes_all: Vec<_> = (0..EXTENTS).map(changes_all).collect();
                let changes = |block: &u64| {
                    changes_all[(block / EXTENT_BLOCKS) as usize]
                        || self.version(*block as u32).1 != Some(0)
                };
                blocks.range().filter(changes).map(|block| (block, 0)).collect()
            }
            _ => Vec::new(),
        };
        for (block, fill) in new {
            if self.version(block as u32).0 <= entry.stamp.index {
                self.blocks.insert(block as u32, (entry.stamp.index, Some(fill)));
            }
        }
    }
}
