//! Keeps a panic in one volume's handling from ending the node.
//!
//! Every event reaches a replica through [`Shard::with`]. A replica that panics is thrown away, and is
//! later started afresh from the store, as if it alone had crashed. While it is stopped it is still a
//! member, and says nothing that a majority could count.
//!
//! A panic inside the store is not caught, since all of the shard's volumes rest on that.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use baton_proto::peer::{Body, Envelope};
use baton_proto::{Time, VolumeId};

use super::Shard;
use crate::context::Context;
use crate::replication::{Fate, Replica};
use crate::store::{Store, Vote};
use crate::tuning::{JITTER, RECENT};

/// The volumes whose replicas have lately panicked.
#[derive(Default)]
pub struct Restarts(BTreeMap<VolumeId, Restart>);

struct Restart {
    at: Time,
    /// It doubles with each panic that soon follows a restart, so that a lasting fault costs little.
    pause: Duration,
    is_stopped: bool,
}

impl Restarts {
    pub fn is_stopped(&self, volume: VolumeId) -> bool {
        self.0.get(&volume).is_some_and(|it| it.is_stopped)
    }

    pub fn is_due(&self, now: Time, volume: VolumeId) -> bool {
        self.0.get(&volume).is_some_and(|it| it.is_stopped && it.at <= now)
    }

    /// The replica is being started, or erased.
    pub fn cancel(&mut self, volume: VolumeId) {
        self.0.entry(volume).and_modify(|it| it.is_stopped = false);
    }

    /// Called each second, since a message may be lost.
    pub fn repeat_resignations(&self, cx: &mut Context) {
        self.stopped().for_each(|volume| resign(cx, volume));
    }

    pub fn stopped(&self) -> impl Iterator<Item = VolumeId> {
        self.0.iter().filter(|(_, it)| it.is_stopped).map(|(&volume, _)| volume)
    }

    /// Returns when to start the replica again.
    fn plan(&mut self, now: Time, volume: VolumeId) -> Time {
        self.0.retain(|_, last| last.is_stopped || now - last.at < RECENT);
        let pause = self.0.get(&volume).map_or(JITTER, |last| RECENT.min(2 * last.pause));
        self.0.insert(volume, Restart { at: now + pause, pause, is_stopped: true });
        now + pause
    }
}

impl<S: Store + 'static> Shard<S> {
    /// Gives an event to a replica, if one runs here, and then sees to its fate.
    pub(super) fn with(
        &mut self,
        volume: VolumeId,
        event: impl FnOnce(&mut Replica, &mut Context),
    ) {
        let fate = self.guard(volume, |shard| {
            let replica = shard.replicas.get_mut(&volume)?;
            replica.is_at_rest = false;
            event(replica, &mut shard.cx);
            Some(replica.fate())
        });
        match fate.flatten() {
            None | Some(Fate::Lives) => {}
            Some(Fate::Reload) => self.load(volume),
            Some(Fate::Dismissed) => self.erase(volume),
            Some(Fate::Diverged) => self.freeze_diverged(volume),
        }
    }

    pub(super) fn with_each(&mut self, event: impl Fn(&mut Replica, &mut Context)) {
        for volume in Vec::from_iter(self.replicas.keys().copied()) {
            self.with(volume, &event);
        }
    }

    /// Does some of one volume's work. If that panics, the volume's replica is stopped.
    pub(super) fn guard<R>(
        &mut self,
        volume: VolumeId,
        work: impl FnOnce(&mut Self) -> R,
    ) -> Option<R> {
        match catch_unwind(AssertUnwindSafe(|| work(self))) {
            Ok(result) => return Some(result),
            Err(panic) if self.cx.store.is_poisoned() => resume_unwind(panic),
            Err(_) => self.stop(volume),
        }
        None
    }

    /// Whether the store's copy belongs to a member of the volume's group, running or not.
    pub(super) fn has_member(&self, volume: VolumeId) -> bool {
        self.replicas.contains_key(&volume) || self.restarts.is_stopped(volume)
    }

    #[cold]
    fn stop(&mut self, volume: VolumeId) {
        tracing::error!(%volume, "its replica has panicked, and will be restarted");
        self.cx.stats.panics += 1;
        let has_copy = self.cx().store.state(volume).is_some();
        if has_copy && !volume.is_remnant() && !self.quarantined.contains(&volume) {
            self.unload(volume);
            let at = self.restarts.plan(self.cx.now, volume);
            self.cx.agenda.set_alarm(at, volume);
            resign(self.cx(), volume);
        }
    }
}

/// The shard lives on, so nothing else would tell the other members if they have lost their target.
fn resign(cx: &mut Context, volume: VolumeId) {
    let Vote { me, epoch, .. } = cx.store.vote(volume);
    let members = cx.store.state(volume).map(|state| state.members.clone()).unwrap_or_default();
    for member in members.into_iter().filter(|member| member.id != me) {
        let envelope = Envelope { volume, from: me, to: member.id, epoch, body: Body::Resigned };
        cx.need_peer(member.shard);
        cx.send_envelope(member.shard, envelope);
    }
}
