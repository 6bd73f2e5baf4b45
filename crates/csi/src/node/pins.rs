//! Keeps the number of each device that a pod has had from going to another volume, until that pod has gone.
//!
//! A launcher keeps a hot-plugged disk's device node, and its right to open that, after kubelet has let go
//! of the disk. If the number were reused, its tenant could reach another's volume.
//!
//! A pin is a read-only loop device over the device, since that outlives this process. The folder has a
//! device node `POD/NAME` for each, by which its loop device is found.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use tonic::Status;

use super::device::Device;
use super::failure;
use super::mounts::run;
use crate::grpc::Busy;

pub struct Pins {
    folder: PathBuf,
    /// Kubelet's folder of pods.
    pods: PathBuf,
    busy: Busy,
}

impl Pins {
    pub fn new(folder: PathBuf, pods: PathBuf) -> Self {
        Self { folder, pods, busy: Busy::default() }
    }

    /// Returns the loop device's path.
    pub fn pin(&self, device: &Device, pod: &str) -> Result<PathBuf, Status> {
        let is_uid =
            !pod.is_empty() && pod.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        if !is_uid || !self.pods.join(pod).is_dir() {
            let why = format!("{:?} has no pod {pod:?}: is that kubelet's folder?", self.pods);
            return Err(Status::failed_precondition(why));
        }
        let node = self.folder.join(pod).join(device.name());
        let _busy = self.busy.take(&node.to_string_lossy())?;
        if let Some(found) = loops_over(&node)?.pop() {
            return Ok(found);
        }
        fs::create_dir_all(self.folder.join(pod)).map_err(failure(&self.folder))?;
        fs::remove_file(&node).ok();
        let made = mknodat(CWD, &node, FileType::BlockDevice, Mode::RUSR, device.number());
        made.map_err(|error| failure(&node)(error.into()))?;
        let options = ["--find", "--show", "--read-only", "--direct-io=on"];
        run(Command::new("losetup").args(options).arg(&node)).map(PathBuf::from)
    }

    /// The paths of all pods' loop devices over it.
    pub fn over(&self, device: &Device) -> Result<Vec<PathBuf>, Status> {
        let mut all = Vec::new();
        for pod in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            all.extend(loops_over(&pod.path().join(device.name()))?);
        }
        Ok(all)
    }

    pub fn release_unused(&self) -> Result<(), Status> {
        let Ok(all) = fs::read_dir(&self.folder) else { return Ok(()) };
        let is_gone =
            |pod: &fs::DirEntry| self.pods.join(pod.file_name()).try_exists().is_ok_and(|it| !it);
        let results = Vec::from_iter(all.flatten().filter(is_gone).map(|pod| release(&pod.path())));
        results.into_iter().collect()
    }
}

fn release(folder: &Path) -> Result<(), Status> {
    for node in fs::read_dir(folder).map_err(failure(folder))?.flatten() {
        for pin in loops_over(&node.path())? {
            run(Command::new("losetup").arg("--detach").arg(pin))?;
        }
    }
    fs::remove_dir_all(folder).map_err(failure(folder))
}

fn loops_over(node: &Path) -> Result<Vec<PathBuf>, Status> {
    if !node.exists() {
        return Ok(Vec::new());
    }
    let options = ["--noheadings", "--output", "NAME", "--associated"];
    Ok(run(Command::new("losetup").args(options).arg(node))?.lines().map(PathBuf::from).collect())
}
