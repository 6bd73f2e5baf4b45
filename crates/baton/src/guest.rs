//! Showing a running guest that its disk has grown (journal/growing-under-a-guest.md).

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use baton_api::{Client, Meant, Volume, VolumeChange, socket_of};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::time::{sleep, timeout};

use crate::error::Error;
use crate::tool::{Interruptions, VIRSH, take_turn};

/// How long an agent has to hang up by itself, or to grow a block device.
const AGENT_PATIENCE: Duration = Duration::from_secs(1);
/// How long QEMU has to answer, or to connect anew.
const QEMU_PATIENCE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(5);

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

enum Monitor {
    Libvirt { domain: String },
    Qmp(BufReader<UnixStream>),
}

/// A volume, as one running QEMU has it.
pub struct GuestDisk {
    monitor: Monitor,
    node: String,
    is_device: bool,
    /// What a LUKS header keeps from the guest.
    header_bytes: u64,
}

impl Options {
    /// `None` if no guest is named.
    pub async fn find(self, api: &Client, volume: &Volume) -> Result<Option<GuestDisk>, Error> {
        let mut monitor = match self {
            Self { domain: Some(domain), .. } => Monitor::Libvirt { domain },
            Self { qmp: Some(socket), .. } => Monitor::connect(&socket).await?,
            _ => return Ok(None),
        };
        let name = &volume.name;
        let unattached = || Error::Conflict(format!("{name} is not attached, so no guest has it"));
        let vm = api.attachment(volume.attachment.as_ref().ok_or_else(unattached)?).await?;
        if let Some(id) = vm.migration {
            return Err(Error::Conflict(format!("repeat this once migration {id} has ended")));
        }
        // Each generation has its own socket. QEMU may reach that folder by another path.
        let socket = vm.exports.get(name).and_then(|uri| Path::new(socket_of(uri)?).file_name());
        let socket = socket.unwrap_or_default().to_string_lossy();
        let is_export = |file: &str| {
            let spellings = [format!("/{name}?socket="), format!("\"export\": \"{name}\"")];
            file.contains(&format!("/{socket}")) && spellings.iter().any(|it| file.contains(it))
        };
        let is_device = |file: &str| {
            let link = file.rsplit_once("/devices/").and_then(|it| it.1.split('"').next());
            link.and_then(|it| it.split_once('.')).is_some_and(|it| it.1 == name)
        };
        let disks = monitor.ask("query-block", json!({})).await?;
        for disk in inserted(&disks) {
            if let (Some(file), Some(node)) = (disk["file"].as_str(), disk["node-name"].as_str())
                && (is_export(file) || is_device(file))
            {
                if !maps_straight(&disk["drv"], file) {
                    return Err(Error::Usage(format!(
                        "that guest's disk is an image on {name}, or a part of it, and so has a size \
                         of its own. Grow the volume without --domain or --qmp"
                    )));
                }
                let header = &disk["image"]["format-specific"]["data"]["payload-offset"];
                let (node, header_bytes) = (node.into(), header.as_u64().unwrap_or(0));
                return Ok(Some(GuestDisk {
                    monitor,
                    node,
                    is_device: is_device(file),
                    header_bytes,
                }));
            }
        }
        Err(Error::Usage(format!(
            "that guest has no disk on {name}, which belongs to {} on {}",
            vm.name, vm.host
        )))
    }
}

