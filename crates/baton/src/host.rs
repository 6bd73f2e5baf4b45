//! `baton host`

use baton_api::Host;
use baton_proto::Role;

use crate::error::Error;
use crate::output::Row;
use crate::remote::Remote;
use crate::role;

const EXAMPLES: &str = "\
Examples:
  baton host run --config /etc/baton/host.toml
  baton host list";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Hosts {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List every host
    #[command(alias = "ls")]
    List,
    /// Show one host
    #[command(alias = "get")]
    Show { name: String },
    #[command(flatten)]
    Process(role::Verb),
}

impl Hosts {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::List => self.remote.call(async |api, out| out.list(api.all::<Host>().await?)),
            Verb::Show { name } => {
                self.remote.call(async |api, out| out.one(api.host(&name).await?))
            }
            Verb::Process(verb) => verb.run(Role::Host),
        }
    }
}

impl Row for Host {
    const HEADER: &[&str] = &["NAME", "STATE"];

    fn cells(&self) -> Vec<String> {
        vec![self.name.clone(), if self.up { "up" } else { "down" }.into()]
    }
}
