//! CSI's node service. It keeps nothing in memory that a restart would miss.
//!
//! **It never disconnects a volume.** KubeVirt has hot-plugged disks unpublished and unstaged while its guest
//! still uses them.

mod device;
mod file_system;
mod format;
mod mounts;
mod pins;
mod sharing;

use std::convert::Infallible;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use prost::Message;
use prost::bytes::Bytes;
use tokio::task::spawn_blocking;
use tonic::Status;
use tracing::warn;

use self::device::Device;
use self::pins::Pins;
use crate::access::{Access, is_for_one_pod};
use crate::grant::{self, ANY_POD, Grant};
use crate::grpc::{Answer, Busy, Service, decode, required, unknown};
use crate::messages::{
    Capabilities, Empty, NodeExpand, NodeInfo, NodePublish, NodeStage, Size, Statistics, Usage,
    VolumeAt,
};

/// Staging, statistics, growth and ReadWriteOncePod.
const CAPABILITIES: [i32; 4] = [1, 2, 3, 5];
const POD_UID: &str = "csi.storage.k8s.io/pod.uid";
const UNIT_BYTES: i32 = 1;
const UNIT_INODES: i32 = 2;
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);

pub struct NodeConfig {
    /// Of the Kubernetes node, and of its host agent.
    pub name: String,
    /// Kubelet's folder, at the same path as on the machine.
    pub kubelet: PathBuf,
    /// A folder that may hold device nodes, and lasts until the machine's next boot.
    pub state: PathBuf,
}

pub struct Node {
    config: NodeConfig,
    pins: Pins,
    busy: Busy,
    /// Held from the check of a block device's other pods until it is mounted.
    publishing: Mutex<()>,
}

impl Service for Node {
    async fn call(self: Arc<Self>, method: &str, request: Bytes) -> Answer {
        // Any of them may wait for a device whose writes are held.
        let method = method.to_owned();
        let call = spawn_blocking(move || self.answer(&method, request));
        call.await.map_err(|error| Status::internal(error.to_string()))?
    }
}

impl Node {
    pub fn new(config: NodeConfig) -> Arc<Self> {
        let pins = Pins::new(config.state.join("pins"), config.kubelet.join("pods"));
        Arc::new(Self { config, pins, busy: Busy::default(), publishing: Mutex::default() })
    }

    pub async fn release_pins(self: Arc<Self>) -> Infallible {
        loop {
            let this = self.clone();
            if let Ok(Err(error)) = spawn_blocking(move || this.pins.release_unused()).await {
                warn!(%error, "can't let go of the devices of pods that have gone");
            }
            tokio::time::sleep(RELEASE_INTERVAL).await;
        }
    }

    fn answer(&self, method: &str, it: Bytes) -> Answer {
        Ok(match method.strip_prefix("Node/").unwrap_or_default() {
            "NodeGetCapabilities" => Capabilities::of(&CAPABILITIES).encode_to_vec(),
            "NodeGetInfo" => NodeInfo { node_id: self.config.name.clone() }.encode_to_vec(),
            "NodeStageVolume" => self.stage(&decode(it)?)?.encode_to_vec(),
            "NodePublishVolume" => self.publish(&decode(it)?)?.encode_to_vec(),
            "NodeUnpublishVolume" => self.unpublish(&decode(it)?)?.encode_to_vec(),
            "NodeUnstageVolume" => self.unstage(&decode(it)?)?.encode_to_vec(),
            "NodeGetVolumeStats" => statistics(&decode(it)?)?.encode_to_vec(),
            "NodeExpandVolume" => self.expand(&decode(it)?)?.encode_to_vec(),
            _ => return Err(unknown(method)),
        })
    }

    /// A block device needs no staging, which kubelet may skip for the next launcher in any case.
    fn stage(&self, request: &NodeStage) -> Result<Empty, Status> {
        let volume = required("the volume's id", &request.volume_id)?;
        let staging = path("the staging path", &request.staging_target_path)?;
        let access = Access::of(request.volume_capability.as_ref())?;
        let Access::Mount { file_system, flags } = access else { return Ok(Empty {}) };
        let _busy = self.busy.take(volume)?;
        // All pods on a node have the same grant for a file system.
        let grant = grant::decode(&request.publish_context).into_values().next();
        let device = Device::open(&grant.ok_or_else(not_granted)?.device, volume)?;
        file_system::stage(&device, file_system, flags, staging)?;
        Ok(Empty {})
    }

