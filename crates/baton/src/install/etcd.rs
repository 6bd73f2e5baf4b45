//! A member of etcd beside each controller, from Debian's packages.
//!
//! etcd has an authority of its own, or it would take any host's certificate. Only controllers hold
//! its certificates, which don't expire, since nothing would renew them.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use baton_net::{Authority, CERTIFICATE_LIFE, unix_s};
use baton_proto::{Identity, Role};
use serde::Deserialize;
use tokio::net::TcpListener;

use super::machine::{Machine, Paths, run};
use crate::error::Error;
use crate::remote;

const SETTINGS: &str = "/etc/default/etcd";
const CREDENTIALS: &str = "/etc/etcd";
const DATA: &str = "/var/lib/etcd/baton";
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
const LIFE: Duration = CERTIFICATE_LIFE.saturating_mul(100);
/// etcd takes a while to start, and refuses a new member for a few seconds after the last one has come.
const PATIENCE: Duration = Duration::from_secs(60);
/// A member dials a peer that is down ten times a second.
const DIALLING_TIME: Duration = Duration::from_secs(2);

/// Sockets in the data folder, for a member that nobody else is to reach. etcd wants a port in each name.
const SOCKETS: [&str; 2] = ["client:0", "peer:0"];

pub struct Etcd<'a>(&'a Machine);

/// What `etcdctl member` prints.
#[derive(Deserialize)]
struct Members {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "ID")]
    id: u64,
    /// Empty until it has started.
    #[serde(default)]
    name: String,
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
    #[serde(default, rename = "clientURLs")]
    client_urls: Vec<String>,
}

impl<'a> Etcd<'a> {
    /// Checks that etcd is installed on the machine, and is not someone else's.
    pub fn on(machine: &'a Machine) -> Result<Self, Error> {
        let missing = "etcd is missing: `apt-get install etcd-server etcd-client`, and try again";
        run(Command::new("etcdctl").arg("version")).map_err(|_| Error::Usage(missing.into()))?;
        let settings = fs::read_to_string(machine.paths().at(SETTINGS)).unwrap_or_default();
        if settings.lines().any(|line| line.starts_with("ETCD_")) && !settings.contains(DATA) {
            return Err(Error::Conflict(format!(
                "{SETTINGS} sets up another etcd on this machine"
            )));
        }
        Ok(Self(machine))
    }

    /// Starts an etcd of one member, and returns its clients' URL.
    pub fn found(&self) -> Result<Vec<String>, Error> {
        issue(self.0.paths(), &new_authority()?, self.0.name(), self.0.address())?;
        self.start_alone()?;
        Ok(vec![self.url(CLIENT_PORT)])
    }

    /// Starts an empty etcd of one member, in place of one that is lost.
    pub fn found_again(&self) -> Result<(), Error> {
        let (name, paths) = (self.0.name(), self.0.paths());
        let config = paths.controller_config()?;
        if (config.name.as_str(), config.address) != (name, self.0.address()) || !self.is_set_up() {
            return Err(Error::Conflict(format!(
                "this machine has not had a member of etcd as {name}, at {}",
                self.0.address()
            )));
        }
        if self.etcdctl(&config.etcd, &["list"]).is_ok() || !self.is_blank() {
            return Err(Error::Conflict(format!(
                "etcd still runs, or has data here. If most members have theirs, mend this one with \
                 `baton invite {name} --as control --again`, and `join`. Otherwise stop them all, \
                 remove {}, and try again",
                paths.at(DATA).display()
            )));
        }
        if let Some(caller) = self.await_old_member()? {
            return Err(Error::Conflict(format!(
                "a member of etcd still runs at {caller}, and two etcds would differ. If most members \
                 have their data, mend this one with `baton invite {name} --as control --again`, and \
                 `join`. Otherwise stop them all, and try again"
            )));
        }
        self.start_alone()
    }

    /// A controller lists only the members that came before its own. But each member that runs keeps
    /// dialling all the others, so this takes the calls for ours.
    fn await_old_member(&self) -> Result<Option<IpAddr>, Error> {
        let address = SocketAddr::new(self.0.address(), PEER_PORT);
        remote::runtime()?.block_on(async {
            let listener = TcpListener::bind(address).await.map_err(|error| {
                Error::Conflict(format!(
                    "can't listen at {address}: {error}. Stop etcd, and try again"
                ))
            })?;
            let call = tokio::time::timeout(DIALLING_TIME, listener.accept()).await;
            Ok(call.ok().transpose()?.map(|(_, caller)| caller.ip()))
        })
    }

