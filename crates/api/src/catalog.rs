//! Rebuilding the catalog.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

words! {
    #[derive(Default)]
    CatalogState {
        #[default]
        Current = "current",
        /// The controller has just started, and waits for the nodes to vouch for it.
        Unconfirmed = "unconfirmed",
        /// It is empty, or from a backup. Calls are answered 503 until it is rebuilt.
        Old = "old",
    }
}

/// The answer to a caller that still asks for an incomplete rebuild.
pub const NO_INCOMPLETE_REBUILDS: &str = "a catalog is now rebuilt whole or not at all, so \
    accept_incomplete (--accept-incomplete) is gone. Bring the absent nodes back, or name those that \
    are gone for good in `expel` (--expel NODE)";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RebuildOptions {
    /// Only say what would be recovered. This works on a current catalog too.
    pub dry_run: bool,
    /// Nodes that are gone for good. Their disks are given up, and they can only join anew.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub expel: Vec<String>,
    /// Without it, no nodes are expelled that may have the last copies of some write between them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_data_loss: bool,
    /// No longer supported: `true` is refused. Use `expel`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_incomplete: bool,
}

/// What a rebuild has recovered, and what it has not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rebuild {
    pub outcome: RebuildOutcome,
    pub volumes: usize,
    pub attachments: usize,
    /// Those that are under way.
    pub migrations: usize,
    pub snapshots: usize,
    pub snapshot_exports: usize,
    pub nodes: usize,
    pub revocations: usize,
    /// New ids and generations are above this.
    pub ids_above: u64,
    /// The hosts that have not answered, and the nodes that have not said what they hold.
    pub absent: Vec<String>,
    /// Of a dry run: why the rebuild would be refused.
    pub missing: Vec<String>,
    /// What else is not as it was.
    pub notes: Vec<String>,
}

words! {
    #[derive(Default)]
    RebuildOutcome {
        /// The catalog is current, and has never been rebuilt.
        #[default]
        Needless = "needless",
        DryRun = "dry_run",
        /// By this call, or by an earlier one.
        Rebuilt = "rebuilt",
    }
}
