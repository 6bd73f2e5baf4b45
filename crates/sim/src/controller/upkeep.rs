//! Carries reports to `baton-plan`, and its decisions to the catalog and the targets, as a
//! controller's upkeep does. Every decision here is the real one.

use std::cell::RefMut;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_plan::cluster::{Cluster, Mode, NodeState, Policy, ShardState};
use baton_plan::headroom::Transfer;
use baton_plan::moves::{Decision, Planner};
use baton_plan::placement::Load;
use baton_plan::room::Account;
use baton_proto::admin::{Command, Report};
use baton_proto::limits::{REPLICAS, REPORT_INTERVAL};
use baton_proto::{Answer, NodeId, Op, Party, Placement, ShardId, Time, VolumeId};

use super::Desk;
use super::calls::{Call, Response};
use super::scripts::{POLL, Script};
use crate::check::{Verdict, require};
use crate::dice::ms;

const BUSY_INTERVAL: Duration = ms(200);
const IDLE_INTERVAL: Duration = ms(1000);
/// A shard is away once it has sent no report for this long.
const SILENCE: Duration = REPORT_INTERVAL.saturating_mul(3);

/// How a controller looks after a cluster. A run has so little data and load that it would never
/// balance anything, so it can be made to see both as larger.
#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    pub policy: Policy,
    /// The most that a shard seems to hold.
    pub capacity_bytes: u64,
    /// Each request seems to be this many.
    pub request_weight: u64,
}

/// What a controller knows only while it runs.
pub struct Overview {
    planner: Planner,
    started_at: Time,
    /// The last sign of a fault.
    unsettled_at: Time,
    /// Each shard's last report, when it came, and whether its connection has held since.
    reports: BTreeMap<ShardId, (Report, Time, bool)>,
    /// The racks with a node that is to stay, as the planner last saw them.
    racks: usize,
    /// Likewise.
    zones: usize,
    /// The volumes to look at.
    due: BTreeSet<VolumeId>,
}

impl Overview {
    /// Its planner starts no move until it has observed a cluster.
    pub fn new(now: Time) -> Self {
        let never = Policy {
            grace: Duration::MAX,
            hold_down: Duration::MAX,
            copies_per_shard: 0,
            slot_bytes: 0,
        };
        Self {
            planner: Planner::new(never),
            started_at: now,
            unsettled_at: now,
            reports: BTreeMap::new(),
            racks: 0,
            zones: 0,
            due: BTreeSet::new(),
        }
    }

    pub fn take_report(&mut self, now: Time, shard: ShardId, report: Report) {
        self.reports.insert(shard, (report, now, true));
    }

    pub fn lose(&mut self, shard: ShardId) {
        self.reports.entry(shard).and_modify(|(_, _, is_connected)| *is_connected = false);
    }

    fn shard_state(&mut self, now: Time, shard: ShardId, upkeep: Upkeep) -> ShardState {
        let Some((report, at, is_connected)) = self.reports.get(&shard) else {
            return ShardState { away: Some(now - self.started_at), ..ShardState::default() };
        };
        let away = Some(now - *at).filter(|&silence| !is_connected || silence > SILENCE);
        if away.is_some() {
            self.unsettled_at = self.unsettled_at.max(*at);
        }
        let mut load = Load { up: away.is_none(), ..Load::reported(report) };
        load.requests_per_s *= upkeep.request_weight;
        if upkeep.capacity_bytes < report.capacity_bytes {
            load.room = Account::new(upkeep.capacity_bytes, report.used_bytes)
                .reserving(load.room.reserved_bytes);
        }
        let (mut activity, weight) = (report.activity.clone(), upkeep.request_weight);
        (activity.requests, activity.writes) =
            (activity.requests * weight, activity.writes * weight);
        for busy in &mut activity.busiest {
            (busy.requests, busy.writes) =
                (busy.requests * weight as u32, busy.writes * weight as u32);
        }
        activity.movable.0.iter_mut().for_each(|it| it.work *= weight as u32);
        let bases = report.bases().collect();
        ShardState {
            load,
            away,
            is_hung: false,
            missing_extents: report.incomplete_extents,
            activity,
            bases,
        }
    }
}

impl Desk {
    fn cluster(&mut self, upkeep: Upkeep) -> Cluster {
        let Self { now, layout, overview, catalog, dice, .. } = self;
        let state = |node| {
            let (id, shards) = (NodeId(node as u64), layout.siblings(node));
            NodeState {
                id,
                zone: layout.zone(node),
                rack: layout.rack_name(node),
                mode: if catalog.removing == Some(id) { Mode::Removing } else { Mode::Active },
                shards: shards
                    .map(|it| overview.shard_state(*now, layout.shard_of(it), upkeep))
                    .collect(),
            }
        };
        let nodes: Vec<_> = (0..layout.nodes).map(state).collect();
        let staying = nodes.iter().filter(|node| node.mode == Mode::Active);
        overview.zones = BTreeSet::from_iter(staying.clone().filter_map(|it| it.zone.name())).len();
        overview.racks = BTreeSet::from_iter(staying.map(|node| &node.rack)).len();
        Cluster::new(upkeep.policy, nodes, *now - overview.unsettled_at, dice.entropy())
    }

