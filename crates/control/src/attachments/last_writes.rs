//! A leaving disk's fence waits for the writes that its clients have left behind, in the agent or in the kernel.

mod deadlines;
mod device_hosts;

use std::sync::Arc;
use std::time::Duration;

use baton_proto::admin::{Command, CommandError};
use baton_proto::limits::SILENCE;
use baton_proto::{HostId, Party, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use self::deadlines::{Deadlines, Key, Progress, Verdict};
pub use self::device_hosts::DeviceHost;
use self::device_hosts::DeviceHosts;
use crate::catalog::Catalog;
use crate::catalog::rows::{Disk, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Links, STALL, Targets, Versions};
use crate::part::part;

/// How often a wait looks whether its host is still heard.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

part! {
    pub struct LastWrites {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
    }
    owns {
        deadlines: Deadlines,
        device_hosts: DeviceHosts,
    }
}

impl LastWrites {
    pub async fn watch_hosts(self: Arc<Self>) {
        self.device_hosts.watch(&self.links, &self.catalog, &self.versions).await
    }

    /// The host has just presented a block device.
    pub fn note_device(&self, host: HostId) {
        self.device_hosts.add(host);
    }

    pub fn has_devices(&self, host: HostId) -> bool {
        self.device_hosts.contains(host)
    }

    pub async fn wait(&self, host: HostId, leaving: &[Disk]) -> Result<()> {
        let keys = Vec::from_iter(leaving.iter().map(key));
        if !keys.is_empty() {
            self.device_hosts.recall(host, &self.catalog).await?;
        }
        if self.has_devices(host) {
            keys.iter().for_each(|it| self.deadlines.allow_for_buffers(*it));
        }
        let look = |volume| self.progress(leaving, volume);
        tokio::select! {
            biased;
            () = self.deadlines.expiry(&keys, look) => {}
            () = self.await_word(host, &keys) => {}
        }
        Ok(())
    }

    /// Their wait is neither prolonged by writes that land, nor kept up for an agent that is away.
    pub fn force(&self, leaving: &[Disk]) {
        leaving.iter().for_each(|disk| self.deadlines.force(key(disk)));
    }

    /// Whether the wait for the disk has been given up, so that its fence may cut writes off.
    pub fn may_be_lost(&self, disk: &Disk) -> bool {
        self.deadlines.verdict(key(disk)) == Some(Verdict::MayBeLost)
    }

    async fn progress(&self, disks: &[Disk], volume: VolumeId) -> Option<Progress> {
        let name = &disks.iter().find(|it| it.id == volume)?.name;
        let row = self.catalog.get::<Volume>(name).await.ok()?.filter(|it| it.id == volume)?;
        let state = self.targets.describe(&row).await.ok()?.description.state;
        Some(Progress { size_bytes: state.size_bytes(), ownership: state.ownership })
    }

    /// It waits for as long as the host lives. An agent's successor has its writes, so that is asked anew.
    async fn await_word(&self, host: HostId, disks: &[Key]) {
        let party = Party::Host(host);
        let may_return = || {
            let waited = disks.iter().filter_map(|it| self.deadlines.waited_unforced(*it)).min();
            let was_busy = |key: &Key| self.deadlines.since_busy(*key).is_some_and(|it| it < STALL);
            waited.is_some_and(|waited| {
                disks.iter().any(was_busy) || self.device_hosts.may_return(host, waited)
            })
        };
        // A host that said nothing else meanwhile would count as silent.
        let roll_calls = async {
            loop {
                sleep(SILENCE / 4).await;
                if self.links.command(party, Command::Exports).await.is_some() {
                    disks.iter().for_each(|it| self.deadlines.note_busy(*it));
                }
            }
        };
        let absence = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                if self.links.is_responsive(party) {
                    self.device_hosts.note_heard(host);
                } else if self.links.is_up(party) && !may_return() {
                    return;
                }
            }
        };
        let answers = async {
            self.fleet.await_dialling(|| !self.links.is_up(party)).await;
            while self.links.await_successor(party).await || may_return() {
                let asked = join_all(Vec::from_iter(disks.iter().map(|it| self.ask(party, *it))));
                if asked.await.iter().all(Option::is_some) {
                    return;
                }
                sleep(PROBE_INTERVAL).await;
            }
        };
        let is_silent = tokio::select! {
            () = answers => false,
            () = absence => true,
            () = roll_calls => false,
        };
        // An agent that has ended keeps no writes for a socket's clients. One that is silent may have some.
        for &disk in disks {
            if is_silent
                || self.deadlines.since_busy(disk).is_some()
                || self.device_hosts.contains(host)
            {
                self.deadlines.conclude(disk, Verdict::MayBeLost);
            }
        }
    }

    /// `None` if the agent has hung up instead.
    async fn ask(&self, host: Party, key @ (volume, generation): Key) -> Option<()> {
        if self.deadlines.verdict(key).is_none() {
            let answer = self.links.command(host, Command::FinishWrites { volume, generation });
            let verdict = match answer.await? {
                Err(CommandError::Failed(_)) => Verdict::MayBeLost,
                _ => Verdict::Saved,
            };
            self.deadlines.conclude(key, verdict);
        }
        Some(())
    }
}

