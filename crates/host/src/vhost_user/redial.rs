//! Whether the guest may be paused, although its rings are started.
//!
//! QEMU starts a disk's rings when its guest runs. But after a *redial*, a new connection in place of a lost
//! one, it starts them even if the guest is paused, and then sends nothing when the guest goes on.
//! Only a guest that runs adds to a ring. So each ring's position at such a start is noted, in the inflight
//! region, where the next agent finds it too.

use std::io;
use std::os::unix::fs::FileExt;

use super::memory::Access;
use super::protocol::{Role, Settings};
use super::ring::Place;

/// A ring's note: a byte that is 1 if a redial has started it, and then its position.
const NOTE_BYTES: usize = 3;

/// The rings that a redial has started, each with its position at the time.
#[derive(Default)]
pub struct Redial(Vec<(Place, u16)>);

impl Redial {
    /// Call it for each start of a ring.
    pub fn note_start(settings: &Settings, index: usize, memory: Access) -> io::Result<()> {
        let Some(file) = settings.file(Role::Inflight) else { return Ok(()) };
        let place = settings.place(index).filter(|_| !settings.has_told_size());
        let position = place.and_then(|it| it.position(memory));
        let [low, high] = position.unwrap_or(0).to_le_bytes();
        file.write_all_at(&[position.is_some().into(), low, high], note_at(index))
    }

    pub fn load(settings: &Settings) -> Self {
        let read = |index| {
            let (place, mut note) = (settings.place(index)?, [0; NOTE_BYTES]);
            settings.file(Role::Inflight)?.read_exact_at(&mut note, note_at(index)).ok()?;
            let [is_set, position @ ..] = note;
            (is_set == 1).then_some((place, u16::from_le_bytes(position)))
        };
        Self((0..settings.rings()).filter_map(read).collect())
    }

    pub fn may_be_paused(&self, memory: Access) -> bool {
        !self.0.is_empty() && self.0.iter().all(|(place, at)| place.position(memory) == Some(*at))
    }
}

/// The region's first byte is [`Settings::has_run_here`].
fn note_at(index: usize) -> u64 {
    (1 + index * NOTE_BYTES) as u64
}
