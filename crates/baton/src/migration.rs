//! `baton migration`

use baton_api::{Client, Meant, Migration, MigrationState, NewMigration};

use crate::error::Error;
use crate::hypervisor::{self, Dialect};
use crate::output::{Output, Row, fields};
use crate::remote::{Remote, if_found};

const EXAMPLES: &str = "\
Begin, migrate the VM with its hypervisor, then finish. The destination's first write moves
ownership, once the source's libvirt says that the guest has left. Without libvirt, a busy guest's
writes wait for `switch` or `finish`, unless you start it paused and give --no-hold-writes.

Examples:
  baton migration begin move-7 --attachment db --to h2
  baton migration show move-7 --only qemu
  baton migration list
  baton migration switch move-7      # once the guest has stopped at its source
  baton migration finish move-7      # if the guest has moved
  baton migration abort move-7       # if it has stayed at its source";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Migrations {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Export a VM's volumes on a second host, which may read them at once
    #[command(alias = "create")]
    Begin {
        /// A new name for this migration
        id: String,
        #[arg(long, value_name = "VM")]
        attachment: String,
        #[arg(long, value_name = "HOST")]
        to: String,
        /// Let the destination's first write take the volumes at once. Safe only if the guest stays
        /// paused there until you know that the source will not run again
        #[arg(long)]
        no_hold_writes: bool,
        /// Hold the destination's writes until the source has let go: the default
        #[arg(long, conflicts_with = "no_hold_writes")]
        hold_writes: bool,
    },
    /// List every migration
    #[command(alias = "ls")]
    List,
    /// Show a migration's state, and the destination's exports
    #[command(alias = "get")]
    Show {
        id: String,
        /// Print nothing but what this hypervisor takes on the destination
        #[arg(long, value_name = "HYPERVISOR", conflicts_with = "json")]
        only: Option<Dialect>,
        #[command(flatten)]
        encryption: hypervisor::Encryption,
    },
    /// Move ownership now, without the source's help
    Switch { id: String },
    /// Switch if need be, and detach the source, even a dead one
    Finish { id: String },
    /// Detach the destination, and leave ownership with the source
    ///
    /// If it is too late, this exits with 4: the destination owns the volumes, and the source VM
    /// must not resume.
    Abort { id: String },
}

impl Migrations {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| self.verb.run(api, out).await)
    }
}

impl Verb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let meaning = async |id: &str| api.migration(id).await.map(|it| api.meaning(it.meant()));
        let moving = async |id: &str| {
            unless_outdated(api, api.migration(id).await?).await.map(|it| api.meaning(it.meant()))
        };
        match self {
            Self::Begin { id, attachment, to, no_hold_writes, hold_writes } => {
                // No attachment has generation 0. A repeat is answered though its VM is gone.
                let found = if_found(api.attachment(&attachment).await)?;
                let api =
                    api.meaning(found.map_or(Meant::generation(0), |it| it.meant_to_migrate()));
                let hold_writes = (hold_writes || no_hold_writes).then_some(hold_writes);
                let new = NewMigration { id, attachment, to, hold_writes };
                let begun = api.create_migration(&new).await?;
                out.show(&unless_outdated(&api, begun).await?, describe)
            }
            Self::List => out.list(api.all::<Migration>().await?),
            Self::Show { id, only: None, .. } => out.show(&api.migration(&id).await?, describe),
            Self::Show { id, only: Some(dialect), encryption } => {
                let migration = api.migration(&id).await?;
                let vm = api.attachment(&migration.attachment).await?;
                let disks = hypervisor::disks(&vm, &migration.exports, &encryption)?;
                out.show(&migration, |_| dialect.spell(&disks))
            }
            Self::Switch { id } => out.one(moving(&id).await?.switch_migration(&id).await?),
            Self::Finish { id } => out.one(moving(&id).await?.finish_migration(&id).await?),
            Self::Abort { id } => out.one(meaning(&id).await?.abort_migration(&id).await?),
        }
    }
}

/// The API answers a used id as a repeat. Once the VM has moved on, that would pass for a move that has
/// fenced the host where it is.
async fn unless_outdated(api: &Client, migration: Migration) -> Result<Migration, Error> {
    let Migration { id, attachment, to, state, .. } = &migration;
    if *state == MigrationState::Finished
        && let Some(vm) = if_found(api.attachment(attachment).await)?
        && vm.host != *to
    {
        return Err(Error::Conflict(format!(
            "migration {id} finished earlier, and {attachment} has since gone to {}, where it stays. \
             To move it to {to}, begin a migration with a new id",
            vm.host
        )));
    }
    Ok(migration)
}

fn describe(migration: &Migration) -> String {
    let facts = ["id", "attachment", "from", "to", "state"].into_iter().zip(migration.cells());
    let Migration { id, from, held, .. } = migration;
    let hold = format!("held until {from} lets go, or `baton migration switch {id}`");
    let facts = facts.chain(held.then_some(("writes", hold)));
    fields(facts.chain(migration.exports.values().map(|uri| ("export", uri.clone()))))
}

impl Row for Migration {
    const HEADER: &[&str] = &["ID", "ATTACHMENT", "FROM", "TO", "STATE"];

    fn cells(&self) -> Vec<String> {
        let Self { id, attachment, from, to, state, .. } = self;
        let state = format!("{state}{}", if self.unconfirmed { " (unconfirmed)" } else { "" });
        vec![id.clone(), attachment.clone(), from.clone(), to.clone(), state]
    }
}
