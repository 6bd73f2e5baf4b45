//! Requests to a volume's target, wherever that is.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_proto::{Answer, Description, Epoch, Extents, Label, Op, Outcome, Party, Record, Reply};
use baton_proto::{Refusal, ShardId, SnapshotId, State, VolumeId};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::Links;
use super::links::REQUEST_TIMEOUT;
use crate::catalog::rows::Volume;
use crate::failure::{CONTENDED, Failure, Result};

/// Long enough to ride out any failover.
const PATIENCE: Duration = Duration::from_millis(2500);
/// For a commit whose target answers meanwhile. It ends within the time of a call.
const COMMIT_PATIENCE: Duration = Duration::from_secs(5);
/// How often a commit that has had no answer looks for its effect.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(64);

type Located = OnceCell<Result<(ShardId, Epoch)>>;

pub struct Targets {
    links: Arc<Links>,
    /// Where each volume's target was last found. A hint, and no more.
    known: Mutex<HashMap<VolumeId, ShardId>>,
    locating: Mutex<HashMap<VolumeId, Weak<Located>>>,
}

/// A volume's committed state, from its target.
pub struct Described {
    pub target: ShardId,
    pub epoch: Epoch,
    pub description: Description,
}

impl Targets {
    pub fn new(links: Arc<Links>) -> Self {
        Self { links, known: Mutex::default(), locating: Mutex::default() }
    }

    /// Any copy of the record will do. So a call that is repeated waits for no commit twice, however slow.
    pub async fn commit(&self, volume: &Volume, record: Record) -> Result<Outcome> {
        let no_target = || Failure::NoTarget(volume.name.clone());
        tokio::select! {
            biased;
            asked = self.keep_asking(volume, Op::Commit(record.clone())) => match asked?.1.answer {
                Answer::Committed { outcome, .. } => Ok(outcome),
                _ => Err(no_target()),
            },
            outcome = self.await_effect(volume, &record) => outcome,
            () = sleep(COMMIT_PATIENCE) => Err(no_target()),
        }
    }

    /// Ends once the committed state shows that the record has nothing left to do, or there is no target.
    /// An earlier call's answer could be out of date by now, but a description can't.
    async fn await_effect(&self, volume: &Volume, record: &Record) -> Result<Outcome> {
        use Outcome::{Applied, Fenced, Key, Locked, Repeated, TooLate};
        loop {
            sleep(LOOK_INTERVAL).await;
            let state = self.describe(volume).await?.description.state;
            // Any other refusal may be over by the time that this call's own copy is applied.
            if let Some(outcome @ (Applied | Repeated | Key(_) | Fenced | Locked | TooLate)) =
                state.outcome_if_idle(record)
            {
                return Ok(outcome);
            }
        }
    }

    pub async fn label(&self, volume: &Volume, label: Label) -> Result<()> {
        self.commit(volume, Record::Label(Box::new(label))).await.map(drop)
    }

    /// For a label that has a version. The call starts again if another has taken that.
    pub async fn relabel(&self, volume: &Volume, label: Label) -> Result<()> {
        if self.commit(volume, Record::Label(Box::new(label.clone()))).await? == Outcome::Applied {
            return Ok(());
        }
        // An earlier try of the same call may have taken it.
        let labels = self.describe(volume).await?.description.state.labels;
        let logged = [Label::Volume(labels.volume), Label::Connections(labels.connections)];
        if logged.contains(&label) { Ok(()) } else { Err(CONTENDED) }
    }

    pub async fn commit_on_each(&self, volumes: &[Volume], record: Record) -> Result<Vec<Outcome>> {
        try_join_all(volumes.iter().map(|volume| self.commit(volume, record.clone()))).await
    }

    pub async fn describe(&self, volume: &Volume) -> Result<Described> {
        match self.ask(volume, Op::Describe).await? {
            (target, Reply { answer: Answer::Description(description), epoch, .. }) => {
                Ok(Described { target, epoch, description: *description })
            }
            _ => Err(Failure::NoTarget(volume.name.clone())),
        }
    }

    /// The committed state of a volume that the catalog lacks, if it has a target.
    pub async fn find(&self, id: VolumeId, shards: Vec<ShardId>) -> Option<State> {
        let asked = self.follow_routes(id, shards, Op::Describe);
        match timeout(PATIENCE, asked).await.ok()?.ok()?.1.answer {
            Answer::Description(description) => Some(description.state),
            _ => None,
        }
    }