    fn plan_moves(&mut self, upkeep: Upkeep) {
        let cluster = self.cluster(upkeep);
        let (Overview { planner, due, .. }, catalog) = (&mut self.overview, &self.catalog);
        let mut picks: Vec<_> = catalog.moves().map(|(id, _)| id).collect();
        for page in planner.observe(self.now, cluster, catalog.moves()) {
            let placed = catalog.volumes.iter().map(|(&id, it)| (id, it.placement.shards));
            let listed =
                placed.filter(|(id, it)| it.contains(&page.shard) && Some(*id) > page.after);
            picks.extend(planner.pick(page, &Vec::from_iter(listed.take(page.limit))));
        }
        due.extend(picks.into_iter().chain(planner.pick_busy()));
        for Transfer { volume, to, .. } in planner.relieve() {
            self.calls.make(Call::Ask(volume, Op::Transfer { to: Some(to) }));
        }
    }
}

impl Script {
    /// Goes round for as long as the catalog asks for upkeep.
    pub async fn keep_up(self) -> Verdict {
        while let Some(upkeep) = { self.catalog().upkeep } {
            self.0.borrow_mut().plan_moves(upkeep);
            let is_busy = self.overview().planner.is_busy();
            self.sleep(if is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL }).await;
        }
        Ok(())
    }

    /// Each volume is looked at by itself, so that one with no target delays no round.
    pub async fn look_when_due(self, id: VolumeId) -> Verdict {
        loop {
            self.until(|| self.overview().due.contains(&id)).await;
            self.look_at(id).await?;
            self.overview().due.remove(&id);
        }
    }

    /// Sees through a move that the planner did not choose, and may never have.
    pub async fn place(self, id: VolumeId) -> Verdict {
        let placed = || self.catalog().volumes.get(&id).map(|volume| volume.placement.clone());
        let Some(placement) = placed() else { return Ok(()) };
        self.send_placement(id, placement.clone()).await;
        loop {
            self.look_at(id).await?;
            let is_moving = self.catalog().moves().any(|(moving, _)| moving == id);
            if !is_moving || placed().as_ref() != Some(&placement) {
                return Ok(());
            }
            self.sleep(POLL).await;
        }
    }

    async fn look_at(&self, id: VolumeId) -> Verdict {
        let read = || {
            let catalog = self.catalog();
            let volume = catalog.volumes.get(&id).filter(|volume| volume.is_created)?;
            Some((volume.placement.clone(), volume.moving.clone()))
        };
        let Some(before) = read() else { return Ok(()) };
        let answer = self.call(Call::Ask(id, Op::Describe)).await;
        let Response::Answer(Answer::Description(described)) = answer else { return Ok(()) };
        let (placement, moving) = before.clone();
        let decision = self.overview().planner.decide(id, &placement, moving.as_ref(), &described);
        // The catalog's transaction fails if another has changed what it read.
        if read() != Some(before) {
            return Ok(());
        }
        let layout = self.0.borrow().layout;
        let is_in_three_zones = |it: &Placement| {
            BTreeSet::from(it.shards.map(|it| layout.domain_of(layout.pid_of(it)))).len()
                == REPLICAS
        };
        let (was_spread, was_zoned) =
            (placement.is_in_three_racks(), is_in_three_zones(&placement));
        match decision {
            Decision::Wait => {}
            Decision::Transfer { to } => {
                self.0.borrow_mut().calls.make(Call::Ask(id, Op::Transfer { to: Some(to) }));
            }
            Decision::Resend => self.send_placement(id, placement).await,
            Decision::Start { placement, next, cause, .. } => {
                let must_spread = was_spread && self.overview().racks >= REPLICAS;
                let must_zone = was_zoned && self.overview().zones >= REPLICAS;
                let is_safe = placement.is_well_formed()
                    && (placement.is_in_three_racks() || !must_spread)
                    && (is_in_three_zones(&placement) || !must_zone);
                require!(SpareDomain, is_safe, "{cause:?} has led to {placement:?} for {id}");
                self.catalog().causes.push(cause);
                self.catalog().volumes.entry(id).and_modify(|volume| {
                    (volume.placement, volume.moving) = (placement.clone(), Some(next));
                });
                self.send_placement(id, placement).await;
            }
            Decision::Finish { leftovers } => {
                self.catalog().volumes.entry(id).and_modify(|volume| volume.moving = None);
                for shard in leftovers {
                    let salvages = described.state.salvages();
                    let remove = Command::Remove { volume: id, salvages, as_of: placement.version };
                    self.0.borrow_mut().calls.make(Call::Tell(Party::Shard(shard), remove));
                }
                let vm = self.catalog().vm_of(id);
                self.clone().refresh(vm).await?;
            }
        }
        Ok(())
    }

    fn overview(&self) -> RefMut<'_, Overview> {
        RefMut::map(self.0.borrow_mut(), |desk| &mut desk.overview)
    }
}
