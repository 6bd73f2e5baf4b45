//! What the guest says on its serial port.

use std::fs;

use crate::harness::wait_until;

/// How many records show that a guest is at work, and not just finishing what it had begun.
const STRIDE: u64 = 10;

/// The file that one hypervisor writes it to.
pub struct Console(pub String);

impl Console {
    #[track_caller]
    fn text(&self) -> String {
        let text = String::from_utf8_lossy(&fs::read(&self.0).unwrap_or_default()).into_owned();
        let failures = ["Kernel panic", "The memory is wrong"];
        assert!(!failures.iter().any(|it| text.contains(it)), "the guest has failed:\n{text}");
        text
    }

    /// The last record that the guest has said here to be on both disks.
    #[track_caller]
    pub fn synced(&self) -> u64 {
        // A move can cut a line in two, so only one with both its ends counts.
        let record =
            |line: &str| line.trim().strip_prefix("synced ")?.strip_suffix('.')?.parse().ok();
        self.text().lines().rev().find_map(record).unwrap_or(0)
    }

    /// Until `check-memory.sh` has checked the piece that it has in memory now.
    #[track_caller]
    pub fn wait_for_memory_check(&self) {
        let rounds = || self.text().matches("checked ").count();
        let goal = rounds() + 2;
        wait_until("the guest checked its memory", || rounds() >= goal);
    }

    #[track_caller]
    pub fn wait_for(&self, words: &str) {
        wait_until(&format!("the guest said {words:?}"), || self.text().contains(words));
    }

    #[track_caller]
    pub fn wait_for_more_records(&self) {
        wait_until("the guest synced a record", || self.synced() > 0);
        let goal = self.synced() + STRIDE;
        wait_until("the guest synced more records", || self.synced() >= goal);
    }
}
