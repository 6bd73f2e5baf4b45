//! Flow control: who may send what, and when. One scheduler serves every link and every drive.
//!
//! ```text
//!  volumes ──▶ Queue ──────────▶ Credit ─────────▶ link ──▶ drive
//!              who goes next     how much may be              │
//!                                in flight  ◀── acknowledged ─┘
//! ```
//!
//! A shard has a path, which is a queue and its credit, to its own drive and to each peer. A host has
//! credit for each disk, whose queue is in the VM. What can't be sent waits where it came from, so
//! overload ends up in the VMs, and a shard's memory stays within its [`Budget`].
//!
//! Nothing here knows of Raft or of messages, and no answer's correctness depends on it.

mod backlogs;
mod budget;
mod credit;
mod deferred_copies;
mod estimate;
mod limit;
mod long_reads;
mod path;
mod pauses;
mod queue;
mod repairs;
mod scheduler;
mod share;

pub use self::backlogs::Backlogs;
pub use self::budget::{Account, Budget, Memory};
pub use self::credit::{Credit, FarEnd, Outflow, PATIENCE_MAX, QUEUED};
pub use self::deferred_copies::{DeferredCopies, Hedge};
pub use self::estimate::Estimate;
pub use self::limit::RateLimit;
pub use self::long_reads::LongReads;
pub use self::pauses::Pauses;
pub use self::queue::{Class, Demand, LARGE_BYTES};
pub use self::repairs::{FETCHES_PER_SHARD, FETCHES_PER_VOLUME, Repairs};
pub use self::scheduler::{Call, PathId, Scheduler, Sender};
pub use self::share::{Allowance, REQUEST_COST_BYTES, Sharing, cost};
