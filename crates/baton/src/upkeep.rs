//! `baton upkeep`

use baton_api::UpkeepSettings;

use crate::domain::seconds;
use crate::error::Error;
use crate::output::{fields, or_dash};
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton upkeep                # shows the settings
  baton upkeep --grace 30m";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Upkeep {
    /// How long a node may be away before its replicas are rebuilt elsewhere
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    grace: Option<u64>,
    /// How long after a fault nothing is balanced
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    hold_down: Option<u64>,
    /// The most replicas that are copied to one shard at a time
    #[arg(long, value_name = "N")]
    rebuilds_per_shard: Option<usize>,
    /// How long a migration's calls can be repeated once it is over
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    migration_memory: Option<u64>,
    #[command(flatten)]
    remote: Remote,
}

impl Upkeep {
    pub fn run(self) -> Result<(), Error> {
        let change = UpkeepSettings {
            grace_s: self.grace,
            hold_down_s: self.hold_down,
            rebuilds_per_shard: self.rebuilds_per_shard,
            migration_memory_s: self.migration_memory,
        };
        self.remote.call(async |api, out| {
            let settings = match change == UpkeepSettings::default() {
                true => api.upkeep().await?,
                false => api.change_upkeep(change).await?,
            };
            out.show(&settings, |it| {
                fields([
                    ("grace_s", or_dash(it.grace_s)),
                    ("hold_down_s", or_dash(it.hold_down_s)),
                    ("rebuilds_per_shard", or_dash(it.rebuilds_per_shard)),
                    ("migration_memory_s", or_dash(it.migration_memory_s)),
                ])
            })
        })
    }
}
