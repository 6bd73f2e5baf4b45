//! The answering end: finding the copy that a `Get` means, and reading it.
//!
//! A `Get` that nobody waits for stands in the queue of the path to its asker, and is read from the
//! drive only when its turn comes. So a rebuild or a fill takes what writes leave of that link and both
//! drives.

use std::collections::BTreeMap;

use baton_proto::fetch::{Fetch, Image, Step, View};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, EXTENT_BYTES};
use baton_proto::peer::{Patch, Want};
use baton_proto::{Extent, Reader, ShardId, Since, SnapshotId, Time, VolumeId};

use super::found::{Found, data_blocks};
use super::resolver::Resolver;
use super::{Env, Fetched, Verdict, image_of, needs_origin};
use crate::context::Context;
use crate::flow::{Call, Class, Demand, FETCHES_PER_SHARD, Sender};
use crate::need::{Cause, Need};
use crate::store::{DELETED_TOMBSTONE, Ticket};
use crate::tuning::FETCH_TIME;

/// The most blocks that are being read for fills, and again for reads, so that a hung drive gathers no more.
const BLOCKS_MAX: usize = FETCHES_PER_SHARD * EXTENT_BLOCKS as usize;
/// The same, for members' versions: how many extents are read for the background, and again for those who wait.
const GATHERS_MAX: usize = 4 * FETCHES_PER_SHARD;

#[derive(Default)]
pub struct Server {
    /// By the asker's volume, in whose name they stand in the queue.
    queued: BTreeMap<VolumeId, Vec<Queued>>,
    /// Of remnants, which first fetch what their own origin has.
    blocked: Vec<Lookup>,
    versions: BTreeMap<Ticket, Get>,
    lookups: BTreeMap<Ticket, Lookup>,
    /// The blocks of the lookups for fills, and of those for reads.
    load: [usize; 2],
}

pub struct Get {
    pub asker: ShardId,
    pub volume: VolumeId,
    pub view: View,
    pub want: Want,
    pub is_awaited: bool,
}

struct Queued {
    get: Get,
    /// After this, the asker would have given up by the time that it had the answer.
    expires_at: Time,
    sender: Sender,
}

/// A `Get` for blocks as one snapshot has them, or the head.
struct Lookup {
    get: Get,
    copy: VolumeId,
    snapshot: Option<SnapshotId>,
    found: Found,
    /// For a remnant: its origin's word on what that has not given.
    origin: Verdict,
}

impl Server {
    pub fn handle_get(&mut self, env: &mut Env, resolver: &mut Resolver, get: Get) {
        if !self.takes(env, &get) {
            return;
        }
        if !get.takes_credit(env.cx) {
            return self.begin(env, resolver, get);
        }
        let (now, volume) = (env.cx.now, get.volume);
        let mut queued = self.queued.remove(&volume).unwrap_or_default();
        queued.retain(|it| now < it.expires_at && !it.get.is_like(&get));
        let scheduler = env.cx.scheduler_mut();
        let mut sender = Sender::new(scheduler.path_to(get.asker));
        let may_go = get.is_awaited || scheduler.ask(&mut sender, &get.demand(now), true).is_some();
        let new = Queued { get, expires_at: now + FETCH_TIME / 2, sender };
        if may_go {
            self.take_turn(env, resolver, new)
        } else {
            queued.push(new)
        }
        if !queued.is_empty() {
            self.queued.insert(volume, queued);
        }
    }

    /// Returns whether the turn was that of a `Get`.
    pub fn handle_call(&mut self, env: &mut Env, resolver: &mut Resolver, call: Call) -> bool {
        let Some(queued) = self.queued.get_mut(&call.volume) else { return false };
        let Some(at) = queued.iter_mut().position(|it| it.sender.begin_turn(call)) else {
            return false;
        };
        let called = queued.swap_remove(at);
        if queued.is_empty() {
            self.queued.remove(&call.volume);
        }
        if env.cx.now < called.expires_at && self.takes(env, &called.get) {
            self.take_turn(env, resolver, called);
        }
        true
    }

    pub fn handle_receipt(cx: &mut Context, asker: ShardId, volume: VolumeId, extent: Extent) {
        if asker != cx.id {
            let path = cx.scheduler_mut().path_to(asker);
            cx.scheduler_mut().handle_patched(path, volume, extent);
        }
    }

    pub fn handle_fetched(&mut self, env: &mut Env, copy: VolumeId, fetched: Fetched) {
        let is_its = |it: &mut Lookup| (it.copy, it.get.want.extent) == (copy, fetched.extent);
        for lookup in Vec::from_iter(self.blocked.extract_if(.., is_its)) {
            self.gather(env.cx, Lookup { origin: fetched.verdict, ..lookup });
        }
    }

