//! `baton catalog`

use baton_api::{ApiError, CatalogState, NO_INCOMPLETE_REBUILDS};
use baton_api::{Code, Rebuild, RebuildOptions, RebuildOutcome};

use crate::error::Error;
use crate::output::fields;
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton catalog rebuild --dry-run
  baton catalog rebuild
  baton catalog rebuild --expel n4,n7      # if those two are gone for good
  baton catalog trust      # if the nodes are gone, and this controller was not restored";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Catalog {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Refill the catalog from the nodes and hosts; running VMs notice nothing
    Rebuild {
        /// Only say what would be recovered, and what would not
        #[arg(long)]
        dry_run: bool,
        /// Nodes that are gone for good: their disks are given up, and they can only join anew
        #[arg(long, value_name = "NODE", value_delimiter = ',')]
        expel: Vec<String>,
        /// Expel them though they may have the last copies of some writes, or of a revocation
        #[arg(long, requires = "expel")]
        accept_data_loss: bool,
        #[arg(long, hide = true)]
        accept_incomplete: bool,
        /// Rebuild it even though it passes for current
        #[arg(long, conflicts_with = "dry_run")]
        force: bool,
    },
    /// Let a rebooted or upgraded controller go on while most nodes are down; never use it on a restored one
    Trust,
}

impl Catalog {
    pub fn run(self) -> Result<(), Error> {
        let Verb::Rebuild { dry_run, expel, accept_data_loss, accept_incomplete, force } =
            self.verb
        else {
            return self.remote.call(async |api, _| Ok(api.trust_catalog().await?));
        };
        if accept_incomplete {
            return Err(Error::Usage(NO_INCOMPLETE_REBUILDS.into()));
        }
        let options = RebuildOptions { dry_run, expel, accept_data_loss, accept_incomplete };
        self.remote.call(async |api, out| {
            if force && api.status().await?.catalog != CatalogState::Old {
                // A catalog that works is not given up for a rebuild that would be refused.
                let trial = api
                    .rebuild_catalog(RebuildOptions { dry_run: true, ..options.clone() })
                    .await?;
                if let Some(why) = trial.missing.into_iter().next() {
                    return Err(
                        baton_api::Error::from(ApiError::new(Code::Unavailable, why)).into()
                    );
                }
                api.distrust_catalog().await?;
            }
            out.show(&api.rebuild_catalog(options).await?, describe)
        })
    }
}

fn describe(rebuild: &Rebuild) -> String {
    let title = match (rebuild.outcome, rebuild.missing.is_empty()) {
        (RebuildOutcome::Needless, _) => return "The catalog is current: nothing was done.".into(),
        (RebuildOutcome::DryRun, true) => "A rebuild would recover:",
        (RebuildOutcome::DryRun, false) => {
            "A rebuild would be refused. The nodes that answer have:"
        }
        (RebuildOutcome::Rebuilt, true) => "The catalog is current. Its last rebuild recovered:",
        (RebuildOutcome::Rebuilt, false) => "The last rebuild was incomplete, and recovered:",
    };
    let counts = [
        ("volumes", rebuild.volumes),
        ("attachments", rebuild.attachments),
        ("open migrations", rebuild.migrations),
        ("snapshots", rebuild.snapshots),
        ("their exports", rebuild.snapshot_exports),
        ("nodes", rebuild.nodes),
        ("revocations", rebuild.revocations),
    ];
    let mut parts = vec![title.into(), fields(counts.map(|(kind, it)| (kind, it.to_string())))];
    let lists =
        [("Absent", &rebuild.absent), ("Missing", &rebuild.missing), ("Notes", &rebuild.notes)];
    for (heading, lines) in lists.into_iter().filter(|(_, lines)| !lines.is_empty()) {
        parts.push(format!("{heading}:\n  {}", lines.join("\n  ")));
    }
    parts.push(
        "Never recovered: invitations, and whatever an old catalog lacks of volumes' histories and of \
         migrations that have ended, but for the last that each VM finished."
            .into(),
    );
    parts.join("\n\n")
}