    /// Those of a snapshot that may hold data.
    pub async fn extents(&self, volume: &Volume, snapshot: SnapshotId) -> Result<Extents> {
        match self.ask(volume, Op::Extents { snapshot }).await?.1.answer {
            Answer::Extents(extents) => Ok(extents),
            _ => Err(Failure::NoTarget(volume.name.clone())),
        }
    }

    /// The bytes that would be freed with a snapshot.
    pub async fn held_alone(&self, volume: &Volume, snapshot: SnapshotId) -> Result<u64> {
        let (mut total, mut rest) = (0, Some(0));
        while let Some(from) = rest {
            match self.ask(volume, Op::HeldAlone { snapshot, from }).await?.1.answer {
                Answer::HeldAlone { bytes, next } => (total, rest) = (total + bytes, next),
                _ => return Err(Failure::NoTarget(volume.name.clone())),
            }
        }
        Ok(total)
    }

    /// About how many more bytes each replica would take after a revert.
    pub async fn growth_by_revert(&self, volume: &Volume, snapshot: SnapshotId) -> Result<u64> {
        let (mut total, mut rest) = (0_i64, Some(0));
        while let Some(from) = rest {
            match self.ask(volume, Op::GrowthByRevert { snapshot, from }).await?.1.answer {
                Answer::Growth { bytes, next } => {
                    (total, rest) = (total.saturating_add(bytes), next)
                }
                _ => return Err(Failure::NoTarget(volume.name.clone())),
            }
        }
        Ok(total.try_into().unwrap_or(0))
    }

    /// What a clone of the snapshot would share with others.
    pub async fn base(&self, volume: &Volume, snapshot: SnapshotId) -> Result<baton_proto::Base> {
        match self.ask(volume, Op::Base { snapshot }).await?.1.answer {
            Answer::Base(base) => Ok(*base),
            _ => Err(crate::failure::CONTENDED),
        }
    }

    /// The bytes that each replica of a clone would take.
    pub async fn growth_by_clone(&self, volume: &Volume, snapshot: SnapshotId) -> Result<u64> {
        match self.ask(volume, Op::GrowthByClone { snapshot }).await?.1.answer {
            Answer::Growth { bytes, .. } => Ok(bytes.try_into().unwrap_or(0)),
            _ => Err(Failure::NoTarget(volume.name.clone())),
        }
    }

    /// The target and its epoch, as the replicas know them. `seen` is the latest epoch that the
    /// caller has heard of. Calls for one volume share one search.
    pub async fn locate(&self, volume: &Volume, seen: Epoch) -> Result<(ShardId, Epoch)> {
        let search = {
            let mut locating = self.locating.lock();
            let search = locating.get(&volume.id).and_then(Weak::upgrade).unwrap_or_default();
            locating.insert(volume.id, Arc::downgrade(&search));
            search
        };
        let found = search.get_or_init(|| self.patiently(volume, self.search(volume, seen))).await;
        self.locating.lock().remove(&volume.id);
        match found.clone()? {
            // The search may have been another's, or have reached only replicas that are behind. Or
            // the caller is wrong, which only a target that is in touch with a majority can say.
            (_, epoch) if epoch < seen => {
                self.describe(volume).await.map(|it| (it.target, it.epoch))
            }
            route => Ok(route),
        }
    }

    /// Whether any of its replicas knows of a working target now. It waits for no election.
    pub async fn is_served(&self, volume: &Volume) -> bool {
        let ask = |shard| self.links.request(shard, volume.id, Op::Locate, false);
        let asked: Vec<_> = self.shards_to_ask(volume).into_iter().map(ask).collect();
        join_all(asked).await.iter().flatten().any(|reply| reply.target.is_some())
    }

    /// A salvage has replaced it, and it has no target. Nothing waits for such a volume.
    pub async fn is_dormant(&self, volume: &Volume) -> bool {
        volume.is_replaced() && !self.is_served(volume).await
    }

