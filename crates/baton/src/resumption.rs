//! `baton host resume`: the guests that an I/O error has paused run on.

use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_api::{Attachment, Client, socket_of};
use futures_util::future::join_all;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::error::Error;
use crate::output::{Output, Row, or_dash};
use crate::qemu::{Monitor, items, virsh};
use crate::remote::Remote;

/// QEMU's status for such a guest.
const PAUSED: &str = "io-error";
const TRIES_MIN: usize = 3;
/// While it gets no answer, QEMU dials after ever longer pauses, of up to 16 s. No request cuts one short.
const DIAL_PAUSE_MAX: Duration = Duration::from_secs(17);
/// How long QEMU is given to fail a read and dial again.
const DIAL_TIME: Duration = Duration::from_millis(100);
/// A guest that has run for this long has had its failed requests answered.
const TRIAL_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Resume {
    /// The hosts whose guests are to run on
    #[arg(required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// How virsh reaches each host; qemu:///system is this machine
    #[arg(long, value_name = "URI", default_value = "qemu+ssh://{host}/system")]
    connect: String,
    /// Ask no libvirt, but the QEMU that has each of these QMP sockets
    #[arg(long, value_name = "SOCKET", conflicts_with = "connect", num_args = 1..)]
    qmp: Vec<PathBuf>,
}

#[derive(Serialize)]
struct Outcome {
    vm: String,
    host: String,
    /// Why it is still paused.
    problem: Option<String>,
}

impl Resume {
    pub fn run(self, remote: &Remote) -> Result<(), Error> {
        remote.call(async |api, out| self.resume_all(api, out).await)
    }

    async fn resume_all(&self, api: &Client, out: Output) -> Result<(), Error> {
        for host in &self.hosts {
            api.host(host).await?;
        }
        // A guest whose disks have moved on has none of these exports, and must not run.
        let mut vms = api.all::<Attachment>().await?;
        vms.retain(|vm| self.hosts.contains(&vm.host));
        let mut guests = Vec::new();
        for socket in &self.qmp {
            guests.push(Monitor::connect(socket).await?);
        }
        for host in self.hosts.iter().filter(|_| self.qmp.is_empty()) {
            guests.extend(paused_domains(&self.connect.replace("{host}", host), &vms).await?);
        }
        let outcomes = join_all(guests.into_iter().map(|guest| resume(guest, &vms))).await;
        let outcomes: Vec<_> =
            outcomes.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>()?;
        let left = outcomes.iter().filter(|it| it.problem.is_some()).count();
        out.list(outcomes)?;
        match left {
            0 => Ok(()),
            _ => Err(Error::Unfinished(format!("{left} guests are still paused"))),
        }
    }
}

/// Those that have a disk of one of these VMs. No other domain's QEMU is spoken to.
async fn paused_domains(uri: &str, vms: &[Attachment]) -> Result<Vec<Monitor>, Error> {
    let uri = Some(uri.to_owned());
    let virsh = async |words: &[&str]| {
        virsh(&uri, words).await.map(|it| String::from_utf8_lossy(&it).into_owned())
    };
    let mut paused = Vec::new();
    for domain in virsh(&["list", "--state-paused", "--uuid"]).await?.split_whitespace() {
        let xml = virsh(&["dumpxml", "--domain", domain]).await?;
        if vms.iter().any(|vm| names_disk_of(vm, &xml)) {
            paused.push(Monitor::Libvirt { domain: domain.into(), uri: uri.clone() });
        }
    }
    Ok(paused)
}

/// Whether the text has the path of one of the VM's sockets or block devices. QEMU may reach their folder
/// by another path.
pub fn names_disk_of(vm: &Attachment, text: &str) -> bool {
    let sockets =
        vm.exports.values().filter_map(|uri| Path::new(socket_of(uri)?).file_name()?.to_str());
    sockets.into_iter().any(|socket| {
        let generation = socket.split('.').next().unwrap_or_default();
        text.contains(&format!("/{socket}")) || text.contains(&format!("/devices/{generation}."))
    })
}

/// `None` if it is no guest of those VMs', or no I/O error has paused it.
async fn resume(mut guest: Monitor, vms: &[Attachment]) -> Result<Option<Outcome>, Error> {
    if guest.status().await? != PAUSED {
        return Ok(None);
    }
    let disks = guest.ask("query-block", json!({})).await?;
    let is_of = |vm, disk: &Value| {
        disk["inserted"]["file"].as_str().is_some_and(|it| names_disk_of(vm, it))
    };
    let Some(vm) = vms.iter().find(|vm| items(&disks).any(|disk| is_of(vm, disk))) else {
        return Ok(None);
    };
    let devices = items(&disks).filter(|disk| is_of(vm, disk)).filter_map(|it| it["qdev"].as_str());
    let problem = match run_on(&mut guest, &Vec::from_iter(devices)).await {
        Ok(true) => None,
        Ok(false) => {
            Some(format!("it has paused again: see `baton status` and `baton why {}`", vm.name))
        }
        Err(error) => Some(error.to_string()),
    };
    Ok(Some(Outcome { vm: vm.name.clone(), host: vm.host.clone(), problem }))
}

/// Says whether the guest stays running.
///
/// With no reconnect delay, QEMU dials a disk again only by failing a request, which would pause the guest
/// once more. So each disk is first given reads to fail. They run in the background, and can't stop QEMU.
async fn run_on(guest: &mut Monitor, devices: &[&str]) -> Result<bool, Error> {
    let (mut tries, dials_by) = (0, Instant::now() + DIAL_PAUSE_MAX);
    loop {
        let may_yet_dial = Instant::now() < dials_by;
        for _ in 0..2 {
            for device in devices {
                let read =
                    json!({ "command-line": format!("qemu-io -d {device} \"aio_read -q 0 512\"") });
                guest.ask("human-monitor-command", read).await?;
            }
            sleep(DIAL_TIME).await;
        }
        // Somebody may have moved, stopped or resumed it meanwhile.
        if guest.status().await? == PAUSED {
            guest.order("cont", "resume").await?;
            sleep(TRIAL_TIME).await;
        }
        if guest.status().await? != PAUSED {
            return Ok(true);
        }
        let disks = guest.ask("query-block", json!({})).await?;
        let lacks_room = items(&disks).any(|disk| disk["io-status"] == "nospace");
        tries += 1;
        if tries >= TRIES_MIN && (lacks_room || !may_yet_dial) {
            return Ok(false);
        }
    }
}

impl Row for Outcome {
    const HEADER: &[&str] = &["VM", "HOST", "STATE", "PROBLEM"];

    fn cells(&self) -> Vec<String> {
        let state = if self.problem.is_some() { "paused" } else { "resumed" };
        vec![self.vm.clone(), self.host.clone(), state.into(), or_dash(self.problem.clone())]
    }
}
