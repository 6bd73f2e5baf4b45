//! Nodes that return with an empty disk, or with a copy of their disk from before the timed part.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use baton_local::{Process, Role};

use super::Run;
use super::events::Scene;
use super::scratch::execute;
use super::stage::{Local, blocking};
use crate::Error;
use crate::error::Doing;
use crate::workload::{Action, Disk, Event};

/// Time for a stopped node's last writes to reach its disk.
const DISK_SETTLES: Duration = Duration::from_millis(200);

impl Run {
    pub async fn replace_disks(&self, scene: &Scene<'_>, disk: Disk) -> Result<(), Error> {
        let (local, event, nodes) = (self.stage.local().clone(), scene.index, scene.nodes.clone());
        let replace = move |node| {
            let process = local.process(Role::Node, node);
            process.empty_data()?;
            if disk == Disk::Old {
                let copy = old_disk(&local, event, node);
                fs::rename(copy, process.entry().data).doing("put an old disk back")?;
            }
            Ok(())
        };
        blocking(move || nodes.into_iter().try_for_each(replace)).await
    }

    fn old_disk_events(&self) -> impl Iterator<Item = usize> {
        let is_old = |event: &Event| matches!(event.action, Action::Kill { disk: Disk::Old, .. });
        self.workload.events.iter().enumerate().filter(move |it| is_old(it.1)).map(|it| it.0)
    }

    pub fn wants_old_disks(&self) -> bool {
        self.old_disk_events().next().is_some()
    }

    /// Draws the nodes of each event that brings old disks back, and copies their disks as a power
    /// cut would leave them. Every node is stopped meanwhile, so that none takes another for lost.
    pub async fn copy_old_disks(
        &self,
        served: &[u64],
    ) -> Result<HashMap<usize, Vec<usize>>, Error> {
        let mut chosen = HashMap::new();
        for event in self.old_disk_events() {
            chosen.insert(event, self.draw_nodes(event, served).await?);
        }
        let local = self.stage.local().clone();
        blocking(move || {
            let all = || local.cluster.with_role(Role::Node);
            all().try_for_each(Process::pause)?;
            std::thread::sleep(DISK_SETTLES);
            for (&event, nodes) in &chosen {
                nodes.iter().try_for_each(|&node| copy_disk(&local, event, node))?;
            }
            all().try_for_each(Process::resume)?;
            Ok(chosen)
        })
        .await
    }
}

fn copy_disk(local: &Local, event: usize, node: usize) -> Result<(), Error> {
    let (data, copy) = (local.process(Role::Node, node).entry().data, old_disk(local, event, node));
    // A drive's files are sparse, and far larger than what they hold.
    execute(
        Command::new("cp").args(["-a", "--reflink=auto", "--sparse=always"]).args([&data, &copy]),
    )?;
    execute(Command::new("sync").arg("--file-system").arg(&copy))
}

fn old_disk(local: &Local, event: usize, node: usize) -> PathBuf {
    local.scratch.path().join(format!("old-disk-{event}-{node}"))
}
