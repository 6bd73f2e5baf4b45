//! A member of etcd beside each controller, from Debian's packages.
//!
//! etcd has an authority of its own, or it would take any host's certificate. Only controllers hold
//! its certificates, which don't expire, since nothing would renew them.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::process::Command;
use std::time::{Duration, Instant};

use baton_net::{Authority, CERTIFICATE_LIFE, unix_s};
use baton_proto::{Identity, Role};
use serde::Deserialize;

use super::machine::{Machine, Paths, run};
use crate::error::Error;

const SETTINGS: &str = "/etc/default/etcd";
const CREDENTIALS: &str = "/etc/etcd";
const DATA: &str = "/var/lib/etcd/baton";
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
const LIFE: Duration = CERTIFICATE_LIFE.saturating_mul(100);
/// etcd refuses a new member for a few seconds after the last one has come.
const ADD_PATIENCE: Duration = Duration::from_secs(60);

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
        self.start("new", &[format!("{}={}", self.0.name(), self.url(PEER_PORT))])?;
        Ok(vec![self.url(CLIENT_PORT)])
    }

    /// Starts one more member of the etcd at `urls`, and returns those with its own added.
    pub fn join(&self, authority: &Authority, urls: &[String]) -> Result<Vec<String>, Error> {
        issue(self.0.paths(), authority, self.0.name(), self.0.address())?;
        let (own, start) = (self.url(PEER_PORT), Instant::now());
        let is_blank = fs::exists(self.0.paths().at(DATA).join("member")).is_ok_and(|it| !it);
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
                Err(Error::Program(..)) if start.elapsed() < ADD_PATIENCE => {
                    std::thread::sleep(Duration::from_secs(1))
                }
                result => break result?,
            }
        };
        let spell = |Member { name, peer_urls, .. }: &Member| {
            let name = if peer_urls.contains(&own) { self.0.name() } else { name };
            peer_urls.iter().map(|url| format!("{name}={url}")).collect::<Vec<_>>()
        };
        self.start("existing", &members.iter().flat_map(spell).collect::<Vec<_>>())?;
        Ok([self.url(CLIENT_PORT)].into_iter().chain(urls.iter().cloned()).collect())
    }

    /// For a machine that has its config. If its member has been removed meanwhile, it makes a new one.
    pub fn rejoin(
        machine: &'a Machine,
        authority: &Authority,
        urls: &[String],
    ) -> Result<(), Error> {
        let (etcd, paths) = (Self(machine), machine.paths());
        let has_address = paths.controller_config()?.address == machine.address();
        if !has_address || !fs::read_to_string(paths.at(SETTINGS)).is_ok_and(|it| it.contains(DATA))
        {
            return Ok(());
        }
        if !paths.etcd_client_credentials().join("cert.pem").exists() {
            issue(paths, authority, machine.name(), machine.address())?;
        }
        let (own, data) = (etcd.url(PEER_PORT), paths.at(DATA));
        let members = etcd.etcdctl(urls, &["list"])?;
        if !members.iter().any(|it| it.peer_urls.contains(&own) && !it.name.is_empty()) {
            if data.exists() {
                let aside = data.with_extension(format!("removed-{}", unix_s()));
                fs::rename(&data, aside).map_err(Error::file(&data))?;
            }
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

    fn start(&self, state: &str, members: &[String]) -> Result<(), Error> {
        let paths = self.0.paths();
        let settings = include_str!("../../../../deploy/config/etcd.env")
            .replace("@NAME@", self.0.name())
            .replace("@CLIENT_URL@", &self.url(CLIENT_PORT))
            .replace("@PEER_URL@", &self.url(PEER_PORT))
            .replace("@MEMBERS@", &members.join(","))
            .replace("@STATE@", state)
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
