//! What controllers do unasked.
//!
//! Every controller sweeps up unfinished work. One of them, the steward, also repairs, drains,
//! balances and audits. Having only one merely limits the pace: two at once would do no harm.

mod audit;
mod drain;
mod moves;
mod steward;
mod sweep;
mod write_offs;

pub use sweep::Stuck;
