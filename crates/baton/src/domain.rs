//! `baton rack` and `baton zone`

use baton_api::{Client, Domain, Node, NodeMode, RackDrain};

use crate::error::Error;
use crate::node;
use crate::output::Output;
use crate::remote::Remote;

/// For the subcommand `kind`, which is `rack` or `zone`.
pub fn examples(kind: &str, name: &str) -> String {
    format!(
        "Examples:
  baton {kind} can-stop {name}
  baton {kind} drain {name} --window 1h      # before its nodes restart
  baton {kind} undrain {name}                # once they are back"
    )
}

#[derive(clap::Args)]
pub struct Domains {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Say whether every volume could do without all of its nodes now: exit code 0 if so, and 4 if not
    CanStop { name: String },
    /// Move the targets off all of its nodes, so that they can be stopped together
    ///
    /// This is refused if a volume would lose its majority.
    Drain {
        name: String,
        /// Rebuild none of their replicas for this long, such as 90m, though they are away [default: `grace_s`]
        #[arg(long, value_name = "TIME", value_parser = seconds)]
        window: Option<u64>,
        /// Stop waiting for a node after this long; the drain goes on
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        timeout: u64,
    },
    /// End the drain and its window, and wait until its replicas have caught up
    Undrain {
        name: String,
        /// Stop waiting for a node after this long; it is undrained all the same
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u64,
    },
}

pub fn seconds(text: &str) -> Result<u64, String> {
    text.parse().or_else(|_| crate::backups::parse_time(text).map(|it| it.as_secs()))
}

impl Domains {
    pub fn run(self, kind: Domain) -> Result<(), Error> {
        self.remote.call(async |api, out| self.verb.run(kind, api, out).await)
    }
}

impl Verb {
    async fn run(self, kind: Domain, api: &Client, out: Output) -> Result<(), Error> {
        let mut done = Vec::new();
        match self {
            Self::CanStop { name } => {
                let nodes = nodes_in(kind, &name, api, |it| it != NodeMode::Removed).await?;
                if nodes.is_empty() {
                    return Err(Error::NotFound(format!(
                        "no node is in {} {name}: see `baton node list`",
                        kind.noun()
                    )));
                }
                node::check_stop(api, &nodes).await?;
                return out.done(format!("{} {name} can be stopped now", kind.noun()));
            }
            Self::Drain { name, window, timeout } => {
                // The API goes node by node, so its refusal could leave some of them drained.
                let nodes = nodes_in(kind, &name, api, |it| it == NodeMode::Active).await?;
                node::check_stop(api, &nodes).await?;
                for node in
                    api.drain_domain(kind, &name, RackDrain { window_s: window }).await?.nodes
                {
                    done.push(node::await_drain(api, out, node, timeout).await?);
                }
            }
            Self::Undrain { name, timeout } => {
                for node in api.undrain_domain(kind, &name).await?.nodes {
                    done.push(node::await_catch_up(api, out, node, timeout).await?);
                }
            }
        }
        out.list(done)
    }
}

async fn nodes_in(
    kind: Domain,
    name: &str,
    api: &Client,
    counts: impl Fn(NodeMode) -> bool,
) -> Result<Vec<String>, Error> {
    let mut nodes = api.all::<Node>().await?;
    nodes.retain(|it| kind.of(it.zone.as_deref(), &it.rack) == Some(name) && counts(it.mode));
    Ok(nodes.into_iter().map(|it| it.name).collect())
}

/// How a table names a rack.
pub fn path(zone: Option<&str>, rack: &str) -> String {
    zone.map_or_else(|| rack.into(), |zone| format!("{zone}/{rack}"))
}