    pub fn handle_gathered(
        &mut self,
        env: &mut Env,
        resolver: &mut Resolver,
        ticket: Ticket,
        patch: Patch,
    ) {
        let at_worst = Verdict::of_own_drives(env.cx, patch.has_unread);
        if let Some(get) = self.versions.remove(&ticket) {
            let is_drive_out = Since(at_worst == Verdict::DriveOut);
            return get.answer(env, Patch { is_drive_out, ..patch });
        }
        let Some(mut lookup) = self.lookups.remove(&ticket) else { return };
        // A drive that fails some reads at random may never give them all at one go.
        if lookup.found.add(patch.blocks) && patch.has_unread && !lookup.found.is_complete() {
            return self.gather(env.cx, lookup);
        }
        *self.load_of(&lookup.get) -= lookup.get.want.damaged.len();
        let verdict = lookup.judge(env, resolver).min(at_worst);
        if verdict == Verdict::Lost
            && let Some(state) = env.cx.store.state(lookup.copy)
        {
            // The asker may be larger than its origin was.
            let snapshot = lookup.snapshot.and_then(|id| state.snapshots.get_kept(id));
            lookup.found.add_zeros_from(snapshot.map_or(state.size_blocks, |it| it.size_blocks));
        }
        lookup.get.answer(env, lookup.found.into_answer(verdict));
    }

    pub fn forget(&mut self, copy: VolumeId) {
        self.versions.retain(|_, get| get.volume != copy);
        let reading = self.lookups.extract_if(.., |_, it| it.copy == copy).map(|(_, it)| it);
        for it in Vec::from_iter(reading.chain(self.blocked.extract_if(.., |it| it.copy == copy))) {
            *self.load_of(&it.get) -= it.get.want.damaged.len();
        }
    }

    /// An asker gives up sooner than a failing drive does, and asks again. The answer that is under way will
    /// do for that. One that gets no answer turns to another source.
    fn takes(&self, env: &Env, get: &Get) -> bool {
        let is_twin = |it: &Get| it.is_like(get) && it.want == get.want;
        let is_rival = |it: &&Get| it.is_awaited == get.is_awaited;
        !get.is_misaddressed(env)
            && match get.view {
                View::Versions(_) => {
                    !self.versions.values().any(is_twin)
                        && self.versions.values().filter(is_rival).count() < GATHERS_MAX
                }
                View::Current(..) => !self.lookups.values().any(|it| it.get.is_like(get)),
                View::Origin(..) => true,
            }
    }

    fn take_turn(&mut self, env: &mut Env, resolver: &mut Resolver, queued: Queued) {
        let Queued { get, mut sender, .. } = queued;
        let demand = get.demand(env.cx.now);
        env.cx.scheduler_mut().note_sent(
            &mut sender,
            &demand,
            get.want.extent.into(),
            demand.bytes,
        );
        self.begin(env, resolver, get);
    }

    fn begin(&mut self, env: &mut Env, resolver: &mut Resolver, get: Get) {
        let (extent, count) = (get.want.extent, get.want.damaged.len());
        let place = match get.view {
            View::Versions(_) => {
                let ticket = env.cx.ticket();
                env.cx.store.gather(ticket, get.volume, get.want.clone());
                self.versions.insert(ticket, get);
                return;
            }
            _ if *self.load_of(&get) + count > BLOCKS_MAX => Err(Verdict::Postponed),
            // So each block is as fresh as the target's would have been.
            View::Current(_, reading) => {
                match env.cx.store.state(get.volume).map(|it| it.applied) {
                    Some(it) if it.epoch == reading.epoch && it.index >= reading.applied => {
                        Ok((get.volume, reading.snapshot))
                    }
                    _ => Err(Verdict::Postponed),
                }
            }
            View::Origin(image, _) => find_image(env, image, &get),
        };
        let found = Found::of(&get.want);
        let (copy, snapshot) = match place {
            Ok(place) => place,
            Err(verdict) => return get.answer(env, found.into_answer(verdict)),
        };
        *self.load_of(&get) += count;
        let lookup = Lookup { get, copy, snapshot, found, origin: Verdict::Lost };
        if copy.is_remnant() && needs_origin(&env.cx.store, copy, snapshot, extent) {
            self.blocked.push(lookup);
            resolver.start(env, copy, Need::Extent(extent, Cause::Read));
        } else {
            self.gather(env.cx, lookup);
        }
    }

    fn gather(&mut self, cx: &mut Context, lookup: Lookup) {
        let (ticket, Want { extent, damaged, .. }) = (cx.ticket(), lookup.found.want());
        cx.store.gather_snapshot(ticket, lookup.copy, lookup.snapshot, extent, &damaged);
        self.lookups.insert(ticket, lookup);
    }

    fn load_of(&mut self, get: &Get) -> &mut usize {
        &mut self.load[usize::from(get.view.is_for_read())]
    }
}

