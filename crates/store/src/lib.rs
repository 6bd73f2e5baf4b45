//! A node's storage: one pool of drives, and a store on it for each shard. It has no thread, clock
//! or randomness of its own, so the simulator runs it as it is.
//!
//! Every block has a *home* in a 64 KiB *unit*, and each shard's *log* is a write buffer in front
//! of the homes:
//!
//! ```text
//!  small write ──▶ log ──(if not overwritten by then)── write-back ──▶ its home, in place
//!                                 scattered, and with room to spare └──▶ the cold log, for a while
//!  whole units ──────────────────────────────────────────────────────▶ fresh units, written once
//!  versions and checksums ──▶ log, and deltas in memory ── fold ──▶ a page for each extent
//! ```
//!
//! Under a snapshot or over a base, a unit's first twelve blocks are *loose* instead: each has a 4 KiB
//! *cell*, in a unit that it shares with any others.
//!
//! Every call becomes a `Change`, which goes both to the log and to the index in memory. A restart
//! loads the index from the latest checkpoint, and gives it the same changes again. Nothing else is
//! kept on the drives: what is free is whatever no shard's index points to.
//!
//! Each module uses only those above it:
//!
//! | Module | What it owns |
//! | --- | --- |
//! | `layout` | Addresses, and the fixed blocks at the start of a drive. |
//! | `sums` | The keyed checksums of blocks, pages and frames. |
//! | `drive` | The traits for a drive and its queue, and the real ones. |
//! | `io`, `read_buffers` | A shard's operations in flight, its counts of them, and their memory. |
//! | `space` | The pool: the drives, their free space, and how full the node is. |
//! | `log` | Frames, group commit, segments and the root; reading them back; the cold log. |
//! | `index` | Volumes, their maps and the layers of those, as a function of the changes. |
//! | `engine` | The four above, joined: it records changes, and frees what they leave behind. |
//! | `jobs` | Work on one extent that waits for reads: a read, a repair, a check. |
//! | `heir` | What a clone lacks because the base that it shares does. |
//! | `pace` | Spreading a task's work over time. |
//! | `writeback`, `fold`, `checkpoint`, `rotation`, `scrub`, `layer_merge`, `promotion`, `compaction`, `prezero`, `probe`, `write_off` | The background tasks. |
//! | `recovery`, `store` | Opening, and the [`Store`](baton_core::store::Store) trait. |
//! | `recount` | For tests: a check of the account of room. |

mod bits;
mod checkpoint;
mod compaction;
mod config;
pub mod drive;
mod engine;
mod fold;
mod heir;
mod index;
mod io;
mod jobs;
mod layer_merge;
mod layout;
mod log;
mod pace;
mod prezero;
mod probe;
mod promotion;
mod read_buffers;
mod recount;
mod recovery;
mod rotation;
#[cfg(test)]
mod samples;
mod scrub;
mod space;
mod stats;
mod store;
mod sums;
mod unfold;
mod write_off;
mod writeback;

pub use config::Config;
pub use layout::DriveId;
pub use recovery::{Lack, Recovery, Replayed};
pub use space::{
    BadRoster, DriveSpec, DriveState, DriveStatus, Pool, PoolError, PoolStatus, Roster,
};
pub use stats::{DriveCounts, Stats};
pub use store::ShardStore;
pub use sums::{Sum, SumKey};

/// Where a drive has the two copies of its label.
pub const LABEL_BLOCKS: [u64; 2] = layout::header::LABELS;
