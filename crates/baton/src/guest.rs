//! Showing a running guest that its disk has grown (journal/growing-under-a-guest.md).

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use baton_api::{Client, Volume, socket_of};
use baton_host::nbd::KNOCK_BYTES;
use baton_proto::{VolumeId, is_renaming};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::sleep;

use crate::error::Error;
use crate::libvirt::Domain;
use crate::qemu::{Monitor, QEMU_PATIENCE, items};
use crate::tool::{Interruptions, take_turn};

/// How long an agent has to hang up by itself, or to grow a block device.
const AGENT_PATIENCE: Duration = Duration::from_secs(1);
/// How long a paused guest's QEMU has to connect anew.
const PAUSE_MAX: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(5);
/// How long another machine's growth may take before it counts as killed.
const GROWTH_MAX: Duration = Duration::from_secs(QEMU_PATIENCE.as_secs() + 10);
const GROWTH_POLL: Duration = Duration::from_millis(100);
const PROBE_NODE: &str = "baton-probe";
/// An object that QEMU has while a growth keeps its guest paused, so that any later one can end the pause.
const PAUSE_NOTE: &str = "baton-pause";
/// One that it has while a growth is at work on it. Other growths and `baton-virsh-migrate` wait for that to end.
const GROWTH_NOTE: &str = "baton-growth";

#[derive(clap::Args)]
#[group(id = "guest", multiple = false)]
pub struct Options {
    /// Show the new size to this libvirt guest. LIBVIRT_DEFAULT_URI says where it runs
    #[arg(long)]
    domain: Option<String>,
    /// Show the new size to the guest of the QEMU that has this QMP socket
    #[arg(long, value_name = "SOCKET")]
    qmp: Option<PathBuf>,
}

/// QEMU's names for the two ends of a disk's stack of nodes.
#[derive(clap::Args)]
struct Nodes {
    /// QEMU's name for the disk
    #[arg(long = "node")]
    top: String,
    /// QEMU's name for the NBD client beneath it
    #[arg(long = "nbd-node")]
    nbd: Option<String>,
}

/// A volume, as one running QEMU has it.
pub struct GuestDisk<'a> {
    api: &'a Client,
    guest: Options,
    vm: String,
    nodes: Nodes,
    /// As QEMU spells it. A block device has none.
    socket: Option<String>,
    /// What a LUKS header keeps from the guest.
    header_bytes: u64,
}

/// Pauses a guest, has its QEMU connect anew, and resumes it. It is a process of its own, in a group of
/// its own, so that it goes on when the command that needs it is interrupted, stopped or killed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton redial --domain db --node vda --size-bytes 1073741824")]
pub struct Redial {
    #[command(flatten)]
    guest: Options,
    #[command(flatten)]
    nodes: Nodes,
    /// The size that the guest is to see
    #[arg(long)]
    size_bytes: u64,
}

impl Options {
    async fn connect(&self) -> Result<Monitor, Error> {
        match self {
            Self { domain: Some(domain), .. } => {
                Ok(Monitor::Libvirt { domain: domain.clone(), uri: None })
            }
            Self { qmp: Some(socket), .. } => Monitor::connect(socket).await,
            _ => Err(Error::Usage("give --domain or --qmp".into())),
        }
    }

