//! The one way to get a block that a copy lacks.
//!
//! ```text
//!  repair, fills, reads                                               another shard, or this one
//!          │ Need        ┌──────────┐ ──────────── Get ───────────▶ ┌────────┐
//!          └───────────▶ │ Resolver │                               │ Server │ ◀── replica or remnant
//!          ◀─ Outcome ── └──────────┘ ◀─ data, zeros, lost, not now └────────┘
//!                             └──▶ the store, memory, or the one read that asked
//! ```
//!
//! `sources` lists who is asked and in what order, and has the one rule: a block is lost only when
//! every source says so. `extent` stores the answers.

mod extent;
mod findings;
mod found;
mod read;
mod resolver;
mod server;
mod sources;

use std::collections::{BTreeSet, VecDeque};

use baton_proto::fetch::{Fetch, Image, Reading, Step};
use baton_proto::peer::{Patch, PatchBlock, PeerMessage};
use baton_proto::{
    Blocks, Extent, Payload, Position, ReplicaId, ShardId, SnapshotId, Time, VolumeId,
};

pub use self::read::ReadFetch;
use self::resolver::Resolver;
use self::server::Server;
pub use self::sources::{Verdict, is_far_quicker};
use crate::context::Context;
use crate::flow::Call;
use crate::need::Need;
use crate::store::{Store, Ticket};

/// The copies that the shard holds, as far as its store can't say.
pub trait Copies {
    fn replica(&self, volume: VolumeId) -> Option<Role>;
    /// The store's ids of the volume's remnants.
    fn remnants(&self, volume: VolumeId) -> Vec<VolumeId>;
}

#[derive(Clone, Copy)]
pub struct Role {
    pub id: ReplicaId,
    /// Unless so, it neither asks the other members nor answers anyone.
    pub is_active: bool,
    pub target: Option<ReplicaId>,
    /// It is the target and lacks data, so its repair is not a matter for the background.
    pub holds_up_volume: bool,
}

/// How a [`Need`] has ended.
pub enum Outcome {
    Extent(Fetched),
    /// With all of the blocks, or none.
    Origin(Blocks, Option<Payload>),
    Current {
        reading: Reading,
        blocks: Vec<PatchBlock>,
        /// Every member in reach has tried to read the others.
        have_all_tried: bool,
    },
}

#[derive(Clone, Copy)]
pub struct Fetched {
    pub extent: Extent,
    pub verdict: Verdict,
    /// The origin's part in that, if its turn came.
    pub origin: Option<Verdict>,
    /// The extent was unfilled, and no longer is. The fill may have brought damage.
    pub has_filled: bool,
    /// An answer was declined for want of room.
    pub lacks_room: bool,
}

/// What one step of the [`Fetcher`] works with.
pub struct Env<'a> {
    cx: &'a mut Context,
    copies: &'a dyn Copies,
    /// What this shard has said to itself.
    local: VecDeque<Fetch>,
    /// What is to be sent once all that has been stored is flushed.
    after_flush: Vec<(ShardId, Fetch)>,
}

impl<'a> Env<'a> {
    pub fn new(cx: &'a mut Context, copies: &'a dyn Copies) -> Self {
        Self { cx, copies, local: VecDeque::new(), after_flush: Vec::new() }
    }

    fn active(&self, volume: VolumeId) -> Option<Role> {
        self.copies.replica(volume).filter(|role| role.is_active)
    }

    fn send(&mut self, to: ShardId, fetch: Fetch) {
        match to == self.cx.id {
            true => self.local.push_back(fetch),
            false => self.cx.send_peer(to, PeerMessage::Fetch(Box::new(fetch))),
        }
    }
}

/// Both ends of a shard's fetches.
#[derive(Default)]
pub struct Fetcher {
    resolver: Resolver,
    server: Server,
    /// A source's credit covers our drive too, so these wait until that has its answer. Oldest first.
    receipts: VecDeque<(Position, ShardId, Fetch)>,
}

impl Fetcher {
    pub fn start(&mut self, env: &mut Env, volume: VolumeId, need: Need) {
        self.resolver.start(env, volume, need);
        self.settle(env);
    }

    pub fn handle_message(&mut self, env: &mut Env, from: ShardId, fetch: Fetch) {
        self.receive(env, from, fetch);
        self.settle(env);
    }