    fn start_alone(&self) -> Result<(), Error> {
        let member = format!("{}={}", self.0.name(), self.url(PEER_PORT));
        if self.is_blank() {
            self.set_data_aside()?;
            self.make_data(&member)?;
        }
        self.start(&[member])
    }

    /// Runs etcd until it has founded itself. The unit's settings never let it, or a member that had
    /// lost its data would found a second etcd beside the first.
    fn make_data(&self, member: &str) -> Result<(), Error> {
        let (paths, data) = (self.0.paths(), self.0.paths().at(DATA));
        baton_daemon::create_folder(&data)
            .and_then(|()| fs::set_permissions(&data, fs::Permissions::from_mode(0o700)))
            .map_err(Error::file(&data))?;
        // The package's folder may be gone too.
        paths.give(data.parent().expect("DATA has one"), "etcd")?;
        let [client, peer] = SOCKETS.map(|it| format!("unix://{it}"));
        // Neither program is to heed the operator's `ETCD_` and `ETCDCTL_` variables.
        let in_data = |program: &str| {
            let mut command = Command::new(program);
            command
                .current_dir(&data)
                .env_clear()
                .envs(std::env::var_os("PATH").map(|it| ("PATH", it)));
            command
        };
        let mut etcd = in_data("etcd");
        etcd.args(["--name", self.0.name(), "--data-dir", ".", "--initial-cluster", member])
            .args(["--initial-cluster-token", &format!("{:x}", rand::random::<u64>())])
            .args([
                "--initial-advertise-peer-urls",
                &self.url(PEER_PORT),
                "--listen-peer-urls",
                &peer,
            ])
            .args(["--advertise-client-urls", &client, "--listen-client-urls", &client])
            .args(["--logger", "zap", "--log-level", "error"]);
        if let Some(user) = paths.user("etcd")? {
            etcd.uid(user.uid()).gid(user.primary_group_id());
        }
        let failed = |error: std::io::Error| Error::Program("etcd".into(), error.to_string());
        let mut etcd = etcd.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().map_err(failed)?;
        let start = Instant::now();
        let health = loop {
            let health =
                run(in_data("etcdctl").args(["--endpoints", &client, "endpoint", "health"]));
            if health.is_ok() || start.elapsed() > PATIENCE || !matches!(etcd.try_wait(), Ok(None))
            {
                break health;
            }
        };
        let ended = etcd.kill().and_then(|()| etcd.wait_with_output()).map_err(failed)?;
        SOCKETS.iter().for_each(|socket| _ = fs::remove_file(data.join(socket)));
        health.map(drop).map_err(|error| {
            _ = fs::remove_dir_all(data.join("member"));
            Error::Program(
                "etcd".into(),
                format!("{}{error}", String::from_utf8_lossy(&ended.stderr)),
            )
        })
    }

    /// Even a start that is refused leaves an empty database, but no log.
    fn is_blank(&self) -> bool {
        fs::exists(self.0.paths().at(DATA).join("member/wal")).is_ok_and(|it| !it)
    }

    fn set_data_aside(&self) -> Result<(), Error> {
        let data = self.0.paths().at(DATA);
        if data.join("member").exists() {
            let aside = data.with_extension(format!("removed-{}", unix_s()));
            fs::rename(&data, aside).map_err(Error::file(&data))?;
        }
        Ok(())
    }

    fn is_set_up(&self) -> bool {
        fs::read_to_string(self.0.paths().at(SETTINGS)).is_ok_and(|it| it.contains(DATA))
    }

    /// Starts one more member of the etcd at `urls`, and returns those with its own added.
    pub fn join(&self, authority: &Authority, urls: &[String]) -> Result<Vec<String>, Error> {
        issue(self.0.paths(), authority, self.0.name(), self.0.address())?;
        let (own, start) = (self.url(PEER_PORT), Instant::now());
        let is_blank = self.is_blank();
        // An earlier machine's member would keep this one out, and its id is of no use without its data.
        let is_predecessor = |it: &&Member| is_blank && it.name == self.0.name();
        let add = || {
            let mut members = self.etcdctl(urls, &["list"])?;
            if let Some(earlier) = members.iter().find(is_predecessor) {
                // It may be the inviter's only way in, or be needed for a majority.
                if self.etcdctl(&earlier.client_urls, &["list"]).is_ok() {
                    return Err(Error::Conflict(format!(
                        "the old machine's member of etcd still runs at {}: stop it, have another \
                         controller invite this one, and join again",
                        earlier.client_urls.join(", ")
                    )));
                }
                members = self.etcdctl(urls, &["remove", &format!("{:x}", earlier.id)])?;
            }
            match members.iter().any(|it| it.peer_urls.contains(&own)) {
                true => Ok(members),
                false => self.etcdctl(urls, &["add", self.0.name(), "--peer-urls", &own]),
            }
        };
        let members = loop {
            match add() {
                Err(Error::Program(..)) if start.elapsed() < PATIENCE => {
                    std::thread::sleep(Duration::from_secs(1))
                }
                result => break result?,
            }
        };
        let spell = |Member { name, peer_urls, .. }: &Member| {
            let name = if peer_urls.contains(&own) { self.0.name() } else { name };
            peer_urls.iter().map(|url| format!("{name}={url}")).collect::<Vec<_>>()
        };
        self.start(&members.iter().flat_map(spell).collect::<Vec<_>>())?;
        Ok([self.url(CLIENT_PORT)].into_iter().chain(urls.iter().cloned()).collect())
    }

