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
    use tokio::time::sleep_until;

    use super::*;
    use crate::repeat::repeat;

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
