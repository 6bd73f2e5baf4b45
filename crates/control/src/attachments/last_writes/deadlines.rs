//! How long a leaving disk's fence waits for its host's word.

use std::collections::HashMap;
use std::time::Duration;

use baton_proto::{Generation, Ownership, VolumeId};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::members::STALL;

/// The wait ends once no write has landed for twice the longest stall that a fault may cause.
const STANDSTILL_MAX: Duration = STALL.saturating_mul(2);
/// Writes that keep landing put the fence off for as long as the whole volume would take at this rate,
const BYTES_PER_S_MIN: u64 = 128 << 10;
/// and at most for this long.
const EXTENSION_MAX: Duration = Duration::from_secs(3600);
/// How long a wait is remembered, from its beginning.
const MEMORY: Duration = EXTENSION_MAX.saturating_mul(2);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub type Key = (VolumeId, Generation);

/// What a volume's target says of it. A host's own word would let it put off its fence at no cost.
pub struct Progress {
    pub ownership: Ownership,
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Saved,
    MayBeLost,
}

struct Wait {
    generation: Generation,
    began: Instant,
    deadline: Instant,
    seen: Option<Ownership>,
    /// When the agent was last known to have writes left.
    busy_at: Option<Instant>,
    is_forced: bool,
    verdict: Option<Verdict>,
}

/// Each disk's wait is remembered, since its call may time out and be repeated, or have a rival that commits first.
#[derive(Default)]
pub struct Deadlines(Mutex<HashMap<VolumeId, Wait>>);

impl Deadlines {
    /// Returns once all of the disks are out of time. That counts from the first try of the call.
    pub async fn expiry<F>(&self, disks: &[Key], look: impl Fn(VolumeId) -> F)
    where
        F: Future<Output = Option<Progress>>,
    {
        let deadline = || {
            let of = |key| self.with(key, |it| it.verdict.is_none().then_some(it.deadline));
            disks.iter().copied().filter_map(of).max()
        };
        let review = async |key: Key| {
            if let Ok(Some(progress)) = timeout(LOOK_INTERVAL, look(key.0)).await {
                self.with(key, |it| it.note(progress));
            }
        };
        while let Some(last) = deadline() {
            sleep_until(last.min(Instant::now() + LOOK_INTERVAL)).await;
            join_all(Vec::from_iter(disks.iter().copied().map(&review))).await;
            if deadline().is_some_and(|last| last <= Instant::now()) {
                disks.iter().for_each(|key| self.conclude(*key, Verdict::MayBeLost));
            }
        }
    }

    /// `None` while it waits.
    pub fn verdict(&self, key: Key) -> Option<Verdict> {
        self.with(key, |it| it.verdict)
    }

    /// The first verdict stands.
    pub fn conclude(&self, key: Key, verdict: Verdict) {
        self.with(key, |it| _ = it.verdict.get_or_insert(verdict));
    }

    /// From now on, writes that land earn it no time, and it loses what they have earned.
    pub fn force(&self, key: Key) {
        self.with(key, |it| (it.is_forced, it.deadline) = (true, it.began + STANDSTILL_MAX));
    }

    /// Its host has block devices, which keep writes that programs have been told are done. No standstill ends the
    /// wait for those, unless it is forced.
    pub fn allow_for_buffers(&self, key: Key) {
        self.with(key, |it| {
            if !it.is_forced {
                it.deadline = it.began + EXTENSION_MAX + STANDSTILL_MAX;
            }
        });
    }

    /// The agent has answered a later question, so it has writes left unless there is a verdict.
    pub fn note_busy(&self, key: Key) {
        self.with(key, |it| it.busy_at = Some(Instant::now()));
    }

    /// How long ago the agent was last known to have writes left.
    pub fn since_busy(&self, key: Key) -> Option<Duration> {
        self.with(key, |it| it.busy_at.filter(|_| it.verdict.is_none()).map(|at| at.elapsed()))
    }

    /// For how long it has waited, unless it is forced.
    pub fn waited_unforced(&self, key: Key) -> Option<Duration> {
        self.with(key, |it| (!it.is_forced).then(|| it.began.elapsed()))
    }

    fn with<T>(&self, (volume, generation): Key, act: impl FnOnce(&mut Wait) -> T) -> T {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, it| it.began.elapsed() < MEMORY);
        }
        let wait = all.entry(volume).or_insert_with(|| Wait::new(generation));
        if wait.generation < generation {
            *wait = Wait::new(generation);
        }
        // A late try for an earlier attachment has no say in a later one's wait.
        match wait.generation == generation {
            true => act(wait),
            false => act(&mut Wait { verdict: Some(Verdict::Saved), ..Wait::new(generation) }),
        }
    }
}

impl Wait {
    fn new(generation: Generation) -> Self {
        let began = Instant::now();
        let deadline = began + STANDSTILL_MAX;
        Self {
            generation,
            began,
            deadline,
            seen: None,
            busy_at: None,
            is_forced: false,
            verdict: None,
        }
    }