    /// `None` if no guest is named, or it need not be told.
    pub async fn find<'a>(
        mut self,
        api: &'a Client,
        volume: &Volume,
    ) -> Result<Option<GuestDisk<'a>>, Error> {
        if self.domain.is_none() && self.qmp.is_none() {
            return Ok(None);
        }
        if let Some(domain) = &mut self.domain {
            *domain = Domain::find(domain, None).await?.uuid().into();
        }
        let mut monitor = self.connect().await?;
        let name = &volume.name;
        let unattached = || Error::Conflict(format!("{name} is not attached, so no guest has it"));
        let vm = api.attachment(volume.attachment.as_ref().ok_or_else(unattached)?).await?;
        if let Some(id) = vm.migration {
            return Err(Error::Conflict(format!("repeat this once migration {id} has ended")));
        }
        // Its agent tells such a guest by itself.
        if vm.front_end == baton_api::FrontEnd::VhostUserBlk {
            return Ok(None);
        }
        // Each generation has its own socket. QEMU may reach that folder by another path.
        let socket = vm.exports.get(name).and_then(|uri| Path::new(socket_of(uri)?).file_name());
        let socket = socket.unwrap_or_default().to_string_lossy();
        let is_export = |file: &str| {
            // QEMU keeps the name that the volume had before a salvage.
            let is_its = |it: &str| it == name || is_renaming(VolumeId(volume.id), [it, name]);
            file.contains(&format!("/{socket}")) && export_names(file).any(is_its)
        };
        let is_device = |file: &str| {
            let link = file.rsplit_once("/devices/").and_then(|it| it.1.split('"').next());
            link.and_then(|it| it.split_once('.')).is_some_and(|it| it.1 == name)
        };
        let is_volume = |file: &str| is_export(file) || is_device(file);
        let disks = monitor.ask("query-block", json!({})).await?;
        for disk in inserted(&disks) {
            if let (Some(file), Some(node)) = (disk["file"].as_str(), disk["node-name"].as_str())
                && is_volume(file)
            {
                if !maps_straight(&disk["drv"], file) {
                    return Err(Error::Usage(format!(
                        "that guest's disk is an image on {name}, or a part of it, and so has a size \
                         of its own. Grow the volume without --domain or --qmp"
                    )));
                }
                if disk["ro"] == true {
                    return Err(Error::Usage(format!(
                        "that guest has {name} read-only, and QEMU resizes no such disk. Grow the \
                         volume without --domain or --qmp"
                    )));
                }
                monitor.check_holds(&[disk]).await?;
                let all = monitor.ask("query-named-block-nodes", json!({})).await?;
                let stack = items(&all).filter(|it| it["file"].as_str().is_some_and(is_volume));
                let header = |node: &Value| {
                    node["image"]["format-specific"]["data"]["payload-offset"].as_u64()
                };
                let header_bytes = stack.clone().find_map(header).unwrap_or(0);
                let clients = stack.filter(|it| it["drv"] == "nbd");
                let nbd =
                    clients.filter_map(|it| it["node-name"].as_str()).find(|it| *it != PROBE_NODE);
                let nodes = Nodes { top: node.into(), nbd: nbd.map(Into::into) };
                let mut words = file.split('"').flat_map(|it| it.split("?socket="));
                let socket = words.find(|it| it.ends_with(&format!("/{socket}"))).map(Into::into);
                let (guest, vm) = (self, vm.name.clone());
                return Ok(Some(GuestDisk { api, guest, vm, nodes, socket, header_bytes }));
            }
        }
        Err(Error::Usage(format!(
            "that guest has no disk on {name}, which belongs to {} on {}",
            vm.name, vm.host
        )))
    }
}

/// The NBD exports in QEMU's name for a node, which has them in a URI or in JSON.
fn export_names(file: &str) -> impl Iterator<Item = &str> {
    let starts = ["nbd+unix:///", "\"export\": \""].into_iter();
    starts.flat_map(|it| file.split(it).skip(1)).filter_map(|it| it.split(['?', '"']).next())
}

fn overtaken() -> Error {
    Error::Conflict(
        "the volume has grown, but its guest has begun to migrate: repeat this once that has ended"
            .into(),
    )
}

fn text_of_note(id: &str) -> Value {
    json!({ "path": format!("/objects/{id}"), "property": "identity" })
}

fn inserted(disks: &Value) -> impl Iterator<Item = &Value> {
    items(disks).map(|it| &it["inserted"])
}