    fn unstage(&self, request: &VolumeAt) -> Result<Empty, Status> {
        let volume = required("the volume's id", &request.volume_id)?;
        let (staging, _busy) = (path("the staging path", &request.path)?, self.busy.take(volume)?);
        mounts::unmount(staging)?;
        Ok(Empty {})
    }

    fn publish(&self, request: &NodePublish) -> Result<Empty, Status> {
        let volume = required("the volume's id", &request.volume_id)?;
        let target = path("the target path", &request.target_path)?;
        let access = Access::of(request.volume_capability.as_ref())?;
        let _busy = self.busy.take(&request.target_path)?;
        let (pod, grants) =
            (request.volume_context.get(POD_UID), grant::decode(&request.publish_context));
        let grant = pod.and_then(|it| grants.get(it)).or(grants.get(ANY_POD));
        let Grant { device, launcher, .. } = grant.ok_or_else(not_granted)?;
        let device = Device::open(device, volume)?;
        let staging = self.staged(request, access, &device)?;
        let is_sole = is_for_one_pod(request.volume_capability.as_ref());
        let _alone = is_sole.then(|| self.become_sole_target(volume, target)).transpose()?;
        if let Some(staging) = staging {
            return mounts::bind(staging, target, request.readonly).map(|()| Empty {});
        }
        if let Some(launcher) = launcher {
            device.record_launcher(launcher, &self.config.kubelet)?;
        }
        let pin = launcher.as_ref().or(pod).map(|user| self.pins.pin(&device, user)).transpose()?;
        // A mount that is read-only would not keep anyone from writing to a device.
        let source = match (request.readonly, &pin) {
            (false, _) => device.path(),
            (true, Some(pin)) => pin,
            (true, None) => {
                return Err(Status::invalid_argument("only a pod can have a read-only device"));
            }
        };
        let others = match request.readonly {
            true => vec![device.path().to_owned()],
            false => self.pins.over(&device)?,
        };
        let _publishing = self.publishing.lock();
        if mounts::device_at(target)?.is_none() {
            sharing::check_unpublished(volume, &others)?;
        }
        mounts::bind(source, target, false).map(|()| Empty {})
    }

