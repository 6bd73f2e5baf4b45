//! `baton init`, `invite` and `join`: from an installed package to a running member.

mod etcd;
mod machine;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use baton_api::{Client, ControllerSecrets, JoinOptions, JoinToken, NewInvitation};
use baton_net::{Authority, Credentials, Key, Trust, unix_s};
use baton_proto::Role;
use baton_proto::Version;
use baton_proto::admin::Certificates;
use rand::distr::{Alphanumeric, SampleString};

use self::etcd::Etcd;
pub use self::machine::Paths;
use self::machine::{Machine, Options};
use crate::error::Error;
use crate::output;
use crate::remote::{self, Remote};

const TOKEN_CHARS: usize = 40;
/// How long a controller that has just been started may take to answer.
const START_PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton init m1 --address 10.0.0.1 --as node,host
  baton init c1 --address 10.0.0.1 --etcd")]
pub struct Init {
    /// This machine's name in the cluster
    name: String,
    /// The address at which the other machines reach this one
    #[arg(long)]
    address: IpAddr,
    /// What else it runs, besides the first controller: node, host or both
    #[arg(long = "as", value_name = "ROLES", value_delimiter = ',')]
    roles: Vec<Role>,
    /// Keep the catalog in etcd, on each controller's machine, so that there can be several
    // What it gains and costs, and so why it is off: `etcd` in the controller's `Config`, and
    // journal/catalog.md.
    #[arg(long)]
    etcd: bool,
    /// Found only etcd anew, on a controller, because most of its members have lost their data
    #[arg(long, requires = "etcd", conflicts_with = "roles")]
    again: bool,
    #[command(flatten)]
    options: Options,
}

impl Init {
    pub fn run(self) -> Result<(), Error> {
        let mut machine = Machine::new(self.name, self.address, self.options)?;
        if self.again {
            Etcd::on(&machine)?.found_again()?;
            return output::print(
                "Founded an empty etcd. Run `baton catalog rebuild`, and then, for each other \
                 controller, `baton invite NAME --as control --again` and `join`.",
            );
        }
        let mut roles = vec![Role::Control];
        roles.extend(self.roles.into_iter().filter(|role| *role != Role::Control));
        roles.iter().try_for_each(|&role| machine.paths().check_unused(role))?;
        let etcd = self.etcd.then(|| Etcd::on(&machine)).transpose()?;

        let authority = Authority::generate()?;
        let token = |holder: &str| {
            [(holder.into(), Alphanumeric.sample_string(&mut rand::rng(), TOKEN_CHARS))].into()
        };
        for &role in &roles {
            authority.issue(&machine.identity(role), machine.paths().credentials(role))?;
        }
        let urls = etcd.as_ref().map(Etcd::found).transpose()?.unwrap_or_default();
        let controller = machine.configure_controller(
            token("admin"),
            token("dashboard"),
            urls,
            Some(Version::NEWEST),
        )?;
        for &role in &roles[1..] {
            machine.configure_member(role, &[controller.to_string()], None)?;
        }
        if machine.start(&roles)? {
            wait_for_api(machine.paths())?;
        }
        output::print(&format!(
            "Founded cluster {}. Its API tokens are in {}.\nAdd machines with `baton invite`.",
            authority.cluster(),
            machine.paths().config(Role::Control).display(),
        ))
    }
}