fn key(disk: &Disk) -> Key {
    (disk.id, disk.generation)
}

#[cfg(test)]
mod tests {
    use baton_api::NewAttachment;
    use baton_proto::limits::GATEWAY_SILENCE;
    use tokio::time::Instant;

    use super::*;
    use crate::attachments::disks::record_unsettled;
    use crate::catalog::rows::{Attachment, DiskStage};
    use crate::intent::{Caller, Intent};
    use crate::rig::Rig;

    /// Leaves a VM as an unplug of its second disk does, while that waits.
    async fn begin_unplug(rig: &Rig) -> Attachment {
        let volumes = vec!["root".to_owned(), "data".to_owned()];
        for volume in &volumes {
            rig.add_volume(volume).await;
        }
        let new =
            NewAttachment { name: "vm".into(), host: "h1".into(), volumes, ..Default::default() };
        rig.calls.attachments.attach(&new).await.unwrap();
        let mut transaction = rig.catalog.transaction();
        let mut vm: Attachment = transaction.get("vm").await.unwrap().unwrap();
        vm.disks[1].stage = DiskStage::Leaving;
        record_unsettled(&mut transaction, &vm).await.unwrap();
        rig.members.lock().commands.clear();
        vm
    }

    /// L320.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_update_of_the_vm_closes_no_leaving_disk_before_its_last_writes() {
        let rig = Rig::new().await;
        let leaving = begin_unplug(&rig).await.disks[1].id;
        rig.calls.volume_changes.finish_growth("root").await.unwrap();
        let step = |command: &Command| match command {
            Command::FinishWrites { volume, .. } if *volume == leaving => Some("finish"),
            Command::Export(it) if it.volumes.iter().all(|it| it.id != leaving) => Some("close"),
            _ => None,
        };
        let steps = Vec::from_iter(rig.members.lock().commands.iter().filter_map(step));
        assert_eq!(steps, ["finish", "close"]);
    }

    /// L920. It is another controller that has heard of the host's devices.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_detach_from_an_absent_host_with_devices_says_at_each_repeat_that_writes_may_be_lost()
    {
        let rig = Rig::new().await;
        let mut vm = begin_unplug(&rig).await;
        vm.host = "absent".into();
        let mut transaction = rig.catalog.transaction();
        transaction.put(&vm);
        transaction.put(&DeviceHost { host: HostId::named("absent") });
        transaction.commit().await.unwrap();
        let attachments = &rig.calls.attachments;
        let intent = Intent::new(<_>::default(), Caller::new(|| true));
        rig.calls.hosts.last_writes().force(&vm.disks);
        attachments.detach("vm", &intent).await.unwrap();
        assert_eq!(attachments.unsaved(Some("vm"), &[]).await.unwrap(), ["root", "data"]);

        let volumes = vec!["root".to_owned()];
        let new =
            NewAttachment { name: "next".into(), host: "h1".into(), volumes, ..Default::default() };
        attachments.attach(&new).await.unwrap();
        assert_eq!(attachments.unsaved(Some("vm"), &[]).await.unwrap(), ["data"]);
    }

    /// L321.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_new_controller_gives_up_on_no_host_that_has_had_no_time_to_dial() {
        let (started, rig) = (Instant::now(), Rig::new().await);
        rig.calls
            .hosts
            .finish_writes("absent", &begin_unplug(&rig).await.disks[1..])
            .await
            .unwrap();
        assert!(started.elapsed() >= GATEWAY_SILENCE, "it gave up after {:?}", started.elapsed());
    }
}