    /// Where the device's file system is mounted, or `None` for a block device.
    ///
    /// Kubelet does not stage a volume again if its node was fenced, and has got it back for another pod.
    /// So the dead mount is replaced here.
    fn staged<'a>(
        &self,
        request: &'a NodePublish,
        access: Access,
        device: &Device,
    ) -> Result<Option<&'a Path>, Status> {
        let Access::Mount { file_system, flags } = access else { return Ok(None) };
        let (volume, staging) =
            (&request.volume_id, path("the staging path", &request.staging_target_path)?);
        if mounts::device_at(staging).ok().flatten() != Some(device.number()) {
            if staging.try_exists().is_ok_and(|it| !it) {
                let why = format!("{volume} is not staged at {staging:?}");
                return Err(Status::failed_precondition(why));
            }
            let _busy = self.busy.take(volume)?;
            file_system::stage(device, file_system, flags, staging)?;
        }
        Ok(Some(staging))
    }

    /// Another call can't until the result is dropped, by when the target must be mounted.
    fn become_sole_target(&self, volume: &str, target: &Path) -> Result<impl Drop, Status> {
        let (busy, record) = (self.busy.take(volume)?, self.sole_target(volume));
        if let Ok(other) = fs::read_link(&record)
            && other != target
            && mounts::device_at(&other)?.is_some()
        {
            return Err(Status::failed_precondition(format!(
                "{volume} is for one pod, which has it at {other:?}"
            )));
        }
        fs::remove_file(&record).ok();
        fs::create_dir_all(&self.config.state)
            .and_then(|()| symlink(target, &record))
            .map_err(failure(&record))?;
        Ok(busy)
    }

    /// The link to where a ReadWriteOncePod volume is published.
    fn sole_target(&self, volume: &str) -> PathBuf {
        self.config.state.join(format!("target.{}", crate::digest(volume)))
    }

    fn unpublish(&self, request: &VolumeAt) -> Result<Empty, Status> {
        required("the volume's id", &request.volume_id)?;
        let (target, _busy) =
            (path("the target path", &request.path)?, self.busy.take(&request.path)?);
        // XFS that has shut down answers with an error, and must be unmounted all the same.
        if matches!(mounts::device_at(target), Ok(Some(_))) && !target.is_dir() {
            // One that has been fenced can save nothing, and must go all the same.
            if let Err(error) = fs::File::open(target).and_then(|it| it.sync_all()) {
                warn!(volume = request.volume_id, %error, "can't sync a device");
            }
        }
        mounts::unmount(target)?;
        let record = self.sole_target(&request.volume_id);
        if let Ok(_busy) = self.busy.take(&request.volume_id)
            && fs::read_link(&record).is_ok_and(|it| it == target)
        {
            fs::remove_file(&record).map_err(failure(&record))?;
        }
        match if target.is_dir() { fs::remove_dir(target) } else { fs::remove_file(target) } {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failure(target)(error)),
            _ => Ok(Empty {}),
        }
    }

    fn expand(&self, request: &NodeExpand) -> Result<Size, Status> {
        let volume = required("the volume's id", &request.volume_id)?;
        let (published, number) = published_at(&request.volume_path)?;
        let _busy = self.busy.take(volume)?;
        let path = device::path_of(number)?;
        let bytes = device::size(&path)? as i64;
        if request.capacity_range.as_ref().is_some_and(|it| bytes < it.required_bytes) {
            return Err(Status::unavailable(format!("the device of {volume} has yet to grow")));
        }
        if published.is_dir() {
            // A pod's own mount may be read-only.
            let staging = Path::new(&request.staging_target_path);
            let is_staged = staging.is_absolute() && mounts::device_at(staging)? == Some(number);
            file_system::grow(&path, if is_staged { staging } else { published })?;
        }
        Ok(Size { bytes })
    }
}

fn statistics(request: &VolumeAt) -> Result<Statistics, Status> {
    required("the volume's id", &request.volume_id)?;
    let (path, _) = published_at(&request.path)?;
    if !path.is_dir() {
        let usage =
            Usage { total: device::size(path)? as i64, unit: UNIT_BYTES, ..Usage::default() };
        return Ok(Statistics { usage: vec![usage] });
    }
    let it = rustix::fs::statvfs(path).map_err(|error| failure(path)(error.into()))?;
    let usage = |unit, each: u64, [total, free, available]: [u64; 3]| Usage {
        total: (total * each) as i64,
        used: ((total - free) * each) as i64,
        available: (available * each) as i64,
        unit,
    };
    let bytes = usage(UNIT_BYTES, it.f_frsize, [it.f_blocks, it.f_bfree, it.f_bavail]);
    Ok(Statistics {
        usage: vec![bytes, usage(UNIT_INODES, 1, [it.f_files, it.f_ffree, it.f_favail])],
    })
}

/// The path, and the number of the device that is mounted there.
fn published_at(path: &str) -> Result<(&Path, u64), Status> {
    let path = Path::new(required("the volume's path", path)?);
    let missing = || Status::not_found(format!("no volume is mounted at {path:?}"));
    Ok((path, mounts::device_at(path)?.ok_or_else(missing)?))
}

fn path<'a>(field: &str, path: &'a str) -> Result<&'a Path, Status> {
    let relative = || Status::invalid_argument(format!("{field} must be absolute"));
    Some(Path::new(required(field, path)?)).filter(|it| it.is_absolute()).ok_or_else(relative)
}

fn not_granted() -> Status {
    Status::unavailable(
        "Baton's attacher has yet to grant this pod the volume; its events say why, if it can't",
    )
}

fn failure(path: &Path) -> impl Fn(io::Error) -> Status {
    move |error| Status::internal(format!("{}: {error}", path.display()))
}