    /// Where the volume's replicas are, the likeliest target first.
    pub fn shards(&self, volume: &Volume) -> Vec<ShardId> {
        let mut shards = volume.placement.shards.to_vec();
        if let Some(&target) = self.known.lock().get(&volume.id) {
            shards.retain(|&shard| shard != target);
            shards.insert(0, target);
        }
        shards
    }

    /// The same, and then the shards that it is leaving. Those that are placed may all be down, or
    /// have yet to hear of the volume.
    fn shards_to_ask(&self, volume: &Volume) -> Vec<ShardId> {
        let shards = self.shards(volume);
        let leaving = volume.leaving.iter().filter(|shard| !shards.contains(shard));
        shards.iter().chain(leaving).copied().collect()
    }

    pub fn note(&self, volume: VolumeId, target: ShardId) {
        self.known.lock().insert(volume, target);
    }

    pub fn forget(&self, volume: VolumeId) {
        self.known.lock().remove(&volume);
    }

    async fn search(&self, volume: &Volume, seen: Epoch) -> Result<(ShardId, Epoch)> {
        loop {
            let mut latest: Option<(ShardId, Epoch)> = None;
            for shard in self.shards_to_ask(volume).into_iter().filter(|&s| self.is_responsive(s)) {
                let reply = self.links.request(shard, volume.id, Op::Locate, false).await;
                let route = reply.and_then(|reply| Some((reply.target?, reply.epoch)));
                latest = latest.into_iter().chain(route).max_by_key(|&(_, epoch)| epoch);
                // If its epoch is lower, either this replica is behind the host that asked, or the
                // host's report is false. So the other replicas are asked too.
                if latest.is_some_and(|(_, epoch)| epoch >= seen) {
                    break;
                }
            }
            if let Some((target, epoch)) = latest {
                self.note(volume.id, target);
                return Ok((target, epoch));
            }
            sleep(PAUSE_MAX).await;
        }
    }

    /// The target's final answer, and who that target is.
    async fn ask(&self, volume: &Volume, op: Op) -> Result<(ShardId, Reply)> {
        self.patiently(volume, self.keep_asking(volume, op)).await
    }

    /// The same, with no limit.
    async fn keep_asking(&self, volume: &Volume, op: Op) -> Result<(ShardId, Reply)> {
        if volume.is_unplaced() {
            return Err(volume.unfounded());
        }
        let asked = self.follow_routes(volume.id, self.shards_to_ask(volume), op);
        asked.await.map_err(|why| Failure::Refused(volume.name.clone(), why))
    }

    /// There must be at least one shard to begin with.
    async fn follow_routes(
        &self,
        volume: VolumeId,
        mut shards: Vec<ShardId>,
        op: Op,
    ) -> Result<(ShardId, Reply), Refusal> {
        let mut target = shards.first().copied();
        let mut pause = Duration::ZERO;
        // One that is sent again may only be slow, so its answer still counts.
        let mut unanswered = FuturesUnordered::new();
        loop {
            // Any replica can say where the target is, or relay to one that we can't reach.
            shards.rotate_left(1);
            let to = target.iter().chain(&shards).copied().find(|&s| self.is_responsive(s));
            let relay = target.is_some() && to != target;
            target = None;
            let send = |to| {
                self.links.request_patiently(to, volume, op.clone(), relay).map(move |it| (to, it))
            };
            unanswered.extend(to.map(send));
            if let Ok(Some((to, Some(reply)))) = timeout(REQUEST_TIMEOUT, unanswered.next()).await {
                target = reply.target;
                match reply.answer {
                    Answer::Route { shards: members } => {
                        let new: Vec<_> = members.iter().filter(|m| !shards.contains(m)).collect();
                        shards.extend(new);
                    }
                    Answer::Refused(why) => return Err(why),
                    _ => {
                        let target = target.unwrap_or(to);
                        self.note(volume, target);
                        return Ok((target, reply));
                    }
                }
            }
            if !pause.is_zero() {
                sleep(pause).await;
            }
            pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
        }
    }

    async fn patiently<T>(
        &self,
        volume: &Volume,
        tries: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let failure = if volume.is_replaced() { Failure::Dormant } else { Failure::NoTarget };
        timeout(PATIENCE, tries).await.map_err(|_| failure(volume.name.clone()))?
    }

    fn is_responsive(&self, shard: ShardId) -> bool {
        self.links.is_responsive(Party::Shard(shard))
    }
}
