//! Rot in the pages of a store's map.

use super::World;
use crate::network::Pid;

/// Each of a page's slots begins with a version, and those of a simulation are small. So does a guest's
/// data, but that repeats itself.
fn is_map_page(page: &[u8]) -> bool {
    let is_version = |slot: &[u8]| slot[3..8] == [0; 5];
    let is_own = page.chunks_exact(16).all(is_version);
    let is_shared = page.chunks_exact(18).all(|entry| is_version(&entry[2..]));
    let is_data = page[..16] == page[16..32] && page[..16] != [0; 16];
    (is_own || is_shared) && !is_data && page.iter().any(|it| *it > 0)
}

impl World {
    /// Spoils every page on each of the shards' nodes. On more than one, that is outside the envelope.
    pub fn spoil_maps(&mut self, shards: &[Pid]) {
        for &shard in shards {
            for bay in self.bays(shard) {
                self.node_mut(shard).0.damage(bay).spoil(is_map_page);
            }
        }
    }
}
