//! `baton cert`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use baton_api::{Authority, Certificate, Client, NewRevocation, Revocation};
use baton_proto::{Identity, Role};

use crate::error::Error;
use crate::install::{self, Paths};
use crate::output::{self, Output, Row};
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton cert list
  baton cert authority | tee ca.pem
  baton cert metrics-token | tee /etc/prometheus/baton-token
  baton cert replace-authority
  baton cert revoke host h7
  baton cert revoked
  baton cert issue node n4 --authority /var/lib/baton/credentials/control --out n4
  baton cert etcd";

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a forced replacement waits for the members that are running.
const FORCE_AFTER_S: u64 = 15;
const WAIT_S: u64 = 120;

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
    /// List every member's certificate
    #[command(alias = "ls")]
    List,
    /// Print the ca.pem that the API's clients should trust
    Authority,
    /// Print a token with which Prometheus can read every member's metrics, and do nothing else
    MetricsToken,
    /// Make a new authority, certify every member anew, and retire the old one
    ///
    /// The old one is accepted until the last member has been certified. If a replacement is under
    /// way, this waits for that one. With --force it ends that one, and then makes another.
    ReplaceAuthority {
        /// Retire the old one at the timeout, and so shut out the members that are away
        #[arg(long)]
        force: bool,
        /// Stop waiting after this long; the replacement goes on [default: 120, or 15 with --force]
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u64>,
    },
    /// Refuse a member from now on; its name can't be used again
    ///
    /// A node's copies are given up, so this is refused if one may be the last of some write, or if a
    /// volume could never go on without it. `baton node remove` moves them away first.
    Revoke {
        /// node, host or control
        role: Role,
        name: String,
        /// Revoke a node at once, whatever is lost with it
        #[arg(long)]
        accept_data_loss: bool,
        /// Take a name that the cluster has never met, such as one of `baton cert issue`
        #[arg(long)]
        in_advance: bool,
    },
    /// List the members that are revoked
    Revoked,
    /// Make a member's credentials on a controller's machine, for when `baton invite` can't run
    Issue {
        /// node, host or control
        role: Role,
        /// As in its config file
        name: String,
        /// A controller's credentials, with their ca.key
        #[arg(long, value_name = "FOLDER")]
        authority: PathBuf,
        /// Where to write them
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Make this controller's credentials for etcd anew, from etcd's ca.key or else a new one
    Etcd(Paths),
}

impl Certs {
    pub fn run(self) -> Result<(), Error> {
        let remote = self.remote;
        match self.verb {
            Verb::List => remote.call(async |api, out| out.list(api.all::<Certificate>().await?)),
            Verb::Authority => remote.call(async |api, out| {
                out.show(&api.authority().await?, |authority| authority.pem.trim_end().into())
            }),
            Verb::MetricsToken => remote.call(async |api, out| {
                out.show(&api.metrics_token().await?, |it| it.token.clone())
            }),
            Verb::ReplaceAuthority { force, timeout } => {
                let timeout = timeout.unwrap_or(if force { FORCE_AFTER_S } else { WAIT_S });
                remote.call(async |api, out| {
                    replace(api, out, force, Duration::from_secs(timeout)).await
                })
            }
            Verb::Revoke { role, name, accept_data_loss, in_advance } => {
                let new = NewRevocation { role: role.into(), name, accept_data_loss, in_advance };
                remote.call(async |api, out| out.one(api.revoke(&new).await?))
            }
            Verb::Revoked => remote.call(async |api, out| out.list(api.all::<Revocation>().await?)),
            Verb::Issue { role, name, authority, out } => {
                let identity = Identity::new(role, name);
                baton_net::Authority::load(&authority)?.issue_again(&identity, &out)?;
                output::print(&format!("{} holds the credentials of {identity}", out.display()))
            }
            Verb::Etcd(paths) => {
                install::reissue_for_etcd(&paths)?;
                output::print(
                    "Done. Restart etcd and the controller, on all their machines together.",
                )
            }
        }
    }
}

