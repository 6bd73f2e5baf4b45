//! What a replica asks its shard to fetch. `blocks` does that, and hands back an outcome for each.

use baton_proto::fetch::Reading;
use baton_proto::peer::Want;
use baton_proto::{Blocks, Extent};

pub enum Need {
    /// All that the volume's origin has, in the background.
    Fill,
    /// Whatever the copy lacks of this extent, to be stored.
    Extent(Extent, Cause),
    /// What the origin has in the blocks of one read.
    Origin(Blocks),
    /// One read's blocks, as any member would read them. A hedge asks only those that are far quicker.
    Current { reading: Reading, want: Want, is_hedge: bool },
}

/// Why an extent is fetched. One fetch may serve several causes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The background pass over missing blocks. It leaves an unfilled extent unfilled.
    Repair,
    /// The background pass over unfilled extents.
    Fill,
    /// Someone waits to read it.
    Read,
    /// Someone waits to read a snapshot that is older than the origin. The origin is not asked, or the
    /// replicas of a reverted volume would ask each other for ever.
    OlderSnapshot,
}
