//! Which slot, and so which PCI address, a disk gets.
//!
//! A migration matches disks by address alone. If a guest has not let go of a disk that was removed, and
//! another volume has that address, the guest overwrites that volume. So a slot is used again as late as possible.

use baton_proto::VolumeId;

use crate::catalog::rows::Attachment;

/// How many slots have an address on QEMU's first PCI bus.
const SLOTS_ON_BUS: u8 = 23;

impl Attachment {
    pub(super) fn slot_for(&self, volume: VolumeId) -> u8 {
        choose(&self.used_slots.0, volume, |slot| self.disks.iter().all(|disk| disk.slot != slot))
    }

    /// Call it once disks have joined, and before any leaves.
    pub(super) fn remember_slots(&mut self) {
        let used = &mut self.used_slots.0;
        used.retain(|(slot, _)| self.disks.iter().all(|disk| disk.slot != *slot));
        used.extend(self.disks.iter().map(|disk| (disk.slot, disk.id)));
    }
}

fn choose(used: &[(u8, VolumeId)], volume: VolumeId, is_free: impl Fn(u8) -> bool) -> u8 {
    let own = used.iter().filter(|it| it.1 == volume).map(|it| it.0);
    let unused = (0..SLOTS_ON_BUS).filter(|slot| used.iter().all(|it| it.0 != *slot));
    let oldest = used.iter().map(|it| it.0).filter(|slot| *slot < SLOTS_ON_BUS);
    let mut all = own.chain(unused).chain(oldest).chain(SLOTS_ON_BUS..=u8::MAX);
    all.find(|slot| is_free(*slot)).expect("there are more slots than disks")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_gets_its_own_slot_or_an_unused_one_or_the_one_that_has_been_free_for_longest() {
        let used = Vec::from_iter((0..SLOTS_ON_BUS).rev().map(|it| (it, VolumeId(it.into()))));
        let new = VolumeId(100);
        assert_eq!(choose(&used[20..], VolumeId(1), |it| it > 0), 1);
        assert_eq!(choose(&used[20..], new, |it| it > 0), 3);
        assert_eq!(choose(&used, new, |it| it == 3 || it == 7 || it > 22), 7);
        assert_eq!(choose(&used, new, |it| it > 22), 23);
    }

    #[test]
    fn a_new_volume_never_gets_the_address_of_one_that_its_guest_may_have_kept() {
        baton_known_bug::known_bug!("L923" fails with "another volume's address");
        let used = Vec::from_iter((0..SLOTS_ON_BUS).map(|it| (it, VolumeId(it.into()))));
        let slot = choose(&used, VolumeId(100), |it| it > 0);
        assert!(used.iter().all(|it| it.0 != slot), "it has another volume's address");
    }
}
