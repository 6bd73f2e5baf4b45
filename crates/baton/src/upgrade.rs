//! `baton upgrade`

use std::time::{Duration, Instant};

use baton_api::{Build, Client, Role, VersionGroup, Versions};
use baton_proto::Version;
use serde::Serialize;

use crate::error::Error;
use crate::output::{Output, Row, or_dash, table};
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton upgrade status
  baton upgrade finalise
  baton upgrade finalise --without n3      # if n3 is dead";

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A member that is connected hears of a finalisation within a second.
const PATIENCE: Duration = Duration::from_secs(30);
/// How many members of each role a summary names.
const NAMES_MAX: usize = 8;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Upgrade {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Show the cluster's version, and what each member runs
    Status,
    /// Start what is new in the release that every member runs. No member can be rolled back after it
    #[command(alias = "finalize")]
    Finalise {
        /// [default: the newest that a member knows; with --without, while the cluster waits, the oldest that is served]
        version: Option<u8>,
        /// Pass over a member that is dead. It follows if it returns on a release that knows the version
        #[arg(long, value_name = "NAME")]
        without: Vec<String>,
    },
}

impl Upgrade {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::Status => {
                self.remote.call(async |api, out| out.show(&api.versions().await?, describe))
            }
            Verb::Finalise { version, without } => {
                self.remote.call(async |api, out| finalise(api, out, version, &without).await)
            }
        }
    }
}

async fn finalise(
    api: &Client,
    out: Output,
    version: Option<u8>,
    without: &[String],
) -> Result<(), Error> {
    let before = api.versions().await?;
    // To end a wait must not also end the chance to roll back.
    let ends_wait = !without.is_empty() && !Version(before.cluster).is_served();
    let version = version.or(ends_wait.then_some(Version::OLDEST_SERVED.0));
    let version = version.or(builds(&before).map(|it| it.newest).max()).unwrap_or(before.cluster);
    let (mut now, start) = (api.finalise(version, without).await?, Instant::now());
    while builds(&now).any(|build| build.in_force < version) {
        if start.elapsed() > PATIENCE {
            return Err(Error::Unfinished(format!(
                "version {version} is final, but some members have yet to record it: see `baton status`"
            )));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        now = api.versions().await?;
    }
    let already = if before.cluster == now.cluster { " already" } else { "" };
    out.show(&now, |now| format!("The cluster is{already} at version {}.", now.cluster))
}

fn builds(versions: &Versions) -> impl Iterator<Item = &Build> {
    versions.groups.iter().filter_map(|group| group.build.as_ref())
}

fn by_role(group: &VersionGroup) -> [(Role, &[String]); 3] {
    [(Role::Control, &group.controllers), (Role::Node, &group.nodes), (Role::Host, &group.hosts)]
}

fn describe(versions: &Versions) -> String {
    let mut members = Vec::new();
    for group in &versions.groups {
        for (role, names) in by_role(group) {
            members.extend(names.iter().map(|name| Member { name, role, build: &group.build }));
        }
    }
    format!("The cluster is at version {}.\n\n{}", versions.cluster, table(&members))
}

#[derive(Serialize)]
struct Member<'a> {
    name: &'a str,
    role: Role,
    build: &'a Option<Build>,
}

impl Row for Member<'_> {
    const HEADER: &'static [&'static str] = &["NAME", "ROLE", "RELEASE", "KNOWS", "SPEAKS"];

    fn cells(&self) -> Vec<String> {
        [vec![self.name.into(), self.role.to_string()], cells(self.build)].concat()
    }
}

impl Row for VersionGroup {
    const HEADER: &[&str] = &["RELEASE", "KNOWS", "SPEAKS", "CONTROLLERS", "NODES", "HOSTS"];

    fn cells(&self) -> Vec<String> {
        let names = by_role(self).map(|(_, names)| match names.len() {
            0 => "-".into(),
            1..=NAMES_MAX => names.join(" "),
            count => format!("{count}: {} …", names[..NAMES_MAX / 2].join(" ")),
        });
        [cells(&self.build), names.into()].concat()
    }
}

fn cells(build: &Option<Build>) -> Vec<String> {
    let build = build.as_ref();
    let release = build.map_or("(not connected)", |it| &it.release).into();
    vec![release, or_dash(build.map(|it| it.newest)), or_dash(build.map(|it| it.in_force))]
}
