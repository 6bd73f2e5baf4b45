//! `baton node drive`

use std::time::{Duration, Instant};

use baton_api::{CatalogState, Client, Drive, DriveState, Meant, NewDrive, Node};
use serde::Serialize;

use crate::error::Error;
use crate::output::{Output, Row, or_dash};
use crate::size;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a node's drives, or every node's
    #[command(alias = "ls")]
    List { node: Option<String> },
    /// Add an empty folder or a blank block device, or put one in the place of a failed drive
    Add {
        #[command(flatten)]
        which: Which,
        /// Empty a drive that was written off, though it may hold the last copy of some blocks
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Move all that a drive holds to the node's other drives
    Drain {
        #[command(flatten)]
        which: Which,
        /// Stop waiting after this long; the drain goes on [default: wait until it is done]
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u64>,
    },
    /// End a drain, and use the drive again
    Undrain(Which),
    /// Forget a drive that is drained or has failed, so that it can be taken out
    Remove(Which),
    /// Let a node give up the drives or shards that it can't read, though they may hold a last copy
    WriteOff {
        node: String,
        /// Acknowledged writes may be lost for good
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
pub struct Which {
    node: String,
    /// The drive's path on that node
    path: String,
}

/// A drive, with the name of its node.
#[derive(Serialize)]
pub struct NodeDrive {
    node: String,
    #[serde(flatten)]
    drive: Drive,
    /// If not, this is as the node last reported it.
    node_up: bool,
}

impl Verb {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let (drives, node) = match self {
            Self::List { node: None } => return out.list(of_all(&api.all::<Node>().await?)),
            Self::List { node: Some(node) } => match api.node(&node).await? {
                Node { up: true, .. } => (api.drives(&node).await?, node),
                down => return out.list(of_all(&[down])),
            },
            Self::Add { which: Which { node, path }, accept_data_loss } => {
                (api.add_drive(&node, &NewDrive { path, accept_data_loss }).await?, node)
            }
            Self::Drain { which, timeout } => (drain(api, out, &which, timeout).await?, which.node),
            Self::Undrain(Which { node, path }) => (api.undrain_drive(&node, &path).await?, node),
            Self::Remove(Which { node, path }) => (api.remove_drive(&node, &path).await?, node),
            // A rebuild of the catalog may be waiting for it.
            Self::WriteOff { node, .. } if api.status().await?.catalog == CatalogState::Old => {
                let meant = match api.wanted_write_off(&node).await {
                    Ok(wanted) => Meant::id(wanted.map_or(0, |it| it.id)),
                    Err(error) if error.is_retryable() => return Err(error.into()),
                    // A controller of release 0.4.0 can't say.
                    Err(_) => Meant::default(),
                };
                (api.meaning(meant).write_off(&node).await?, node)
            }
            Self::WriteOff { node, .. } => match api.node(&node).await?.write_off {
                Some(wanted) => (api.meaning(Meant::id(wanted.id)).write_off(&node).await?, node),
                None => (api.drives(&node).await?, node),
            },
        };
        out.list(of(&node, true, &drives).collect())
    }
}

pub fn of_all(nodes: &[Node]) -> Vec<NodeDrive> {
    nodes.iter().flat_map(|node| of(&node.name, node.up, &node.drives)).collect()
}

fn of(node: &str, node_up: bool, drives: &[Drive]) -> impl Iterator<Item = NodeDrive> {
    drives.iter().map(move |drive| NodeDrive { node: node.into(), drive: drive.clone(), node_up })
}

async fn drain(
    api: &Client,
    out: Output,
    Which { node, path }: &Which,
    timeout_s: Option<u64>,
) -> Result<Vec<Drive>, Error> {
    let (mut drives, began) = (api.drain_drive(node, path).await?, Instant::now());
    let bar = out.progress(format!("draining {path}"), 0, "{bytes} of {total_bytes}");
    let mut most = 0;
    loop {
        let is_it = |it: &&Drive| std::path::Path::new(&it.path) == std::path::Path::new(path);
        let left = match drives.iter().find(is_it) {
            Some(Drive { state: DriveState::Drained, .. }) => break,
            None => return Err(Error::Conflict(format!("node {node} no longer lists {path}"))),
            Some(Drive { state: state @ (DriveState::Active | DriveState::Failed), .. }) => {
                return Err(Error::Conflict(format!("the drain has ended, with {path} {state}")));
            }
            Some(drive) => drive.used_bytes + drive.log_bytes,
        };
        most = left.max(most);
        bar.set_length(most);
        bar.set_position(most - left);
        if timeout_s.is_some_and(|timeout_s| began.elapsed().as_secs() >= timeout_s) {
            return Err(Error::Unfinished(format!(
                "still draining {path}, with {} left; repeat this to go on waiting",
                size::show(left)
            )));
        }
        tokio::time::sleep(POLL).await;
        drives = api.drives(node).await?;
    }
    bar.finish_and_clear();
    Ok(drives)
}

impl Row for NodeDrive {
    const HEADER: &[&str] =
        &["NODE", "DRIVE", "STATE", "USED", "LOG", "CAPACITY", "LATENCY", "ERRORS"];

    fn cells(&self) -> Vec<String> {
        let Self { node, drive, node_up } = self;
        vec![
            node.clone(),
            drive.path.clone(),
            format!("{}{}", if *node_up { "" } else { "was " }, drive.state),
            size::show(drive.used_bytes),
            size::show(drive.log_bytes),
            size::show(drive.capacity_bytes),
            or_dash(node_up.then(|| format!("{:.2} ms", drive.latency_us as f64 / 1000.0))),
            drive.errors.to_string(),
        ]
    }
}
