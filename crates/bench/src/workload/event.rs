//! A workload's `[[events]]`: what happens during the timed part, when, and to how many.

use std::num::NonZeroU32;

use serde::Deserialize;

use super::{Workload, amount, require, share};

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    pub at_s: f64,
    /// Without it, the event lasts for good.
    pub for_s: Option<f64>,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Clone, Debug, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    Drain {
        hosts: usize,
        #[serde(default)]
        over_s: f64,
        #[serde(default = "usual_overlap_s")]
        overlap_s: f64,
        #[serde(default)]
        abort_share: f64,
    },
    Churn {
        per_s: f64,
        #[serde(default = "usual_overlap_s")]
        overlap_s: f64,
        #[serde(default)]
        abort_share: f64,
    },
    Snapshot {
        per_s: f64,
        #[serde(default)]
        keep_s: f64,
    },
    Zombie {
        hosts: usize,
    },
    Glitch {
        #[serde(default)]
        hosts: usize,
        nodes: Option<usize>,
        pick: Option<Pick>,
    },
    Cut {
        #[serde(default)]
        hosts: usize,
        nodes: Option<usize>,
        pick: Option<Pick>,
    },
    Kill {
        nodes: Option<usize>,
        pick: Option<Pick>,
        #[serde(default)]
        disk: Disk,
    },
    Pause {
        nodes: Option<usize>,
        pick: Option<Pick>,
    },
    SlowDisk {
        nodes: Option<usize>,
        pick: Option<Pick>,
        delay_ms: u64,
    },
    FailDrive {
        nodes: Option<usize>,
        pick: Option<Pick>,
    },
    Restart {
        nodes: Option<usize>,
        pick: Option<Pick>,
    },
    SlowLink {
        nodes: Option<usize>,
        pick: Option<Pick>,
        mbit_s: NonZeroU32,
    },
    KillAgent {
        hosts: usize,
    },
    KillControl {},
    Pileup {
        #[serde(default)]
        republish: usize,
        #[serde(default)]
        ownership: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    Busiest,
    Rack,
}

/// What a killed node finds when it returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    Old,
}

fn usual_overlap_s() -> f64 {
    2.0
}

impl Event {
    pub(super) fn check(&self, workload: &Workload) -> Result<(), String> {
        let (cluster, action) = (&workload.cluster, &self.action);
        require((0.0..=workload.duration_s).contains(&self.at_s), "it is outside the timed part")?;
        amount("for_s", self.for_s.unwrap_or(0.0))?;
        let (hosts, (nodes, pick)) = (action.hosts(), action.nodes());
        require(hosts <= cluster.hosts, "the cluster has fewer hosts")?;
        require(nodes.unwrap_or(0) <= cluster.nodes, "the cluster has fewer nodes")?;
        require(nodes.is_none() || pick.is_none(), "give nodes or pick, not both")?;
        let nodes = match pick {
            None => nodes.unwrap_or(0),
            Some(Pick::Busiest) => 1,
            Some(Pick::Rack) => cluster.nodes.div_ceil(cluster.racks.max(1)),
        };
        let may_move = || require(cluster.hosts > 1, "a move needs a second host");
        let moves = |overlap_s, abort_share| {
            may_move().and(amount("overlap_s", overlap_s)).and(share("abort_share", abort_share))
        };
        let has_no_length = require(self.for_s.is_none(), "for_s is not one of its keys");
        let touches = |any| require(any, "it would touch nothing");
        match *action {
            Action::Drain { over_s, overlap_s, abort_share, .. } => has_no_length
                .and(touches(hosts > 0))
                .and(amount("over_s", over_s))
                .and(moves(overlap_s, abort_share)),
            Action::Churn { per_s, overlap_s, abort_share } => {
                amount("per_s", per_s).and(touches(per_s > 0.0)).and(moves(overlap_s, abort_share))
            }
            Action::Snapshot { per_s, keep_s } => amount("per_s", per_s)
                .and(amount("keep_s", keep_s))
                .and(touches(per_s > 0.0 && workload.vms.iter().any(|class| class.iops > 0.0))),
            Action::Zombie { .. } => touches(hosts > 0).and(may_move()),
            Action::Cut { .. } => touches(nodes > usize::from(hosts == 0)),
            Action::Restart { .. } | Action::FailDrive { .. } => {
                has_no_length.and(touches(nodes > 0))
            }
            Action::KillControl {} => Ok(()),
            Action::Pileup { republish, ownership: 0 } => has_no_length.and(touches(republish > 0)),
            Action::Pileup { .. } => has_no_length.and(may_move()),
            _ => touches(hosts + nodes > 0),
        }
    }
}

impl Action {
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// How many hosts it draws.
    pub fn hosts(&self) -> usize {
        match *self {
            Self::Drain { hosts, .. }
            | Self::Zombie { hosts }
            | Self::Glitch { hosts, .. }
            | Self::Cut { hosts, .. }
            | Self::KillAgent { hosts } => hosts,
            _ => 0,
        }
    }

    /// How many nodes it draws, or which it picks.
    pub fn nodes(&self) -> (Option<usize>, Option<Pick>) {
        match *self {
            Self::Glitch { nodes, pick, .. }
            | Self::Cut { nodes, pick, .. }
            | Self::Kill { nodes, pick, .. }
            | Self::Pause { nodes, pick }
            | Self::FailDrive { nodes, pick }
            | Self::Restart { nodes, pick }
            | Self::SlowDisk { nodes, pick, .. }
            | Self::SlowLink { nodes, pick, .. } => (nodes, pick),
            _ => (None, None),
        }
    }

    /// Whether it needs power over the cluster's processes, and not just its API.
    pub fn is_fault(&self) -> bool {
        !matches!(
            self,
            Self::Drain { .. } | Self::Churn { .. } | Self::Snapshot { .. } | Self::Pileup { .. }
        )
    }

    pub fn drops_packets(&self) -> bool {
        matches!(self, Self::Glitch { .. } | Self::Cut { .. } | Self::SlowLink { .. })
    }
}
