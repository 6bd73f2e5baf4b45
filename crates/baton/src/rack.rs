//! `baton rack`

use baton_api::{Client, Node, NodeMode, RackDrain};

use crate::error::Error;
use crate::node;
use crate::output::Output;
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton rack drain r2 --window 1h      # then restart its nodes, and
  baton rack undrain r2";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Racks {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Move the targets off all of a rack's nodes, so that they can be stopped together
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
    /// End the drain and its window, and wait until the rack's replicas have caught up
    Undrain {
        name: String,
        /// Stop waiting for a node after this long; the rack is undrained all the same
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u64,
    },
}

fn seconds(text: &str) -> Result<u64, String> {
    text.parse().or_else(|_| crate::backups::parse_time(text).map(|it| it.as_secs()))
}

impl Racks {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| self.verb.run(api, out).await)
    }
}

impl Verb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let mut done = Vec::new();
        match self {
            Self::Drain { name, window, timeout } => {
                // The API goes node by node, so its refusal could leave some of them drained.
                let mut nodes = api.all::<Node>().await?;
                nodes.retain(|it| it.rack == name && it.mode == NodeMode::Active);
                node::check_stop(api, &Vec::from_iter(nodes.into_iter().map(|it| it.name))).await?;
                for node in api.drain_rack(&name, RackDrain { window_s: window }).await?.nodes {
                    done.push(node::await_drain(api, out, node, timeout).await?);
                }
            }
            Self::Undrain { name, timeout } => {
                for node in api.undrain_rack(&name).await?.nodes {
                    done.push(node::await_catch_up(api, out, node, timeout).await?);
                }
            }
        }
        out.list(done)
    }
}
