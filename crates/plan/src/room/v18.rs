//! Estimates of what version 18's messages don't say.

use baton_proto::admin::Report;
use baton_proto::limits::EXTENT_BYTES;

use super::Account;

/// Fills are unknown, and each extent that a replica lacks counts as a whole one.
pub fn account(report: &Report) -> Account {
    let mut account = Account::new(report.capacity_bytes, report.used_bytes);
    account.reserved_bytes = report.incomplete_extents.saturating_mul(EXTENT_BYTES as u64);
    account.has_stopped_copies =
        report.incomplete_extents > 0 && account.used_bytes > account.reservable_bytes();
    account
}
