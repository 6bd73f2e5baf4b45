//! The store's sizes and paces.

use std::time::Duration;

use crate::layout::Geometry;

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;

/// A new store with a small capacity takes smaller segments, so as to have this many.
const SEGMENTS_MIN: u64 = 128;

#[derive(Clone, Debug)]
pub struct Config {
    /// The most disk that this shard may take. `None`: whatever the device has free.
    pub capacity_bytes: Option<u64>,
    /// A power of two, from 512 KiB to 16 MiB. A store keeps the size that it was made with.
    pub segment_bytes: u64,
    /// The most that one commit writes, give or take a frame.
    pub commit_bytes_max: u64,
    /// The least journal between two checkpoints.
    pub checkpoint_segments: u64,
    /// What the journal's ring has beyond that.
    pub ring_spare_segments: u64,
    /// The free segments that a busy store keeps for its journal, so that the cleaner can pause.
    pub ready_segments: u64,
    /// How far the cleaner may fall behind, to make way for flushes that take long.
    pub arrears_segments_max: u64,
    /// While there is room, the cleaner lets the segments in use grow to this share of the live
    /// data,
    pub spread_percent: u64,
    /// and this many more.
    pub slack_segments: u64,
    /// Map pages kept in memory, at 4 KiB for each 1 MiB extent.
    pub cached_pages: usize,
    /// The scrub's least pace. It goes faster if a round would otherwise take over a week.
    pub scrub_bytes_per_s: u64,
    /// The pause between two rounds of the scrub.
    pub scrub_rest: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            segment_bytes: Geometry::SEGMENT_BYTES_MAX,
            commit_bytes_max: 4 * MIB,
            checkpoint_segments: 12,
            ring_spare_segments: 8,
            ready_segments: 6,
            arrears_segments_max: 30,
            spread_percent: 200,
            slack_segments: 16,
            cached_pages: 16 * 1024,
            scrub_bytes_per_s: MIB,
            scrub_rest: Duration::from_secs(60),
        }
    }
}

impl Config {
    /// So small that a short test meets checkpoints, cleaning, page loads and the scrub.
    pub fn tiny() -> Self {
        Self {
            capacity_bytes: None,
            segment_bytes: Geometry::SEGMENT_BYTES_MIN,
            commit_bytes_max: 256 * KIB,
            checkpoint_segments: 1,
            ring_spare_segments: 2,
            ready_segments: 4,
            arrears_segments_max: 4,
            spread_percent: 125,
            slack_segments: 2,
            cached_pages: 2,
            scrub_bytes_per_s: MIB,
            scrub_rest: Duration::from_secs(2),
        }
    }

    pub(crate) fn geometry(&self) -> Geometry {
        let fitting = self.capacity_bytes.map_or(u64::MAX, |bytes| bytes / SEGMENTS_MIN);
        Geometry::at_most(self.segment_bytes.min(fitting))
    }
}
