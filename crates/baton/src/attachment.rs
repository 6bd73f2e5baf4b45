//! `baton attachment`

use baton_api::{Attachment, Client, Code, Connection, Meant, NewAttachment, NewConnection};

use crate::error::Error;
use crate::hypervisor::{self, Dialect, FrontEnd};
use crate::output::{Output, Row, fields, or_dash};
use crate::remote::{Remote, if_found};

const EXAMPLES: &str = "\
Examples:
  baton attachment create db --host h1 db-root db-data
  baton attachment list
  baton attachment show db
  qemu-system-x86_64 -m 4G $(baton attachment show db --only qemu)
  baton attachment add-disk db db-logs
  baton attachment remove-disk db db-logs
  baton attachment delete db
  baton attachment move-in web --host h1 --allow-pause
  baton attachment connect app app-root boot-1 --host h1
  baton attachment disconnect app-root boot-1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Attachments {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Attach volumes to a host, which becomes their owner
    Create {
        /// The VM
        name: String,
        #[arg(long)]
        host: String,
        /// The first is the lead volume, which stays for the attachment's life
        #[arg(required = true, value_delimiter = ',')]
        volumes: Vec<String>,
        /// How the hypervisor reaches the disks
        //
        // vhost-user-blk lifts NBD's cap of 16 requests in flight on a disk. It is not the default since it needs
        // shared memory, and rules out post-copy and LUKS. Choose it for busy disks (journal/vhost-user-blk.md).
        #[arg(long, default_value = "nbd")]
        front_end: FrontEnd,
    },
    /// Move a running libvirt guest's disks into new volumes, from whatever they are on
    ///
    /// Run it on the guest's host. The old disks are left as they were at the switch. If it fails or is
    /// interrupted, the guest goes on, and it can be run again.
    MoveIn(crate::move_in::MoveIn),
    /// List every attachment
    #[command(alias = "ls")]
    List,
    /// Show an attachment's exports, with QEMU options and libvirt XML for them
    #[command(alias = "get")]
    Show {
        name: String,
        /// Print nothing but what this hypervisor takes
        #[arg(long, value_name = "HYPERVISOR", conflicts_with = "json")]
        only: Option<Dialect>,
        #[command(flatten)]
        encryption: hypervisor::Encryption,
    },
    /// Detach a VM's volumes, even from a dead host; their data stays
    #[command(alias = "rm")]
    Delete {
        name: String,
        /// Go ahead though a disk is being written. Its guest then gets I/O errors until it is restarted,
        /// and what its host has buffered gets at most 20 s to be saved
        #[arg(long)]
        force: bool,
    },
    /// Attach one more volume to a VM
    AddDisk { name: String, volume: String },
    /// Detach one of a VM's volumes; unplug it from the guest first
    RemoveDisk {
        name: String,
        volume: String,
        /// Go ahead though it is being written. What its host has buffered gets at most 20 s to be saved
        #[arg(long)]
        force: bool,
    },
    /// Give a VM one volume on a host, as Cinder does; on a second host, this begins a migration
    Connect {
        /// The VM
        name: String,
        volume: String,
        /// A name that none of the volume's connections has had
        connection: String,
        #[arg(long)]
        host: String,
        /// Print the path of its block device, in place of its NBD URI
        #[arg(long)]
        device: bool,
        /// If this begins a migration, let the first write on this host switch it at once. Safe only if
        /// the guest stays paused here until its source has let go
        #[arg(long)]
        no_hold_writes: bool,
    },
    /// End a connection, which may detach its volume or end its VM's migration
    Disconnect { volume: String, connection: String },
}

impl Attachments {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| self.verb.run(api, out).await)
    }
}

