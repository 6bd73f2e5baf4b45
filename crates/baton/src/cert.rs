//! `baton cert`

use std::path::PathBuf;

use baton_api::Revocation;
use baton_net::Authority;
use baton_proto::{Identity, Role};

use crate::error::Error;
use crate::output::{self, Row};
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton cert authority ca
  baton cert issue node n1 --authority ca --out n1
  baton cert issue control c1 --authority ca --out c1 --also-named 10.0.0.1,baton.example.com
  baton cert revoke host h7";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Certs {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a new cluster's authority: ca.pem, and ca.key, which no member needs
    Authority { folder: PathBuf },
    /// Make one member's credentials: ca.pem, cert.pem and key.pem
    Issue {
        /// node, host or control
        role: Role,
        /// As in its config file
        name: String,
        /// The folder that `baton cert authority` made
        #[arg(long, value_name = "FOLDER")]
        authority: PathBuf,
        /// Where to write them
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
        /// The addresses and DNS names by which clients reach a controller's API
        #[arg(long, value_name = "NAME", value_delimiter = ',', required_if_eq("role", "control"))]
        also_named: Vec<String>,
    },
    /// Refuse a member from now on; its name can't be used again
    Revoke {
        /// node, host or control
        role: Role,
        name: String,
    },
    /// List the members that are revoked
    Revoked,
}

impl Certs {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::Authority { folder } => {
                let authority = Authority::generate()?;
                authority.save(&folder)?;
                let (folder, cluster) = (folder.display(), authority.cluster());
                output::print(&format!(
                    "{folder} holds the authority of cluster {cluster}. Keep ca.key off the \
                     cluster's machines: whoever has it can join as any member."
                ))
            }
            Verb::Issue { role, name, authority, out, also_named } => {
                let identity = Identity::new(role, name);
                Authority::load(&authority)?.issue(&identity, &also_named, &out)?;
                output::print(&format!("{} holds the credentials of {identity}", out.display()))
            }
            Verb::Revoke { role, name } => {
                self.remote.call(async |api, out| out.one(api.revoke(role.into(), &name).await?))
            }
            Verb::Revoked => {
                self.remote.call(async |api, out| out.list(api.all::<Revocation>().await?))
            }
        }
    }
}

impl Row for Revocation {
    const HEADER: &[&str] = &["REVOKED", "ROLE"];

    fn cells(&self) -> Vec<String> {
        vec![self.name.clone(), self.role.to_string()]
    }
}
