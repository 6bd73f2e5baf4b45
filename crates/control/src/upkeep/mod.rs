//! What controllers do unasked.
//!
//! Every controller sweeps up unfinished work. One at a time, the steward, also repairs, drains,
//! balances and audits. That only keeps the pace: two stewards at once would do no harm.

mod audit;
mod balance;
mod drain;
mod moves;
mod steward;
mod sweep;

pub use sweep::Stuck;