fn inserted(disks: &Value) -> impl Iterator<Item = &Value> {
    disks.as_array().into_iter().flatten().map(|it| &it["inserted"])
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

impl GuestDisk {
    pub async fn show_size(mut self, api: &Client, volume: &Volume) -> Result<(), Error> {
        // QEMU can't be told only to grow a disk, so no other growth may come between a look and an order.
        let _turn = take_turn(("grow", volume.id), || ()).await?;
        let size = volume.size_bytes - self.header_bytes;
        if self.is_device {
            return self.resize(size, QEMU_PATIENCE).await;
        }
        if self.resize(size, AGENT_PATIENCE).await.is_ok() {
            return Ok(());
        }
        // This QEMU may fail the requests that meet a closed connection, so the guest must make none.
        let mut interruptions = Interruptions::catch()?;
        let was_running = self.monitor.status().await? == "running";
        let reconnect = async {
            if was_running {
                self.monitor.order("stop", "suspend").await?;
            }
            let change = VolumeChange { reconnect: true, ..VolumeChange::default() };
            let api = api.meaning(Meant::id(volume.id)).retrying_for(Duration::ZERO);
            api.change_volume(&volume.name, &change).await?;
            self.resize(size, QEMU_PATIENCE).await
        };
        let resized = reconnect.await;
        // In any other state, such as after a migration, it is no longer ours to resume.
        if was_running && self.monitor.status().await? == "paused" {
            self.monitor.order("cont", "resume").await?;
        }
        resized.and(interruptions.pause(RETRY).await)
    }

    async fn resize(&mut self, size: u64, patience: Duration) -> Result<(), Error> {
        let Self { monitor, node, .. } = self;
        let began = Instant::now();
        loop {
            let disks = monitor.ask("query-block", json!({})).await?;
            let disk = inserted(&disks).find(|it| it["node-name"] == **node);
            let shown = disk.and_then(|it| it["image"]["virtual-size"].as_u64());
            if shown.ok_or_else(|| Error::Conflict("the guest has let that disk go".into()))? > size
            {
                return Ok(());
            }
            // QEMU connects anew only when it has a request to send.
            let read = json!({ "command-line": format!("qemu-io {node} \"read -q 0 4k\"") });
            monitor.ask("human-monitor-command", read).await?;
            match monitor.ask("block_resize", json!({ "node-name": node, "size": size })).await {
                Err(_) if began.elapsed() < patience => sleep(RETRY).await,
                answer => return answer.map(drop),
            }
        }
    }
}

impl Monitor {
    async fn connect(socket: &Path) -> Result<Self, Error> {
        let stream = UnixStream::connect(socket).await.map_err(Error::file(socket))?;
        let mut monitor = Self::Qmp(BufReader::new(stream));
        monitor.ask("qmp_capabilities", json!({})).await?;
        Ok(monitor)
    }

    async fn status(&mut self) -> Result<Value, Error> {
        Ok(self.ask("query-status", json!({})).await?["status"].clone())
    }

    /// For what libvirt must know of.
    async fn order(&mut self, in_qmp: &str, in_virsh: &str) -> Result<(), Error> {
        match self {
            Self::Libvirt { domain } => {
                VIRSH.run(|it| it.args([in_virsh, "--domain", domain])).await.map(drop)
            }
            Self::Qmp(_) => self.ask(in_qmp, json!({})).await.map(drop),
        }
    }

    async fn ask(&mut self, command: &str, arguments: Value) -> Result<Value, Error> {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        let failed = |why: &str| Error::Program(format!("QEMU's {command}"), why.into());
        let parse = |text: &[u8]| {
            serde_json::from_slice::<Value>(text)
                .map_err(|_| failed("no answer in QMP: is that the socket of -qmp?"))
        };
        let answer = match self {
            Self::Libvirt { domain } => parse(
                &VIRSH
                    .run(|it| it.args(["qemu-monitor-command", "--domain", domain, &request]))
                    .await?,
            )?,
            Self::Qmp(stream) => {
                stream.write_all(request.as_bytes()).await?;
                // The greeting and events come between the answers.
                loop {
                    let mut line = Vec::new();
                    let read = timeout(QEMU_PATIENCE, stream.read_until(b'\n', &mut line)).await;
                    read.map_err(|_| failed("no answer: has another program that socket open?"))??;
                    let message = parse(&line)?;
                    if message.get("return").or(message.get("error")).is_some() {
                        break message;
                    }
                }
            }
        };
        let why = answer["error"]["desc"].as_str().unwrap_or_default();
        answer.get("return").cloned().ok_or_else(|| failed(why))
    }
}
