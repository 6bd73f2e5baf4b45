//! Which drives a node has, and which it has given up, as it records that away from the drives.
//!
//! The drives can't say so for each other. One that was written off in its absence still looks like
//! a whole pool, and if it returned alone the node would go on from two pasts in turn.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use crate::layout::{DriveId, header};

/// One that is lost or old is made up from the shards' indexes, which know of the same drives.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    current: BTreeSet<DriveId>,
    former: BTreeSet<DriveId>,
    /// It has given up drives whose ids it did not know.
    is_closed: bool,
    /// So many shards have roots on the current drives, even if those now read as zeros.
    shards: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not `closed`, `shards` and a number, nor `current` or `former` and a drive's id")]
pub struct BadRoster(String);

impl Roster {
    pub fn is_former(&self, drive: DriveId) -> bool {
        self.former.contains(&drive)
    }

    pub fn is_current(&self, drive: DriveId) -> bool {
        self.current.contains(&drive)
    }

    /// For a start that had no roster, and has written something off. That may be a drive which no
    /// index that it could read knows of, and whose roots would outrank the new ones if it returned.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Whether the drive may be such a one.
    pub(crate) fn shuts_out(&self, drive: DriveId) -> bool {
        self.is_closed && !self.is_current(drive)
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    pub fn set_shards(&mut self, shards: u16) {
        self.shards = shards;
    }

    /// These are the node's drives too, unless it has given them up.
    pub fn expect(&mut self, drives: impl IntoIterator<Item = DriveId>) {
        self.current.extend(drives.into_iter().filter(|id| !self.former.contains(id)));
    }

    /// Those of the node's drives that are not `present`.
    pub(crate) fn absent(&self, present: &BTreeSet<DriveId>) -> BTreeSet<DriveId> {
        &self.current - present
    }

    /// Gives up the drives that are not `present`.
    pub fn follow(&mut self, present: BTreeSet<DriveId>) {
        let before = std::mem::replace(&mut self.current, present);
        self.former.extend(before.difference(&self.current));
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_closed {
            writeln!(f, "closed")?;
        }
        if self.shards > 0 {
            writeln!(f, "shards {}", self.shards)?;
        }
        self.current.iter().try_for_each(|id| writeln!(f, "current {:016x}", id.0))?;
        self.former.iter().try_for_each(|id| writeln!(f, "former {:016x}", id.0))
    }
}

impl FromStr for Roster {
    type Err = BadRoster;

    fn from_str(text: &str) -> Result<Self, BadRoster> {
        let mut roster = Self::default();
        for line in text.lines() {
            let shards = line.strip_prefix("shards ").and_then(|count| count.parse().ok());
            if let Some(shards) = shards.filter(|it: &u16| u64::from(*it) <= header::SHARDS_MAX) {
                roster.shards = shards;
                continue;
            }
            match line.split_once(' ').map(|(kind, id)| (kind, u64::from_str_radix(id, 16))) {
                Some(("current", Ok(id))) => roster.current.insert(DriveId(id)),
                Some(("former", Ok(id))) => roster.former.insert(DriveId(id)),
                None if line == "closed" => std::mem::replace(&mut roster.is_closed, true),
                _ => return Err(BadRoster(line.into())),
            };
        }
        Ok(roster)
    }
}