    fn note(&mut self, Progress { ownership, size_bytes }: Progress) {
        let is_ours =
            ownership.owner.as_ref().map(|it| it.grant.generation) == Some(self.generation);
        let has_advanced = self.seen.as_ref().is_some_and(|then| ownership.has_written_since(then));
        if is_ours && has_advanced && !self.is_forced {
            let extension = Duration::from_secs(size_bytes / BYTES_PER_S_MIN).min(EXTENSION_MAX);
            let earned = Instant::now().min(self.began + extension) + STANDSTILL_MAX;
            self.deadline = self.deadline.max(earned);
        }
        self.seen = Some(ownership);
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Grant, HostId, Outcome, SessionId, Writer};

    use super::*;
    use crate::repeat::repeat;

    const MIB: u64 = 1 << 20;

    /// A host that lands a write each second for so long, and then has nothing more to save, or is stuck.
    struct Host {
        generation: u64,
        size_bytes: u64,
        writes_for_s: u64,
        done_after_s: u64,
    }

    const STUCK: Host =
        Host { generation: 1, size_bytes: 64 * MIB, writes_for_s: 0, done_after_s: 1 << 20 };

    /// How many seconds a detach waits, over all of its tries.
    async fn waited_s(deadlines: &Deadlines, host: Host) -> u64 {
        let (began, key) = (Instant::now(), (VolumeId(1), Generation(host.generation)));
        let (grant, session) = (Grant { generation: key.1, host: HostId(1) }, SessionId(1));
        let mut ownership = Ownership::default();
        ownership.offer(grant);
        ownership.claim(grant);
        ownership.open(grant, None, session);
        let state = &Mutex::new((ownership, 0));
        let look = |_| async move {
            let (ownership, sequence) = &mut *state.lock();
            if began.elapsed().as_secs() <= host.writes_for_s {
                let writer = Writer { grant, session, sequence: *sequence };
                assert_eq!(ownership.write(writer), Outcome::Applied);
                *sequence += 1;
            }
            Some(Progress { ownership: ownership.clone(), size_bytes: host.size_bytes })
        };
        let detach = || async move {
            let (disks, done) = (&[key], began + Duration::from_secs(host.done_after_s));
            _ = tokio::time::timeout_at(done, deadlines.expiry(disks, look)).await;
            Ok(())
        };
        while repeat(detach).await.is_err() {}
        began.elapsed().as_secs()
    }

    /// L270.
    #[tokio::test(start_paused = true)]
    async fn a_detach_outwaits_the_longest_stall_that_is_allowed() {
        assert_eq!(waited_s(&Deadlines::default(), Host { done_after_s: 10, ..STUCK }).await, 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_that_never_finishes_puts_each_fence_off_only_once() {
        let deadlines = Deadlines::default();
        for (generation, seconds) in [(1, 20), (1, 0), (2, 20)] {
            assert_eq!(waited_s(&deadlines, Host { generation, ..STUCK }).await, seconds);
        }
        assert_eq!(deadlines.verdict((VolumeId(1), Generation(2))), Some(Verdict::MayBeLost));
    }

    /// L920.
    #[tokio::test(start_paused = true)]
    async fn a_detach_waits_while_writes_land_but_not_for_ever() {
        let busy = Host { writes_for_s: u64::MAX, ..STUCK };
        for (host, seconds) in [
            (Host { done_after_s: 300, ..busy }, 300),
            (Host { writes_for_s: 100, ..busy }, 120),
            (Host { size_bytes: 64 * MIB, ..busy }, 532),
            (Host { size_bytes: 1 << 40, ..busy }, 3620),
        ] {
            assert_eq!(waited_s(&Deadlines::default(), host).await, seconds);
        }
    }

    /// L920.
    #[tokio::test(start_paused = true)]
    async fn no_standstill_ends_the_wait_for_a_devices_buffers_unless_it_is_forced() {
        let key = (VolumeId(1), Generation(1));
        for (is_forced, seconds) in [(false, 600), (true, 20)] {
            let deadlines = Deadlines::default();
            if is_forced {
                deadlines.force(key);
            }
            deadlines.allow_for_buffers(key);
            let host = Host { writes_for_s: 5, done_after_s: 600, ..STUCK };
            assert_eq!(waited_s(&deadlines, host).await, seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_forced_detach_gives_no_time_for_writes_that_land() {
        let (deadlines, busy) = (Deadlines::default(), Host { writes_for_s: u64::MAX, ..STUCK });
        assert_eq!(waited_s(&deadlines, Host { done_after_s: 60, ..busy }).await, 60);
        deadlines.force((VolumeId(1), Generation(1)));
        assert_eq!(waited_s(&deadlines, busy).await, 0);
    }
}
