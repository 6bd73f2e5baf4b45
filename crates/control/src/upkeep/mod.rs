//! What controllers do unasked.
//!
//! Every controller runs a reconciler, which finishes work that a call left unfinished. One of them,
//! the leader, also repairs, drains, balances and audits. Having only one merely limits the pace:
//! two at once would do no harm.

pub mod audit;
pub mod drain;
pub mod leader;
pub mod leftovers;
pub mod lost_disks;
pub mod moves;
pub mod past_migrations;
pub mod reconciler;
pub mod removals;
pub mod unconfirmed;
pub mod unheld;
pub mod v18;
pub mod votes;
pub mod write_offs;