async fn replace(api: &Client, out: Output, force: bool, timeout: Duration) -> Result<(), Error> {
    let (mut api, present) = (api.clone(), api.authority().await?);
    let (mut old, mut away) = (present.replacing.unwrap_or(present.number), None);
    if force && present.replacing.is_some() {
        // The key that has leaked may be that of the replacement which is under way.
        away = Some(replace_one(&api, out, old, force, timeout, None).await?);
        // The chain of the next but one does not lead to the authority that this client began with.
        (api, old) = (api.under_authority(present.pem.as_bytes())?, present.number);
    }
    let away = replace_one(&api, out, old, force, timeout, away.as_deref()).await?;
    let (now, mut notes) = (wait_for_members(&api, &away).await?, String::new());
    if !away.is_empty() {
        notes += "\nThese were behind, and may need `baton invite --again`: ";
        notes += &away.join(", ");
    }
    let lagging: Vec<_> = now.behind.iter().filter(|it| !away.contains(it)).cloned().collect();
    if !lagging.is_empty() {
        notes += "\nThese accept the old one until they reach a controller: ";
        notes += &lagging.join(", ");
    }
    out.show(&now, |Authority { number, .. }| {
        format!(
            "Authority {number} has replaced authority {old}. Give the API's clients the new ca.pem, \
             from `baton cert authority`, and Prometheus a new `baton cert metrics-token`.{notes}"
        )
    })
}

/// Returns the members that it has left behind. A short timeout cuts off none that is running, and
/// none but those that are `away`, if they are known.
async fn replace_one(
    api: &Client,
    out: Output,
    old: u32,
    force: bool,
    timeout: Duration,
    away: Option<&[String]>,
) -> Result<Vec<String>, Error> {
    let mut now = api.replace_authority(old).await?;
    let progress = out.progress(
        format!("replacing authority {old}"),
        now.behind.len() as u64,
        "{pos}/{len} members",
    );
    let start = Instant::now();
    let is_too_soon = |now: &Authority| {
        force && !now.running.is_empty() && start.elapsed().as_secs() < FORCE_AFTER_S
            || away.is_some_and(|away| awaits_others(now, away, start))
    };
    while now.replacing == Some(old) && (start.elapsed() < timeout || is_too_soon(&now)) {
        progress
            .set_position(progress.length().unwrap_or(0).saturating_sub(now.behind.len() as u64));
        tokio::time::sleep(POLL_INTERVAL).await;
        now = api.authority().await?;
    }
    progress.finish_and_clear();
    if now.replacing != Some(old) {
        return Ok(Vec::new());
    } else if !force && now.behind.is_empty() {
        return Err(Error::Unfinished(format!(
            "authority {old} is still accepted, until a majority of the nodes has saved the \
             cluster's records under the new one: see `baton status`"
        )));
    } else if !force {
        return Err(Error::Unfinished(format!(
            "authority {old} is still accepted, for the sake of {}. Start them, revoke those that \
             are gone for good, or shut them out with --force",
            now.behind.join(", ")
        )));
    }
    api.retire_authority(old).await?;
    Ok(now.behind)
}

/// Each member accepts a retired authority until it has been told.
async fn wait_for_members(api: &Client, away: &[String]) -> Result<Authority, Error> {
    let start = Instant::now();
    loop {
        let now = api.authority().await?;
        if !awaits_others(&now, away, start) {
            return Ok(now);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn awaits_others(now: &Authority, away: &[String], since: Instant) -> bool {
    since.elapsed().as_secs() < FORCE_AFTER_S && now.behind.iter().any(|it| !away.contains(it))
}

impl Row for Certificate {
    const HEADER: &[&str] = &["NAME", "ROLE", "AUTHORITY", "EXPIRES"];

    fn cells(&self) -> Vec<String> {
        let expires = jiff::Timestamp::from_second(self.expires_s.cast_signed()).ok();
        let expires = expires.filter(|_| self.expires_s > 0);
        let expires = if self.revoked { "revoked".into() } else { output::or_dash(expires) };
        vec![self.name.clone(), self.role.to_string(), self.authority.to_string(), expires]
    }
}

impl Row for Revocation {
    const HEADER: &[&str] = &["REVOKED", "ROLE"];

    fn cells(&self) -> Vec<String> {
        vec![self.name.clone(), self.role.to_string()]
    }
}