    /// For a machine that has its config. If its member has been removed meanwhile, or has lost its data, it
    /// makes a new one.
    pub fn rejoin(
        machine: &'a Machine,
        authority: &Authority,
        urls: &[String],
    ) -> Result<(), Error> {
        let (etcd, paths) = (Self(machine), machine.paths());
        let has_address = paths.controller_config()?.address == machine.address();
        if !has_address || !etcd.is_set_up() {
            return Ok(());
        }
        if !paths.etcd_client_credentials().join("cert.pem").exists() {
            issue(paths, authority, machine.name(), machine.address())?;
        }
        let own = etcd.url(PEER_PORT);
        let members = etcd.etcdctl(urls, &["list"])?;
        let is_listed = members.iter().any(|it| it.peer_urls.contains(&own) && !it.name.is_empty());
        if !is_listed || etcd.is_blank() {
            etcd.set_data_aside()?;
            etcd.join(authority, urls)?;
        }
        Ok(())
    }

    fn etcdctl(&self, urls: &[String], words: &[&str]) -> Result<Vec<Member>, Error> {
        let mut etcdctl = Command::new("etcdctl");
        etcdctl.args(["--write-out=json", "--endpoints", &urls.join(",")]);
        for (flag, file) in [("--cacert", "ca.pem"), ("--cert", "cert.pem"), ("--key", "key.pem")] {
            etcdctl.arg(flag).arg(self.0.paths().etcd_client_credentials().join(file));
        }
        let printed = run(etcdctl.arg("member").args(words))?;
        let unreadable =
            |error: serde_json::Error| Error::Program("etcdctl".into(), error.to_string());
        Ok(serde_json::from_slice::<Members>(&printed).map_err(unreadable)?.members)
    }

    fn start(&self, members: &[String]) -> Result<(), Error> {
        let paths = self.0.paths();
        let settings = include_str!("../../../../deploy/config/etcd.env")
            .replace("@NAME@", self.0.name())
            .replace("@CLIENT_URL@", &self.url(CLIENT_PORT))
            .replace("@PEER_URL@", &self.url(PEER_PORT))
            .replace("@MEMBERS@", &members.join(","))
            .replace("@DATA@", &paths.at(DATA).to_string_lossy())
            .replace("@CREDENTIALS@", &paths.at(CREDENTIALS).to_string_lossy());
        let (path, folder) = (paths.at(SETTINGS), paths.at("/etc/default"));
        baton_daemon::create_folder(&folder).map_err(Error::file(&folder))?;
        baton_daemon::write_atomically(&path, settings.as_bytes()).map_err(Error::file(&path))?;
        self.0.start_unit("etcd")
    }

    fn url(&self, port: u16) -> String {
        format!("https://{}", SocketAddr::new(self.0.address(), port))
    }
}

pub fn new_authority() -> Result<Authority, Error> {
    Ok(Authority::lasting(LIFE)?)
}

/// Makes etcd's own credentials, and the controller's for etcd. The controller's include the
/// authority, to hand on to the next controller that joins.
pub fn issue(
    paths: &Paths,
    authority: &Authority,
    name: &str,
    address: IpAddr,
) -> Result<(), Error> {
    let (identity, expires_s) = (Identity::new(Role::Control, name), unix_s() + LIFE.as_secs());
    let client = paths.etcd_client_credentials();
    authority.save(&client)?;
    for (folder, user) in [(paths.at(CREDENTIALS), "etcd"), (client, "baton-control")] {
        authority.issue_until(&identity, &[address.to_string()], expires_s, &folder)?;
        paths.give(&folder, user)?;
    }
    Ok(())
}
