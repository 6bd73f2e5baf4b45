//! What controllers do unasked.
//!
//! Every controller runs a reconciler, which finishes work that a call left unfinished. One of them,
//! the leader, also repairs, drains, balances and audits. Having only one merely limits the pace:
//! two at once would do no harm.

mod audit;
mod drain;
mod leader;
pub mod leftovers;
mod lost_disks;
mod moves;
mod reconciler;
mod removals;
mod unheld;
mod write_offs;

pub use leader::{Election, lead};
pub use reconciler::{Reconciler, Stuck};
pub use unheld::{Unheld, watch_for_unheld};
