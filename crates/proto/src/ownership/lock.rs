//! A lock keeps a migration's destination from claiming the other disks before the lead.
//!
//! No log can read another's. So each is given one secret key ahead of the offer. The lead's log tells it
//! to the destination only in answer to its claim, and the others take no host's claim without it.

use serde::{Deserialize, Serialize};

use crate::Generation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClaimKey(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClaimLock {
    pub offer: Generation,
    pub key: ClaimKey,
    /// Whether this log is the lead volume's.
    pub is_lead: bool,
}
