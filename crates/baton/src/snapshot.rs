//! `baton snapshot`

use std::cmp::Reverse;
use std::path::PathBuf;

use baton_api::{Client, Meant, Snapshot, SnapshotDisk, SnapshotExport};

use crate::backup::{self, Backup};
use crate::error::Error;
use crate::output::{Output, Row, fields, or_dash, table};
use crate::remote::{Remote, if_found, unless_changed};
use crate::size;

const EXAMPLES: &str = "\
Examples:
  baton snapshot create monday --attachment db
  baton snapshot create base debian-12
  baton snapshot list --by-space
  baton snapshot show monday
  baton volume create web-root --from base --size 20G
  baton snapshot export tuesday --host h1 --since monday
  baton snapshot unexport tuesday --host h1
  baton snapshot backup monday /backups/db --host h1
  baton snapshot backup tuesday /backups/db --host h1 --since monday
  baton snapshot verify /backups/db/db-data@tuesday.qcow2
  baton volume import restored /backups/db/db-data@tuesday.qcow2 --host h1
  baton volume revert db-data --to monday
  baton snapshot delete monday";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Snapshots {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    #[command(flatten)]
    Cluster(ClusterVerb),
    /// Check a chain of backups against its sums, as a restore does; this needs no cluster
    Verify {
        /// The chain's last file
        file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum ClusterVerb {
    /// Snapshot a volume, or a VM's disks at one instant; no data is copied and no I/O pauses
    Create {
        name: String,
        /// One volume, or several of one attachment
        #[arg(required_unless_present = "attachment", value_delimiter = ',')]
        volumes: Vec<String>,
        /// All of this VM's disks
        #[arg(long, value_name = "VM", conflicts_with = "volumes")]
        attachment: Option<String>,
    },
    /// List every snapshot
    #[command(alias = "ls")]
    List {
        /// Put first those that hold the most room alone
        #[arg(long)]
        by_space: bool,
    },
    /// Show a snapshot, with the space that it holds alone and its exports
    #[command(alias = "get")]
    Show { name: String },
    /// Delete a snapshot that is not exported; its clones live on
    #[command(alias = "rm")]
    Delete { name: String },
    /// Serve a snapshot read-only over NBD, on any host
    Export {
        name: String,
        #[arg(long)]
        host: String,
        /// Tell which blocks changed since this earlier snapshot, as qemu:dirty-bitmap:SNAPSHOT
        #[arg(long, value_name = "SNAPSHOT")]
        since: Option<String>,
    },
    /// Close a snapshot's exports on a host, even a dead one
    Unexport {
        name: String,
        #[arg(long)]
        host: String,
    },
    /// Write a snapshot to qcow2 files, whole or as the changes since an earlier one
    ///
    /// An incremental file has the earlier one as its backing file. To restore a chain, on this
    /// cluster or another, give its last file to `baton volume import`.
    Backup(Backup),
}

impl Snapshots {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::Cluster(verb) => self.remote.call(async |api, out| verb.run(api, out).await),
            Verb::Verify { file } => self.remote.run(async |out| backup::verify(&file, out).await),
        }
    }
}

impl ClusterVerb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        match self {
            Self::Create { name, volumes, attachment } => {
                let volumes = match attachment {
                    Some(attachment) => api.attachment(&attachment).await?.volumes,
                    None => volumes,
                };
                out.one(api.take_snapshot(&name, &volumes).await?)
            }
            Self::List { by_space } => {
                let mut snapshots = api.all::<Snapshot>().await?;
                if by_space {
                    snapshots.sort_by_key(|it| Reverse(it.held_bytes()));
                }
                out.list(snapshots)
            }
            Self::Show { name } => out.show(&api.snapshot(&name).await?, describe),
            Self::Delete { name } => {
                match if_found(api.snapshot(&name).await)? {
                    Some(snapshot) => api.meaning(snapshot.meant()).delete_snapshot(&name).await?,
                    None => unless_changed(api.meaning(Meant::id(0)).delete_snapshot(&name).await)?,
                }
                out.done(format!("{name} is deleted"))
            }
            Self::Export { name, host, since } => {
                let export = api.export_snapshot(&name, &host, since.as_deref()).await?;
                out.show(&export, |export| fields(uris(export)))
            }
            Self::Unexport { name, host } => {
                let snapshot = if_found(api.snapshot(&name).await)?;
                for export in snapshot.iter().flat_map(|it| &it.exported) {
                    if export.host == host {
                        api.meaning(export.meant()).unexport_snapshot(&name, &host).await?;
                    }
                }
                out.done(format!("{name} is no longer exported on {host}"))
            }
            Self::Backup(backup) => backup.run(api, out).await,
        }
    }
}

fn describe(snapshot: &Snapshot) -> String {
    let facts = [
        ("name", snapshot.name.clone()),
        ("created", snapshot.created.clone()),
        ("holds alone", or_dash(snapshot.held_bytes().map(size::show))),
    ];
    let facts = fields(facts.into_iter().chain(snapshot.exported.iter().flat_map(uris)));
    format!("{facts}\n\n{}", table(&snapshot.disks))
}

fn uris(export: &SnapshotExport) -> impl Iterator<Item = (&'static str, String)> {
    let SnapshotExport { host, since, exports, .. } = export;
    let since = since.as_ref().map(|since| format!(", since {since}")).unwrap_or_default();
    exports.values().map(move |uri| ("export", format!("{uri} (on {host}{since})")))
}

impl Row for Snapshot {
    const HEADER: &[&str] = &["NAME", "CREATED", "VOLUMES", "HOLDS ALONE", "EXPORTED ON"];

    fn cells(&self) -> Vec<String> {
        let mut hosts: Vec<_> = self.exported.iter().map(|export| export.host.as_str()).collect();
        hosts.dedup();
        vec![
            self.name.clone(),
            self.created.clone(),
            self.volumes.join(","),
            or_dash(self.held_bytes().map(size::show)),
            or_dash((!hosts.is_empty()).then(|| hosts.join(","))),
        ]
    }
}

impl Row for SnapshotDisk {
    const HEADER: &[&str] = &["VOLUME", "SIZE", "HOLDS ALONE"];

    fn cells(&self) -> Vec<String> {
        let held = or_dash(self.held_bytes.map(size::show));
        vec![self.volume.clone(), size::show(self.size_bytes), held]
    }
}
