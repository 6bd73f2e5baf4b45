//! How many rings the guest uses. No write is taken while fewer run, since the others' [claims](super::claims) are unknown.
//!
//! QEMU starts and stops rings one by one, passes over those that the guest has not set up, and never says that it is
//! done. So the count is kept in the inflight region, which lasts until the guest resets its disk. For another QEMU, it
//! is also noted in each ring that stops with a request in it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use vm_memory::{Bytes, GuestAddress};

use super::block::QUEUES_MAX;
use super::memory::Access;
use super::ring::Place;

/// Its place in the inflight region, behind the [redial's](super::redial) notes.
const COUNT_AT: u64 = 1024;
/// With the count as its first byte, it is the index of no descriptor.
const NOTE: [u8; 3] = [0x5e, 0x70, 0xba];

/// Raises the count to `at_least`, and returns it.
pub fn raise(inflight: Option<&File>, at_least: usize) -> io::Result<usize> {
    let Some(file) = inflight else { return Ok(0) };
    let mut kept = [0];
    file.read_at(&mut kept, COUNT_AT)?;
    if usize::from(kept[0]) < at_least {
        file.write_all_at(&[at_least as u8], COUNT_AT)?;
    }
    Ok(at_least.max(kept[0].into()).min(QUEUES_MAX))
}

pub fn note(place: Place, count: usize, memory: Access) {
    if let Some(at) = address(place, memory) {
        _ = memory.write(&[&[count as u8][..], &NOTE].concat(), at);
    }
}

/// Removes the ring's note, if it has one, and returns that count.
pub fn take_note(place: Place, memory: Access) -> Option<usize> {
    let at = address(place, memory)?;
    let [count, rest @ ..]: [u8; 4] = memory.guest.read_obj(at).ok()?;
    (rest == NOTE && memory.write(&[0; 4], at)).then_some(count.into())
}

/// That of the used ring's next entry. It is free only if a request waits for it.
fn address(place: Place, memory: Access) -> Option<GuestAddress> {
    let base = place.base(memory)?;
    (place.position(memory)? != base).then(|| place.used_entry(base))
}