fn wait_for_api(paths: &Paths) -> Result<(), Error> {
    let (api, token, ca) = paths.own_controller()?;
    let client = remote::client(&[api], &token, Some(&ca))?.retrying_for(START_PATIENCE);
    Ok(remote::runtime()?.block_on(client.authority()).map(drop)?)
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton invite m2 --as node,host
  baton invite h7 --as host --again
  baton invite m2 --withdraw")]
pub struct Invite {
    /// The name that the machine is to have in the cluster
    name: String,
    /// What it may run: any of node, host and control
    #[arg(
        long = "as",
        value_name = "ROLES",
        value_delimiter = ',',
        required_unless_present = "withdraw"
    )]
    roles: Vec<Role>,
    /// How long the token lasts, up to a day [default: 900]
    #[arg(long, value_name = "SECONDS")]
    valid_for: Option<u64>,
    /// Let it take a name that is in use, because it has lost its credentials or is shut out
    #[arg(long)]
    again: bool,
    /// Make the name's token useless instead
    #[arg(long, conflicts_with = "roles")]
    withdraw: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Invite {
    pub fn run(self) -> Result<(), Error> {
        let Self { name, roles, valid_for: valid_for_s, again, withdraw, remote } = self;
        remote.call(async |api, out| {
            if withdraw {
                api.withdraw_invitation(&name).await?;
                return out.done(format!("{name} has no invitation now"));
            }
            let roles = roles.into_iter().map(Into::into).collect();
            let invitation = api.invite(&NewInvitation { name, roles, valid_for_s, again }).await?;
            if !invitation.needed_by.is_empty() {
                eprintln!(
                    "These volumes can't do without that node's disks, so a machine that lacks them \
                     needs `join --accept-data-loss`: {}",
                    invitation.needed_by.join(", ")
                );
            }
            if !out.json {
                let minutes = invitation.expires_s.saturating_sub(unix_s()).div_ceil(60);
                eprintln!("Run this on that machine, as root, within {minutes} minutes:");
            }
            out.show(&invitation, |invitation| format!("baton join {}", invitation.token))
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton join m2:node+host@10.0.0.1:7400/5b0e19c2/c7a4f03d --rack r2")]
pub struct Join {
    /// From `baton invite`; other users can read it here, but not in the environment
    #[arg(env = "BATON_JOIN_TOKEN", hide_env_values = true, value_parser = crate::pasted::join_token)]
    token: JoinToken,
    /// The address at which the other machines reach this one [default: its route to the controller]
    #[arg(long)]
    address: Option<IpAddr>,
    /// Take a node's name though its old machine may have the last copy of some write
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    options: Options,
}

impl Join {
    pub fn run(self) -> Result<(), Error> {
        let Self { token, address: named_address, accept_data_loss, options } = self;
        let address = named_address.map_or_else(|| address_towards(token.api), Ok)?;
        let mut machine = Machine::new(token.name.clone(), address, options)?;
        let paths = &machine.paths().clone();
        let (has_data_of, has_disk) = (paths.address_of_own_node(), paths.disk_of_own_node());
        let terms = JoinOptions { has_data_of, has_disk, accept_data_loss };
        // A node may be refused, and no other role is then to have joined.
        let (node, others): (Vec<Role>, Vec<_>) =
            token.roles.iter().partition(|it| **it == Role::Node);
        token.roles.iter().try_for_each(|&role| machine.check_options(role, named_address))?;
        for role in node.into_iter().chain(others) {
            // A token must not overwrite another member's credentials, or another cluster's.
            let (folder, member) = (paths.credentials(role), machine.identity(role));
            let old = Credentials::load(&folder).ok();
            if old.as_ref().is_some_and(|old| *old.identity() != member) {
                paths.check_unused(role)?;
            }
            let joined = match ask_to_join(&token, role, &Key::open(&folder)?, terms) {
                // Another machine has had the name meanwhile, and this one's key is shut out.
                Err(Error::Api(error)) if error.code() == Some(baton_api::Code::Changed) => {
                    ask_to_join(&token, role, &Key::replace(&folder)?, terms)?
                }
                joined => joined?,
            };
            let cluster = Trust::parse(&joined.trusted)?.cluster();
            if old.is_some_and(|old| old.cluster() != cluster) {
                paths.check_unused(role)?;
            }
            Credentials::save(
                &folder,
                &Certificates { chain: joined.chain, trusted: joined.trusted },
            )?;
            if let Some(secrets) = &joined.secrets {
                Authority::from_pem(&secrets.authority)?.save(&folder)?;
            }
            if let Some(ControllerSecrets { etcd_authority: Some(pem), etcd, .. }) = &joined.secrets
                && paths.config(role).exists()
            {
                Etcd::rejoin(&machine, &Authority::from_pem(pem)?, etcd)?;
            }
            match joined.secrets {
                _ if role == Role::Node && paths.config(role).exists() => {
                    machine.ready_node(joined.former.as_ref())?
                }
                // One that joins again keeps its settings.
                _ if paths.config(role).exists() => {}
                Some(secrets) => add_controller(&machine, secrets)?,
                None => {
                    machine.configure_member(role, &joined.controllers, joined.former.as_ref())?
                }
            }
        }
        let has_started = machine.start(&token.roles)?;
        let roles: Vec<_> = token.roles.iter().map(|role| role.as_str()).collect();
        output::print(&format!("{} has joined, as {}.", token.name, roles.join(" and ")))?;
        match machine.unready_drives() {
            Some(advice) if has_started => return Err(Error::Unfinished(advice)),
            Some(advice) => eprintln!("note: {advice}"),
            None => {}
        }
        Ok(())
    }
}

/// Connecting a datagram socket picks a route, and sends nothing.
fn address_towards(controller: SocketAddr) -> Result<IpAddr, Error> {
    let socket = UdpSocket::bind(if controller.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(controller)?;
    Ok(socket.local_addr()?.ip())
}

fn ask_to_join(
    token: &JoinToken,
    role: Role,
    key: &Key,
    terms: JoinOptions,
) -> Result<baton_api::Joined, Error> {
    let authority =
        token.authority.parse().map_err(|_| Error::Usage(baton_api::BadToken.to_string()))?;
    let apis = [remote::url(token.api)];
    let client = Client::with_tls(&apis, "", baton_net::trusting_only(authority));
    let (name, secret) = (token.name.clone(), token.secret.clone());
    let join = baton_api::Join { role: role.into(), name, secret, request: key.request()? };
    let (runtime, start, mut said) = (remote::runtime()?, Instant::now(), String::new());
    loop {
        match runtime.block_on(client.join(&join, terms)) {
            // Only a controller that has answered is waited for, and not a wrong address.
            Err(baton_api::Error::Api(error))
                if error.retryable && start.elapsed() < START_PATIENCE =>
            {
                if error.message != said {
                    eprintln!("waiting: {}", error.message);
                    said = error.message;
                }
                std::thread::sleep(Duration::from_secs(1));
            }
            result => return result.map_err(|error| remote::explain(&apis, error.into())),
        }
    }
}

fn add_controller(machine: &Machine, secrets: ControllerSecrets) -> Result<(), Error> {
    let urls = match &secrets.etcd_authority {
        Some(authority) => {
            Etcd::on(machine)?.join(&Authority::from_pem(authority)?, &secrets.etcd)?
        }
        None => secrets.etcd,
    };
    machine.configure_controller(secrets.admin_tokens, secrets.read_tokens, urls, None).map(drop)
}

/// Issues this machine's credentials for etcd again, from the authority in its controller's
/// `etcd_credentials`, or from a new one if that has none.
pub fn reissue_for_etcd(paths: &Paths) -> Result<(), Error> {
    let config = paths.controller_config()?;
    let authority = match paths.etcd_client_credentials() {
        folder if folder.join("ca.key").exists() => Authority::load(folder)?,
        _ => etcd::new_authority()?,
    };
    etcd::issue(paths, &authority, &config.name, config.address)
}
