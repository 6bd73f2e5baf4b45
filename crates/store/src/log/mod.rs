//! A shard's log: a chain of segments, each a run of frames.
//!
//! ```text
//!  root ─▶ segment ─────────────────────────────────────────▶ segment ─▶ …
//!          │ header: records │ payload… │ header │ payload… │
//! ```
//!
//! A frame's [`Position`] is its address. It passes three marks:
//!
//! - *written*: its commit has finished;
//! - *flushed*: a restart is sure to find it, so it may be acknowledged;
//! - *settled*: a later commit attests it, so a restart will not check its direct writes again.
//!   Only then may those units be changed or reused.

mod arena;
mod cache;
mod cold;
mod direct;
mod frame;
mod latency;
mod reader;
mod root;
mod segments;
mod writer;

use std::time::Duration;

#[cfg(doc)]
use baton_proto::Position;
pub use cold::ColdLog;
pub use frame::{DirectWrite, unit_sum};
#[cfg(test)]
pub use frame::{Header, Prefix};
pub use reader::{Reader, Sink, Tail};
pub use root::{Checkpoint, Found, Root, RootWriter, root_quorum};
pub use segments::Segments;
pub use writer::{Data, Log};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
