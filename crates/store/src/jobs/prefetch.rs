//! Blocks that are read beside their pages, so that cold data costs one trip to the drives.
//!
//! The index in memory says where each block is. Only its version and sum are in a page. So nothing
//! here is trusted: the job still chooses its blocks once it has the pages, and checks each one's sum.

use bytes::Bytes;

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::{Engine, Source};
use crate::index::{Place, Volume};
use crate::io::run_length;
use crate::layout::{Location, RowId, bytes};

#[derive(Default)]
pub struct Prefetch(Vec<Run>);

struct Run {
    start: Location,
    blocks: u64,
    /// `None` until it has been read, or if that failed.
    data: Option<Bytes>,
}

impl Prefetch {
    /// For those of these rows' blocks that are only on a drive.
    pub fn new<Q: Queue>(
        engine: &Engine<Q>,
        volume: &Volume,
        shares: impl Iterator<Item = (RowId, Bits)>,
    ) -> Self {
        let mut locations = Vec::new();
        for (row, share) in shares {
            let view = volume.view(row, None);
            locations.extend(share.iter().filter_map(|block| match view.slot(block).place {
                Place::Log(address) if engine.log().cache().block(address).is_some() => None,
                place => match engine.source(&view, block, place) {
                    Source::Drive(location) => Some(location),
                    Source::Memory(_) | Source::Nowhere => None,
                },
            }));
        }
        let (mut runs, mut rest) = (Vec::new(), &locations[..]);
        while let Some(&start) = rest.first() {
            let count = run_length(rest.iter().copied(), 0, engine.lease().geometry().slab_blocks);
            runs.push(Run { start, blocks: count as u64, data: None });
            rest = &rest[count..];
        }
        Self(runs)
    }

    /// Where each read starts, and how many blocks it has.
    pub fn reads(&self) -> impl Iterator<Item = (Location, u64)> {
        self.0.iter().map(|run| (run.start, run.blocks))
    }

    pub fn finish(&mut self, read: usize, data: Option<Bytes>) {
        self.0[read].data = data;
    }

    pub fn into_last(mut self) -> Option<Bytes> {
        self.0.pop()?.data
    }

    /// Once all reads have ended: what was found there, if any of them covered it.
    pub fn found(&self, at: Location) -> Option<Option<Bytes>> {
        let run = self.0.iter().find(|it| (it.start..it.start.plus(it.blocks)).contains(&at))?;
        let nth = at.block - run.start.block;
        Some(run.data.as_ref().map(|data| data.slice(bytes(nth) as usize..bytes(nth + 1) as usize)))
    }
}
