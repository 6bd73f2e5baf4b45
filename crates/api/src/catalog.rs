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

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RebuildOptions {
    /// Only say what would be recovered. This works on a current catalog too.
    pub dry_run: bool,
    /// Go on even if absent nodes may know more. It must then be rebuilt again when one is back.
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
    /// The members that have not answered.
    pub absent: Vec<String>,
    /// What absent nodes may know, and nobody else does. It is complete if there is none.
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