/// Whether the guest sees all of the volume, but for a LUKS header. QEMU spells any stack of nodes
/// that a plain name can't express as `json:{…}`.
fn maps_straight(driver: &Value, file: &str) -> bool {
    const STRAIGHT: [&str; 7] =
        ["nbd", "host_device", "file", "raw", "luks", "throttle", "copy-on-read"];
    let top = match file.strip_prefix("json:") {
        Some(text) => serde_json::from_str(text).unwrap_or_default(),
        None => json!({ "driver": driver }),
    };
    std::iter::successors(Some(&top), |node| node.get("file")).all(|node| {
        STRAIGHT.iter().any(|it| node["driver"] == *it)
            && node.get("offset").or(node.get("size")).is_none()
    })
}

impl GuestDisk<'_> {
    pub async fn show_size(self, volume: &Volume) -> Result<(), Error> {
        // No other growth may end this one's pause, or remove its note.
        let turn = take_turn(("grow", &self.vm), || ()).await?;
        self.take_note().await?;
        let mut interruptions = None;
        let resized = self.resize(volume, &turn, &mut interruptions).await;
        let resumed = async {
            let mut monitor = self.guest.connect().await?;
            let ended = monitor.end_pause().await;
            monitor.drop_note(GROWTH_NOTE).await;
            ended
        };
        resized.and(resumed.await)?;
        match interruptions {
            Some(mut interruptions) => interruptions.pause(RETRY).await,
            None => Ok(()),
        }
    }

    /// The turn keeps this machine's growths out, and the note those of others. So a note that names this
    /// machine is a killed growth's.
    async fn take_note(&self) -> Result<(), Error> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let machine = format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/net")?.display());
        let began = Instant::now();
        loop {
            // A QMP socket takes one client at a time, so it is not kept while this waits.
            let mut monitor = self.guest.connect().await?;
            let is_overdue = began.elapsed() > GROWTH_MAX;
            let holder = monitor.ask("qom-get", text_of_note(GROWTH_NOTE)).await;
            if is_overdue || holder.is_ok_and(|it| it == machine) {
                monitor.drop_note(GROWTH_NOTE).await;
            }
            match monitor.add_note(GROWTH_NOTE, &machine).await {
                // QEMU has answered, so it has another's note, or had until just now.
                Err(_) if !is_overdue => monitor.status().await?,
                added => return added,
            };
            drop(monitor);
            sleep(GROWTH_POLL).await;
        }
    }

    /// It begins to catch `interruptions` if it must pause the guest.
    async fn resize(
        &self,
        volume: &Volume,
        turn: &UnixDatagram,
        interruptions: &mut Option<Interruptions>,
    ) -> Result<(), Error> {
        let (nodes, size) = (&self.nodes, volume.size_bytes - self.header_bytes);
        let mut monitor = self.guest.connect().await?;
        // libvirt would not resume a guest that is migrating. The script begins its migration and then
        // looks for our note, so one of the two sees the other.
        if self.api.attachment(&self.vm).await?.migration.is_some() {
            return Err(overtaken());
        }
        let Some(socket) = &self.socket else {
            return monitor.resize(nodes, size, QEMU_PATIENCE).await;
        };
        if monitor.resize(nodes, size, AGENT_PATIENCE).await.is_ok() {
            return Ok(());
        }
        *interruptions = Some(Interruptions::catch()?);
        monitor.check_reach(socket, &volume.name).await?;
        // A QMP socket takes one client at a time.
        drop(monitor);

        let mut redial = Command::new("/proc/self/exe");
        redial.arg0("baton").args([
            "redial",
            "--node",
            &nodes.top,
            "--size-bytes",
            &size.to_string(),
        ]);
        redial.args(nodes.nbd.iter().map(|it| format!("--nbd-node={it}")));
        redial.args(self.guest.domain.iter().map(|it| format!("--domain={it}")));
        redial.args(self.guest.qmp.iter().flat_map(|it| [Path::new("--qmp"), it]));
        // With the turn as its input, that lasts as long as either process.
        redial.process_group(0).stdin(OwnedFd::from(turn.try_clone()?));
        let ended = redial.output().await?;
        if ended.status.success() {
            return Ok(());
        }
        let said = String::from_utf8_lossy(&ended.stderr);
        let why = said.trim().strip_prefix("error: ").map_or(ended.status.to_string(), Into::into);
        Err(Error::Program("showing the guest its new size".into(), why))
    }
}

