//! Whether the catalog is still the one that the cluster knows.
//!
//! A catalog that is empty, or from a backup, looks sound from the inside. So others witness it, as
//! they do a disk. The catalog counts each run of a controller's commits. That controller keeps the
//! count beside its keys, and gives it to its nodes as a [`CatalogMark`]. A run is never resumed, so
//! no later writing can make an old catalog bear a mark that it has lost.

use std::time::Duration;

use baton_proto::admin::CatalogMark;
use baton_proto::limits::{GATEWAY_SILENCE, REPLICAS};

/// A call is answered once nodes in so many racks, or zones if it goes by those, have flushed the catalog's mark. A volume's majority has as many.
pub const WITNESS_DOMAINS: usize = 2;
/// How long members are given to find a controller that has just started.
pub const GATHERING_TIME: Duration = GATEWAY_SILENCE.saturating_mul(2);

/// Whether the catalog holds all that it held when it was marked. `commits` is its count for the
/// mark's run. A rebuild takes in all that the earlier eras held, but for what only an awaited node
/// knows.
pub fn bears(mark: CatalogMark, era: u64, commits: u64, is_awaited: bool) -> bool {
    match mark.era.cmp(&era) {
        std::cmp::Ordering::Less => !is_awaited,
        std::cmp::Ordering::Equal => commits >= mark.commits,
        std::cmp::Ordering::Greater => false,
    }
}

/// What the catalog's nodes have said to a controller that has yet to use it. None has objected.
#[derive(Clone, Copy, Debug, Default)]
pub struct Poll {
    pub nodes: usize,
    pub answers: usize,
    /// Those of the answers that had a mark.
    pub marks: usize,
    /// The racks or zones that have a node which has shown no mark, and is not revoked.
    pub unheard_domains: usize,
    /// The controller's machine has rebooted, so its own mark may have gone back with the catalog.
    pub may_be_restored: bool,
}

impl Poll {
    /// Most nodes must vouch for the catalog. Once the others have had time to connect, one will do:
    /// a salvage needs a controller just when most nodes are gone. But that one may have been down since
    /// a backup. So may most nodes, and a controller that may be restored must hear a witness of every call.
    pub fn confirms(self, waited: Duration) -> bool {
        let had_no_volumes = self.nodes < REPLICAS;
        let too_few = if self.may_be_restored { self.nodes / 2 } else { 0 };
        let are_enough = 2 * self.marks > self.nodes
            || (waited >= GATHERING_TIME && (self.answers > too_few || had_no_volumes));
        let may_miss_a_call =
            self.may_be_restored && !had_no_volumes && self.unheard_domains >= WITNESS_DOMAINS;
        self.answers >= self.nodes || (are_enough && !may_miss_a_call)
    }
}
