//! The bytes that a ring's unreported writes change.
//!
//! Whoever starts a ring repeats all that is unreported, so a write may land twice. It never lands on another's
//! data, since no write is taken while it overlaps an unreported one of any ring.
//!
//! After a start, those that had been taken before must go first. So each write is [noted](note_taken) as it is taken,
//! in the entry of the used ring that its report will overwrite. No driver reads that yet, and it moves with the guest.
//!
//! No two rings wait for each other. A write that is taken waits for nothing, and a repeat waits only for those.
//! Any other waits for both kinds, and for the writes that began to wait before it did.

use std::collections::VecDeque;
use std::ops::Range;

use vm_memory::{Bytes, GuestAddress};

use super::memory::Access;
use super::ring::Place;

/// With a position in its lower half, it is a length that no request has.
const TAKEN: u32 = 0xba70 << 16;

/// It is empty for a request that changes nothing.
pub type Span = Range<u64>;

pub struct Claims {
    taken: VecDeque<Span>,
    /// The ring's next requests, up to the last write that had been taken before its start.
    repeats: VecDeque<Span>,
    /// The ring's next request, if it waits, with its turn among those of all rings.
    waiting: Option<(u64, Span)>,
}

impl Claims {
    /// `requests` are those that are in the ring at its start, from the position `first` on.
    pub fn new(
        place: Place,
        first: u16,
        requests: impl Iterator<Item = Span>,
        memory: Access,
    ) -> Self {
        let if_taken = |(index, span): (usize, Span)| {
            let (at, note) = note_of(place, first.wrapping_add(index as u16));
            if memory.guest.read_obj(at).ok() == Some(note) { span } else { 0..0 }
        };
        let mut repeats = VecDeque::from_iter(requests.enumerate().map(if_taken));
        repeats.truncate(repeats.iter().rposition(|it| !it.is_empty()).map_or(0, |it| it + 1));
        Self { taken: VecDeque::new(), repeats, waiting: None }
    }

    /// For the ring's next request. Says whether it may be taken. `others` are those of the disk's other rings.
    pub fn claim<'a>(
        &mut self,
        span: Span,
        others: impl Iterator<Item = &'a Self> + Clone,
    ) -> bool {
        let turn = self.waiting.take().map(|it| it.0);
        let overlaps = |it: &Span| overlap(it, &span);
        let goes_first =
            |(its, it): &(u64, Span)| turn.is_none_or(|own| *its < own) && overlaps(it);
        let is_in_the_way = |it: &Self| {
            it.has_taken(&span)
                || self.repeats.is_empty()
                    && (it.repeats.iter().any(overlaps) || it.waiting.iter().any(goes_first))
        };
        if !span.is_empty() && (self.has_taken(&span) || others.clone().any(is_in_the_way)) {
            let last = others.filter_map(|it| Some(it.waiting.as_ref()?.0)).max();
            self.waiting = Some((turn.unwrap_or(last.map_or(0, |it| it + 1)), span));
            return false;
        }
        self.repeats.pop_front();
        self.taken.push_back(span);
        true
    }

    /// Whether one of this ring's unreported writes changes any of those bytes.
    pub fn has_taken(&self, span: &Span) -> bool {
        self.taken.iter().any(|it| overlap(it, span))
    }

    /// The earliest of those that are taken has been reported.
    pub fn release_first(&mut self) {
        self.taken.pop_front();
    }
}

fn overlap(one: &Span, other: &Span) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

/// A note that a reset has left behind only gives a write precedence.
pub fn note_taken(place: Place, position: u16, memory: Access) {
    let (at, note) = note_of(place, position);
    _ = memory.write(&note, at);
}

/// It takes the place of the entry's length.
fn note_of(place: Place, position: u16) -> (GuestAddress, [u8; 4]) {
    (GuestAddress(place.used_entry(position).0 + 4), (TAKEN | u32::from(position)).to_le_bytes())
}