impl Redial {
    pub fn run(self) -> Result<(), Error> {
        crate::remote::runtime()?.block_on(async {
            let _put_off = Interruptions::catch()?;
            let mut monitor = self.guest.connect().await?;
            // The script does not wait for ever for a command that was held up.
            if monitor.is_migrating().await? {
                return Err(overtaken());
            }
            let was_running = monitor.status().await? == "running";
            let redial = async {
                // This QEMU may fail the requests that meet a closed connection, so the guest must make none.
                if was_running {
                    monitor.pause().await?;
                }
                for length in KNOCK_BYTES {
                    monitor.read(&self.nodes, length).await?;
                }
                monitor.resize(&self.nodes, self.size_bytes, PAUSE_MAX).await.map_err(|error| {
                    Error::Conflict(format!("{error}; if its host's agent is older than this command, upgrade that first"))
                })
            };
            let resized = redial.await;
            if was_running { monitor.resume().await? } else { monitor.end_pause().await? }
            resized
        })
    }
}

impl Monitor {
    /// Refuses a guest that is arriving, leaving or growing, or has left. To save such a guest, or to copy its
    /// disks, could crash its QEMU or keep a stale copy.
    pub async fn check_settled(&mut self) -> Result<(), Error> {
        let refuse = |why: &str| Err(Error::Conflict(format!("that guest {why}")));
        if self.is_migrating().await? || self.status().await? == "inmigrate" {
            return refuse("is being migrated or saved: repeat this once that has ended");
        } else if self.has_note(GROWTH_NOTE).await? || self.has_note(PAUSE_NOTE).await? {
            return refuse(
                "has a disk that is growing: let `baton volume grow` end, or repeat that",
            );
        }
        let disks = self.ask("query-block", json!({})).await?;
        self.check_holds(&Vec::from_iter(inserted(&disks).filter(|it| it.is_object()))).await
    }

    async fn is_migrating(&mut self) -> Result<bool, Error> {
        let migration = self.ask("query-migrate", json!({})).await?;
        let status = migration["status"].as_str();
        Ok(!matches!(status, None | Some("none" | "completed" | "failed" | "cancelled")))
    }

    /// A migration leaves a disk inactive at both ends, until the guest next runs. Before version 10,
    /// QEMU's only sign of that is that the disk's device has no permission on it.
    async fn check_holds(&mut self, disks: &[&Value]) -> Result<(), Error> {
        let graph = match disks.iter().all(|it| it["active"].is_boolean()) {
            true => Value::Null,
            false => self.ask("x-debug-query-block-graph", json!({})).await?,
        };
        let is_used = |node: &Value| {
            items(&graph["edges"]).any(|it| it["child"] == node["id"] && it["perm"] != json!([]))
        };
        let is_active = |disk: &&Value| {
            disk["active"].as_bool().unwrap_or_else(|| {
                items(&graph["nodes"]).any(|it| it["name"] == disk["node-name"] && is_used(it))
            })
        };
        match disks.iter().all(is_active) {
            true => Ok(()),
            false => Err(Error::Conflict(
                "that guest has not run since it was migrated, and its QEMU would crash if a disk \
                 changed: repeat this once it has run. If it has left this host, don't resume it here"
                    .into(),
            )),
        }
    }

    async fn pause(&mut self) -> Result<(), Error> {
        self.drop_note(PAUSE_NOTE).await;
        self.add_note(PAUSE_NOTE, "").await?;
        self.order("stop", "suspend").await?;
        let mut text = text_of_note(PAUSE_NOTE);
        text["value"] = self.progress().await?.into();
        self.ask("qom-set", text).await.map(drop)
    }

    /// In any other state than a plain pause, such as after a migration, it is no longer ours to resume.
    async fn resume(&mut self) -> Result<(), Error> {
        if self.status().await? == "paused" {
            self.order("cont", "resume").await?;
        }
        self.drop_note(PAUSE_NOTE).await;
        Ok(())
    }

