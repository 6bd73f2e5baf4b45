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
        #[serde(default)]
        delay_ms: u64,
        /// The delay spares all other operations.
        only: Option<Operations>,
        /// The most that each drive does in a second.
        iops: Option<NonZeroU32>,
    },
    SlowCpu {
        #[serde(default)]
        hosts: usize,
        nodes: Option<usize>,
        pick: Option<Pick>,
        /// The share of each period in which they may run.
        percent: f64,
        #[serde(default = "usual_period_ms")]
        period_ms: f64,
    },
    Loss {
        #[serde(default)]
        hosts: usize,
        nodes: Option<usize>,
        pick: Option<Pick>,
        percent: f64,
    },
    Lag {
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
        /// It limits what the nodes send, and not what they take in.
        #[serde(default)]
        outbound: bool,
    },
    KillAgent {
        hosts: usize,
    },
    RestartAgent {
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
    Zone,
    All,
    /// The nodes of the nearest event above, in the file, that chose its own.
    Same,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operations {
    Reads,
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

/// That of Linux's CPU quotas.
fn usual_period_ms() -> f64 {
    100.0
}

impl Workload {
    /// The event whose nodes `pick = "same"` takes, for the event at `index`.
    pub fn chooser_for(&self, index: usize) -> Option<usize> {
        self.events[..index].iter().rposition(|event| {
            matches!(
                event.action.nodes(),
                (Some(1..), _) | (_, Some(Pick::Busiest | Pick::Rack | Pick::Zone | Pick::All))
            )
        })
    }
}

impl Event {
    pub(super) fn check(&self, index: usize, workload: &Workload) -> Result<(), String> {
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
            Some(Pick::All) => cluster.nodes,
            Some(Pick::Same) => {
                let chooser = workload.chooser_for(index).map(|it| &workload.events[it]);
                let is_earlier = chooser.is_some_and(|it| it.at_s < self.at_s);
                require(is_earlier, "pick = \"same\" needs an earlier event on nodes above it")?;
                cluster.nodes
            }
            Some(Pick::Rack) => cluster.nodes.div_ceil(cluster.racks.max(1)),
            Some(Pick::Zone) => {
                let zones = cluster.zones.ok_or("pick = \"zone\" needs `zones` in [cluster]")?;
                cluster.nodes.div_ceil(zones.max(1))
            }
        };
        let may_move = || require(cluster.hosts > 1, "a move needs a second host");
        let moves = |overlap_s, abort_share| {
            may_move().and(amount("overlap_s", overlap_s)).and(share("abort_share", abort_share))
        };
        let has_no_length = require(self.for_s.is_none(), "for_s is not one of its keys");
        let touches = |any| require(any, "it would touch nothing");
        let part = |it| require(0.0 < it && it <= 100.0, "percent must be over 0 and at most 100");
        match *action {
            Action::Loss { percent, .. } => touches(hosts + nodes > 0).and(part(percent)),
            Action::SlowCpu { percent, period_ms, .. } => touches(hosts + nodes > 0)
                .and(part(percent))
                .and(amount("period_ms", period_ms))
                .and(require(period_ms >= 1.0, "period_ms must be at least 1")),
            Action::SlowDisk { delay_ms, only, iops, .. } => touches(nodes > 0)
                .and(require(delay_ms > 0 || iops.is_some(), "give delay_ms or iops"))
                .and(require(only.is_none() || iops.is_none(), "give only or iops, not both")),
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
            Action::RestartAgent { .. } => has_no_length.and(touches(hosts > 0)),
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
            | Self::Loss { hosts, .. }
            | Self::SlowCpu { hosts, .. }
            | Self::RestartAgent { hosts }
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
            | Self::SlowCpu { nodes, pick, .. }
            | Self::Loss { nodes, pick, .. }
            | Self::Lag { nodes, pick, .. }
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

    pub fn harms_network(&self) -> bool {
        matches!(
            self,
            Self::Glitch { .. }
                | Self::Cut { .. }
                | Self::SlowLink { .. }
                | Self::Loss { .. }
                | Self::Lag { .. }
        )
    }
}
