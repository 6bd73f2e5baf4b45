//! How long a leaving disk's fence waits for the writes that its clients have left behind.

use std::collections::HashMap;
use std::time::Duration;

use baton_proto::{Generation, VolumeId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// Twice the longest stall that a fault may cause. No host can put its fence off for longer.
const WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct LastWrites {
    /// Each outlasts its wait, since the call may time out before the fence, and be repeated.
    deadlines: Mutex<HashMap<VolumeId, (Generation, Instant)>>,
}

impl LastWrites {
    /// The time counts from the first try of the call.
    pub async fn wait(&self, disks: &[(VolumeId, Generation)], writes: impl Future<Output = ()>) {
        let deadline = |&(volume, generation): &(VolumeId, Generation)| {
            let (mut all, new) = (self.deadlines.lock(), (generation, Instant::now() + WAIT_MAX));
            let known = all.entry(volume).or_insert(new);
            if known.0 < generation {
                *known = new;
            }
            known.1
        };
        let last = disks.iter().map(deadline).max();
        if let Some(last) = last {
            let _ = timeout_at(last, writes).await;
        }
    }

    /// The volume's fence is committed.
    pub fn forget(&self, volume: VolumeId) {
        self.deadlines.lock().remove(&volume);
    }
}

#[cfg(test)]
mod tests {
    use baton_api::NewAttachment;
    use baton_proto::admin::Command;
    use baton_proto::limits::GATEWAY_SILENCE;
    use tokio::time::sleep_until;

    use super::*;
    use crate::attachments::disks::record_unsettled;
    use crate::catalog::rows::{Attachment, DiskStage};
    use crate::repeat::repeat;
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

    /// L321.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_new_controller_gives_up_on_no_host_that_has_had_no_time_to_dial() {
        let (started, rig) = (Instant::now(), Rig::new().await);
        rig.calls.hosts.finish_writes("absent", &begin_unplug(&rig).await.disks[1..]).await;
        assert!(started.elapsed() >= GATEWAY_SILENCE, "it gave up after {:?}", started.elapsed());
    }

    /// How many seconds a detach waits, over all of its tries, for writes that stand still so long.
    async fn waited_s(last_writes: &LastWrites, generation: u64, stall_s: u64) -> u64 {
        let (began, disks) = (Instant::now(), &[(VolumeId(1), Generation(generation))]);
        let detach = || async move {
            last_writes.wait(disks, sleep_until(began + Duration::from_secs(stall_s))).await;
            Ok(())
        };
        while repeat(detach).await.is_err() {}
        began.elapsed().as_secs()
    }

    /// L270.
    #[tokio::test(start_paused = true)]
    async fn a_detach_outwaits_the_longest_stall_that_is_allowed() {
        assert_eq!(waited_s(&LastWrites::default(), 1, 10).await, 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_that_never_finishes_puts_each_fence_off_only_once() {
        let last_writes = LastWrites::default();
        for (generation, seconds) in [(1, 20), (1, 0), (2, 20)] {
            assert_eq!(waited_s(&last_writes, generation, 1000).await, seconds);
        }
    }
}