    /// Fails if there is one already.
    async fn add_note(&mut self, id: &str, text: &str) -> Result<(), Error> {
        // This type does nothing unless it is used, and holds a string.
        let note = json!({ "qom-type": "authz-simple", "id": id, "identity": text });
        self.ask("object-add", note).await.map(drop)
    }

    async fn has_note(&mut self, id: &str) -> Result<bool, Error> {
        let objects = self.ask("qom-list", json!({ "path": "/objects" })).await?;
        Ok(items(&objects).any(|it| it["name"] == id))
    }

    /// There may be none.
    async fn drop_note(&mut self, id: &str) {
        self.ask("object-del", json!({ "id": id })).await.ok();
    }

    /// Ends a pause that another process has left. If the guest has run since, the pause is somebody else's.
    async fn end_pause(&mut self) -> Result<(), Error> {
        if !self.has_note(PAUSE_NOTE).await? {
            return Ok(());
        }
        let noted = self.ask("qom-get", text_of_note(PAUSE_NOTE)).await?;
        if noted == "" || noted == self.progress().await? {
            return self.resume().await;
        }
        self.drop_note(PAUSE_NOTE).await;
        Ok(())
    }

    /// A digest of the guest's registers and of its counts of requests, which change as it runs.
    async fn progress(&mut self) -> Result<String, Error> {
        let registers = json!({ "command-line": "info registers -a" });
        let mut all = vec![self.ask("human-monitor-command", registers).await?];
        let disks = self.ask("query-blockstats", json!({})).await?;
        for stats in items(&disks).map(|it| &it["stats"]) {
            all.extend(["rd_operations", "wr_operations"].map(|it| stats[it].clone()));
        }
        Ok(baton_proto::checksum(Value::from(all).to_string().as_bytes()).to_string())
    }

    /// Whether it worked is not told. It goes straight to the NBD client, since a filter may split it, or add requests.
    async fn read(&mut self, nodes: &Nodes, length: u32) -> Result<(), Error> {
        let node = nodes.nbd.as_ref().unwrap_or(&nodes.top);
        let read = json!({ "command-line": format!("qemu-io {node} \"read -q 0 {length}\"") });
        self.ask("human-monitor-command", read).await.map(drop)
    }

    async fn resize(&mut self, nodes: &Nodes, size: u64, patience: Duration) -> Result<(), Error> {
        let (began, node) = (Instant::now(), nodes.top.as_str());
        loop {
            let disks = self.ask("query-block", json!({})).await?;
            let disk = inserted(&disks).find(|it| it["node-name"] == node);
            let shown = disk.and_then(|it| it["image"]["virtual-size"].as_u64());
            if shown.ok_or_else(|| Error::Conflict("the guest has let that disk go".into()))? > size
            {
                return Ok(());
            }
            // QEMU connects anew only when it has a request to send.
            self.read(nodes, 4096).await?;
            match self.ask("block_resize", json!({ "node-name": node, "size": size })).await {
                Err(_) if began.elapsed() < patience => sleep(RETRY).await,
                answer => return answer.map(drop),
            }
        }
    }

    /// A QEMU that has changed its user or root may be unable to connect again. So it tries that first.
    async fn check_reach(&mut self, socket: &str, export: &str) -> Result<(), Error> {
        let name = json!({ "node-name": PROBE_NODE });
        let probe = json!({
            "node-name": name["node-name"], "driver": "nbd", "read-only": true,
            "server": { "type": "unix", "path": socket }, "export": export,
        });
        // A run that was killed may have left one.
        self.ask("blockdev-del", name.clone()).await.ok();
        self.ask("blockdev-add", probe).await.map_err(|error| {
            Error::Conflict(format!(
                "the volume has grown, but its guest keeps the old size, since QEMU can't connect \
                 anew: {error}. Let it at that socket and repeat this, or migrate or restart the guest"
            ))
        })?;
        self.ask("blockdev-del", name).await.map(drop)
    }
}