impl Lookup {
    /// Our word on the blocks that could not be read.
    ///
    /// A replica gives up an image's block only once its own fetch has, and begins another each time.
    /// No repair will come to a remnant.
    fn judge(&self, env: &mut Env, resolver: &mut Resolver) -> Verdict {
        let (copy, extent, store) = (self.copy, self.get.want.extent, &env.cx.store);
        match self.get.view {
            _ if self.found.is_complete() => Verdict::Sound,
            View::Current(..) => Verdict::Unreadable,
            _ if copy.is_remnant() && store.may_yet_read(copy, extent) => Verdict::Postponed,
            _ if copy.is_remnant() => self.origin,
            _ => {
                let is_inherited = needs_origin(store, copy, self.snapshot, extent);
                let origin = image_of(store, copy).filter(|_| is_inherited);
                let verdict = match is_inherited && store.is_unfilled(copy, extent) {
                    true => Verdict::Postponed,
                    false => resolver.finding(copy, extent, origin),
                };
                let cause = if is_inherited { Cause::Read } else { Cause::OlderSnapshot };
                resolver.start(env, copy, Need::Extent(extent, cause));
                verdict
            }
        }
    }
}

impl Get {
    /// It is for a member that is not here, or not active.
    fn is_misaddressed(&self, env: &Env) -> bool {
        let (View::Versions(members) | View::Current(members, _)) = self.view else { return false };
        env.active(self.volume).is_none_or(|role| role.id != members.source)
    }

    fn is_like(&self, other: &Self) -> bool {
        let of = |it: &Self| (it.asker, it.volume, it.view, it.want.extent);
        of(self) == of(other)
    }

    fn takes_credit(&self, cx: &Context) -> bool {
        self.asker != cx.id && !self.view.is_for_read()
    }

    /// Until it has been read, an answer counts as a whole extent.
    fn demand(&self, now: Time) -> Demand {
        let (volume, class) = (self.volume, Class::Repair);
        Demand { volume, class, bytes: EXTENT_BYTES, backlogged_since: now }
    }

    fn answer(&self, env: &mut Env, patch: Patch) {
        let &Self { asker, volume, view, .. } = self;
        if self.takes_credit(env.cx) {
            let (scheduler, bytes) =
                (env.cx.scheduler_mut(), data_blocks(&patch).max(1) * BLOCK_BYTES);
            let path = scheduler.path_to(asker);
            // A replica that is being built lacks the log from its first entry on.
            let is_catch_up = self.want.gaps.first().is_some_and(|gap| gap.start > 1);
            scheduler.handle_gathered(path, (volume, self.want.extent), bytes, is_catch_up);
        }
        env.send(asker, Fetch { volume, view, step: Step::Got(Box::new(patch)) });
    }
}

/// The copy here that has the image, and which of its snapshots that is; or else our word on all of it.
///
/// A snapshot never changes, so any replica or remnant may give it. A remnant comes first, unless it
/// lacks something that a replica here could fetch.
fn find_image(
    env: &Env,
    image: Image,
    get: &Get,
) -> Result<(VolumeId, Option<SnapshotId>), Verdict> {
    let store = &env.cx.store;
    let state = store.state(image.volume).filter(|_| env.active(image.volume).is_some());
    let kept = state.and_then(|state| state.snapshots.get_kept(image.snapshot));
    let is_in_replica = kept.is_some_and(|it| it.index == image.index);
    let is_better = |slot| !is_in_replica || store.missing_block(slot, get.want.extent).is_none();
    match (find_remnant(env, image, get.volume), state) {
        (Some(place @ (slot, _)), _) if is_better(slot) => Ok(place),
        _ if is_in_replica => Ok((image.volume, Some(image.snapshot))),
        // The pin has ended, or was lost with a disk that an operator trusted. The asker's members may
        // have the blocks, and so may a copy that will be frozen. A revert that is over needs no such
        // answer: its asker will read that in its log.
        (_, Some(state)) if state.applied.index >= image.index && image.volume != get.volume => {
            Err(Verdict::Unreadable)
        }
        (_, None) if store.tombstone(image.volume) >= DELETED_TOMBSTONE => Err(Verdict::Lost),
        _ => Err(Verdict::Postponed),
    }
}

/// A remnant's last entries may never have been committed, and may have taken the snapshot with other
/// contents. A label or the asker's pin shows that they did not.
fn find_remnant(
    env: &Env,
    image: Image,
    asker: VolumeId,
) -> Option<(VolumeId, Option<SnapshotId>)> {
    let store = &env.cx.store;
    env.copies.remnants(image.volume.volume()).into_iter().find_map(|slot| {
        let state = store.state(slot)?;
        let snapshot = state.view_of_remnant(store.vote(slot).me, image.snapshot)?.snapshot();
        let its_pin = (image.snapshot, Reader::Clone(asker.volume()));
        let is_meant = match image.volume.is_remnant() {
            true => image.volume == slot,
            false => {
                snapshot.is_none()
                    || state.labels.snapshot(image.snapshot).is_some()
                    || state.snapshots.pins().iter().any(|it| (it.snapshot, it.reader) == its_pin)
            }
        };
        let index = snapshot.map_or(state.applied.index, |it| it.index);
        (is_meant && index == image.index).then_some((slot, snapshot.map(|it| it.id)))
    })
}
