//! A shard's log-structured store, over a disk trait. It has no thread, clock or randomness of
//! its own, so the simulator runs it as it is.
//!
//! Everything is written at the head of one journal, which is a chain of segments:
//!
//! ```text
//!  superblock ─▶ segment ───────────────────────────────────▶ segment ─▶ …
//!                │ frame          │ frame   │ … │ closing frame │
//!                │ changes, data… │ changes │   │ summary       │
//! ```
//!
//! A block stays where its log entry put it. Applying the entry only points the volume's map at
//! it. Every call becomes a `Change`, which goes both to the journal and to the `Tables` in
//! memory; a restart feeds the tables the same changes again. `upkeep` holds what runs in the
//! background: checkpoints, the cleaner, the scrub, and the pool of free segments. Beneath it all,
//! `stand_ins` moves a segment that takes no writes.
//!
//! | Word | Meaning |
//! | --- | --- |
//! | commit | One durable write to the journal, of all the frames that have gathered since the last. |
//! | key | The volume and extent that a block belongs to. |
//! | slot, page | Where one of a volume's blocks is, and its version; and all the slots of one extent. |
//! | delta | A slot that has changed since its page was written. A checkpoint folds these into pages. |
//! | victim | The segment that the cleaner is emptying, so that it can be used again. |
//! | cold head | The segment outside the journal to which the cleaner moves the victim's live blocks. |

mod change;
mod config;
pub mod disk;
mod doubts;
mod flaws;
mod io;
mod jobs;
mod journal;
mod layout;
mod map;
mod names;
mod recovery;
mod repair;
mod segments;
mod stand_ins;
mod store;
mod tables;
mod upkeep;
mod volume;

pub use config::Config;
pub use io::DeviceStats;
pub use recovery::{OpenError, Recovery};
pub use store::{LogStore, Stats};
