//! The size that a guest knows, noted in each of its rings while that is stopped.
//!
//! QEMU tells a guest of a growth only while its rings run, and only if the size differs from the one that this
//! very QEMU has had. So a guest that is paused through a growth, and then migrates, would never be told. The note
//! moves with its memory, and shows the destination that it is behind.
//!
//! It has the spare bits of the used ring's flags, and the index of the next kick. A ring's start resets both.

use std::sync::atomic::Ordering::SeqCst;

use vm_memory::{Bytes, GuestAddress};

use super::memory::Access;
use super::ring::Place;

/// The note's 30 bits then cover the largest volume.
const UNIT_BYTES: u64 = 16 << 10;
/// All but "no kicks" and the [flag of a migration](Place::is_flagged).
pub const SPARE_FLAGS: u16 = 0x7ffe;
const UNITS_MAX: u64 = (1 << 30) - 1;

pub fn write(place: Place, known_bytes: u64, memory: Access) -> Option<()> {
    let (units, [flags_at, index_at]) = (units(known_bytes), addresses(place));
    let flags = u16::from_le(memory.guest.load(flags_at, SeqCst).ok()?) & !SPARE_FLAGS;
    for (value, at) in [(flags | ((units >> 16) as u16) << 1, flags_at), (units as u16, index_at)] {
        memory.guest.store(value.to_le(), at, SeqCst).ok()?;
        memory.mark(at, size_of_val(&value) as u64);
    }
    Some(())
}

/// Removes the ring's note, if it has one. Says whether that was of a smaller size than this.
pub fn take(place: Place, size_bytes: u64, memory: Access) -> bool {
    let load = |at| memory.guest.load(at, SeqCst).map_or(0, u16::from_le);
    let (flags_at, [flags, index]) = (addresses(place)[0], addresses(place).map(load));
    let high = u64::from((flags & SPARE_FLAGS) >> 1);
    if high == 0 {
        return false;
    }
    if memory.guest.store((flags & !SPARE_FLAGS).to_le(), flags_at, SeqCst).is_ok() {
        memory.mark(flags_at, size_of_val(&flags) as u64);
    }
    (high << 16 | u64::from(index)) < units(size_bytes)
}

/// The upper part is never 0, which stands for no note.
fn units(bytes: u64) -> u64 {
    (bytes / UNIT_BYTES + (1 << 16)).min(UNITS_MAX)
}

fn addresses(place: Place) -> [GuestAddress; 2] {
    [place.used, place.used + 4 + 8 * u64::from(place.size)].map(GuestAddress)
}
