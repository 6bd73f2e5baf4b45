//! Writes zeros to the slabs of the log's first lap, ahead of need.
//!
//! A commit to space that a thin device has never written waits for the device to map it. Later laps
//! reuse the same slabs. Large writes pay for the zeros, since their writers wait longest anyway.

use std::sync::LazyLock;

use bytes::Bytes;

use crate::drive::{Aligned, Buffer, Queue};
use crate::engine::Engine;
use crate::io::{Finished, OPERATION_BLOCKS_MAX, Purpose};
use crate::layout::{Slab, bytes};
use crate::space::ADMISSION_SLABS;

/// One block of zeros is written for this many that go straight home on the same drive.
const DIRECT_PER_ZERO: u64 = 8;

static ZEROS: LazyLock<Bytes> =
    LazyLock::new(|| Buffer::zeroed(bytes(OPERATION_BLOCKS_MAX) as usize).into());

#[derive(Default)]
pub struct Prezero {
    /// The store's count of direct blocks, as far as it has been spent.
    spent: u64,
    /// The most slabs that the log has had, spares included, since it last held no data.
    written_slabs: u64,
    slab: Option<Slab>,
    /// How many of its blocks have been started on.
    started: u64,
    in_flight: u64,
    has_failed: bool,
}

impl Prezero {
    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>) {
        let (geometry, earned) = (engine.lease().geometry(), engine.stats_mut().direct_blocks);
        let wanted = engine.log_limits().lap.saturating_sub(engine.log_length());
        let wanted = if engine.has_spare_slabs(ADMISSION_SLABS) { wanted } else { 0 };
        let spares = engine.lease_mut().trim_spares(wanted);
        let direct_per_zero = DIRECT_PER_ZERO * engine.lease().drives().len() as u64;
        let price = direct_per_zero * geometry.slab_blocks;
        let earlier = if engine.has_debt() { self.written_slabs } else { 0 };
        self.written_slabs = earlier.max(engine.log_length() + spares);
        if spares == wanted || self.written_slabs >= engine.log_limits().lap {
            self.spent = earned;
        } else if self.slab.is_none() && earned - self.spent >= price {
            let Some(slab) = engine.lease_mut().take_thin_slab() else { return };
            (self.slab, self.spent, self.has_failed) = (Some(slab), self.spent + price, false);
            self.started = 0;
        }
        // A whole slab at once would be a queue, for which repair makes way. So it is one write at a
        // time, and more only to keep up with the large writes.
        while let Some(slab) = self.slab.filter(|_| self.started < geometry.slab_blocks)
            && (self.in_flight == 0 || direct_per_zero * self.started < earned - self.spent)
        {
            let zeros = Aligned::new(ZEROS.clone()).expect("a buffer is aligned");
            let at = geometry.start(slab).plus(self.started);
            engine.io_mut().write(Purpose::Prezero, at, zeros, false);
            (self.started, self.in_flight) =
                (self.started + OPERATION_BLOCKS_MAX, self.in_flight + 1);
        }
    }

    pub fn finish<Q: Queue>(&mut self, engine: &mut Engine<Q>, done: &Finished) {
        self.in_flight -= 1;
        self.has_failed |= done.result.is_err();
        let is_last = self.in_flight == 0 && self.started >= engine.lease().geometry().slab_blocks;
        match self.slab.take_if(|_| is_last) {
            Some(slab) if self.has_failed => engine.free_slab(slab),
            Some(slab) => engine.lease_mut().keep_spare(slab),
            None => {}
        }
    }
}