    pub fn handle_gathered(&mut self, env: &mut Env, ticket: Ticket, patch: Patch) {
        self.server.handle_gathered(env, &mut self.resolver, ticket, patch);
        self.settle(env);
    }

    pub fn handle_merged(&mut self, env: &mut Env, ticket: Ticket) {
        self.resolver.handle_stored(env, ticket);
        self.settle(env);
    }

    pub fn handle_damage(&mut self, copy: VolumeId) {
        self.resolver.handle_damage(copy);
    }

    /// Returns whether the turn was that of a fetch.
    pub fn handle_call(&mut self, env: &mut Env, call: Call) -> bool {
        let is_ours = self.server.handle_call(env, &mut self.resolver, call);
        self.settle(env);
        is_ours
    }

    /// The copies that wait for some source.
    pub fn waiting(&self) -> BTreeSet<VolumeId> {
        self.resolver.deadlines().map(|(_, copy)| copy).collect()
    }

    pub fn handle_peers_changed(&mut self, env: &mut Env, copy: VolumeId) {
        self.resolver.handle_peers_changed(env, copy);
        self.settle(env);
    }

    /// The copy that the next call of [`handle_timeout`](Self::handle_timeout) is for, if one is due.
    pub fn overdue(&self, now: Time) -> Option<VolumeId> {
        self.resolver.deadlines().next().filter(|(at, _)| *at <= now).map(|(_, copy)| copy)
    }

    pub fn handle_timeout(&mut self, env: &mut Env) {
        self.resolver.handle_timeout(env);
        self.settle(env);
    }

    pub fn send_receipts(&mut self, env: &mut Env) {
        while let Some((_, to, receipt)) =
            self.receipts.pop_front_if(|it| it.0 <= env.cx.store.flushed())
        {
            env.send(to, receipt);
        }
        self.settle(env);
    }

    /// Whether some receipt waits for a flush.
    pub fn awaits_store(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// Outcomes must be acted on at once: what a full node has fetched is in memory, and not for long.
    pub fn poll_outcome(&mut self, env: &mut Env) -> Option<(VolumeId, Outcome)> {
        let (volume, outcome) = self.resolver.poll_outcome()?;
        if let Outcome::Extent(fetched) = outcome {
            self.server.handle_fetched(env, volume, fetched);
        }
        Some((volume, outcome))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.resolver.deadlines().next().map(|(at, _)| at)
    }

    /// Whether the copy is whole but for what its origin can never give it.
    pub fn is_done_with_origin(&self, store: &dyn Store, volume: VolumeId) -> bool {
        self.resolver.is_done_with_origin(store, volume)
    }

    /// The replica or remnant is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, copy: VolumeId) {
        self.resolver.forget(copy);
        self.server.forget(copy);
    }

    fn receive(&mut self, env: &mut Env, from: ShardId, Fetch { volume, view, step }: Fetch) {
        match step {
            Step::Get { want, is_awaited } => {
                let get = server::Get { asker: from, volume, view, want, is_awaited };
                self.server.handle_get(env, &mut self.resolver, get);
            }
            Step::Got(patch) => self.resolver.handle_answer(env, from, volume, view, *patch),
            Step::Receipt(extent) => Server::handle_receipt(env.cx, from, volume, extent),
        }
    }

    fn settle(&mut self, env: &mut Env) {
        while let Some(fetch) = env.local.pop_front() {
            self.receive(env, env.cx.id, fetch);
        }
        for (to, receipt) in env.after_flush.drain(..) {
            self.receipts.push_back((env.cx.store.sync(), to, receipt));
        }
    }
}

fn image_of(store: &dyn Store, copy: VolumeId) -> Option<Image> {
    Some(Image::of(copy, store.state(copy)?.snapshots.origin()?))
}

/// Whether a read of this extent, in a snapshot or at the head, may need blocks from the copy's origin.
pub fn needs_origin(
    store: &dyn Store,
    copy: VolumeId,
    snapshot: Option<SnapshotId>,
    extent: Extent,
) -> bool {
    let taken = snapshot.and_then(|id| store.state(copy)?.snapshots.get_kept(id));
    image_of(store, copy).is_some_and(|Image { version, .. }| {
        taken.is_none_or(|it| it.index >= version) && store.may_lack_origin(copy, extent, version)
    })
}