impl Verb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        match self {
            Self::Create { name, host, volumes, front_end } => {
                let new = NewAttachment { name, host, volumes, front_end: front_end.into() };
                out.show(&api.create_attachment(&new).await?, describe)
            }
            Self::MoveIn(move_in) => out.show(&move_in.run(api, out).await?, describe),
            Self::List => out.list(api.all::<Attachment>().await?),
            Self::Show { name, only, encryption } => {
                let attachment = api.attachment(&name).await?;
                let disks = hypervisor::disks(&attachment, &attachment.exports, &encryption)?;
                out.show(&attachment, |attachment| match only {
                    Some(dialect) => dialect.spell(&disks),
                    None => format!("{}\n\n{}", describe(attachment), hypervisor::advice(&disks)),
                })
            }
            Self::Delete { name, force } => {
                if let Some(attachment) = if_found(api.attachment(&name).await)? {
                    if !force {
                        check_unwritten(api, &name, &attachment.volumes).await?;
                    }
                    api.meaning(attachment.meant()).forcing(force).detach(&name).await?;
                    warn_of_lost_writes(api, &attachment.volumes).await;
                }
                out.done(format!("{name} is detached"))
            }
            Self::AddDisk { name, volume } => {
                out.show(&api.add_disk(&name, &volume).await?, describe)
            }
            Self::RemoveDisk { name, volume, force } => {
                let meant = api.attachment(&name).await?.meant();
                if !force {
                    check_unwritten(api, &name, std::slice::from_ref(&volume)).await?;
                }
                let rest = api.meaning(meant).forcing(force).remove_disk(&name, &volume).await?;
                warn_of_lost_writes(api, &[volume]).await;
                out.show(&rest, describe)
            }
            Self::Connect { name, volume, connection, host, device, no_hold_writes } => {
                let hold_writes = no_hold_writes.then_some(false);
                let new =
                    NewConnection { name: connection, attachment: name, host, device, hold_writes };
                let connected = api.connect(&volume, &new).await?;
                out.show(&connected, |it| it.device.as_ref().unwrap_or(&it.export).clone())
            }
            Self::Disconnect { volume, connection } => {
                disconnect(api, &volume, &connection).await?;
                warn_of_lost_writes(api, std::slice::from_ref(&volume)).await;
                out.done(format!("{volume} has no connection {connection}"))
            }
        }
    }
}

/// A detach fences a guest for good: attaching again gives the disk another socket.
async fn check_unwritten(api: &Client, vm: &str, volumes: &[String]) -> Result<(), Error> {
    // The attachment has just gone, or the controller is of release 0.3.0.
    let Some(mut written) = if_found(api.written_disks(vm).await)? else { return Ok(()) };
    written.volumes.retain(|it| volumes.contains(it));
    match written.volumes.is_empty() {
        true => Ok(()),
        false => Err(Error::Conflict(format!(
            "{vm} is writing to {}. Stop the guest, or unplug the disk. To take it away all the same, \
             add --force",
            written.volumes.join(", ")
        ))),
    }
}

/// The detach is done, so it does not fail for want of a history.
async fn warn_of_lost_writes(api: &Client, volumes: &[String]) {
    for volume in volumes {
        let events = api.history(volume).await.map(|it| it.events).unwrap_or_default();
        let last = events.iter().rfind(|it| it.change == baton_api::Change::Owner);
        if let Some(last) =
            last.filter(|it| it.reason.ends_with(baton_api::LAST_WRITES_UNCONFIRMED))
        {
            eprintln!("warning: {volume} was {}", last.reason);
        }
    }
}

/// Names the connection's id, or else 0, so that a late copy of the call spares a later one.
async fn disconnect(api: &Client, volume: &str, name: &str) -> Result<(), Error> {
    let vm = match if_found(api.volume(volume).await)?.and_then(|it| it.attachment) {
        Some(vm) => if_found(api.attachment(&vm).await)?,
        None => None,
    };
    let mut connections = vm.iter().flat_map(|it| &it.connections);
    let found = connections.find(|it| it.volume == volume && it.name == name);
    let end = async |meant| api.meaning(meant).disconnect(volume, name).await;
    let is_changed = |it: &baton_api::Error| it.code() == Some(Code::Changed);
    let mut answer = end(found.map_or(Meant::id(0), Connection::meant)).await;
    if found.is_none() && answer.as_ref().is_err_and(is_changed) {
        // A connection from before a salvage is of the old volume, which has another name now.
        for old in api.all::<Attachment>().await?.iter().flat_map(|it| &it.connections) {
            if answer.as_ref().is_err_and(is_changed)
                && old.name == name
                && let Some(its) = if_found(api.volume(&old.volume).await)?
                && its.former_name.as_deref() == Some(volume)
            {
                answer = end(old.meant()).await;
            }
        }
    }
    Ok(answer?)
}

fn describe(attachment: &Attachment) -> String {
    let facts = [
        ("name", attachment.name.clone()),
        ("host", attachment.host.clone()),
        ("migration", or_dash(attachment.migration.as_ref())),
    ];
    let uris = attachment.volumes.iter().filter_map(|volume| attachment.exports.get(volume));
    let exports = uris.map(|uri| ("export", uri.clone()));
    let connections = attachment.connections.iter().map(
        |Connection { name, volume, host, is_closed, .. }| {
            (
                "connection",
                format!("{volume} {name} on {host}{}", if *is_closed { ", closed" } else { "" }),
            )
        },
    );
    fields(facts.into_iter().chain(exports).chain(connections))
}

impl Row for Attachment {
    const HEADER: &[&str] = &["NAME", "HOST", "VOLUMES", "MIGRATION"];

    fn cells(&self) -> Vec<String> {
        let migration = or_dash(self.migration.as_ref());
        let host = format!("{}{}", self.host, if self.unconfirmed { " (unconfirmed)" } else { "" });
        vec![self.name.clone(), host, self.volumes.join(","), migration]
    }
}
