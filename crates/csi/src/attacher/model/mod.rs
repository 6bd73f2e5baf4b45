//! An exhaustive model of the real [`Planner`] between Kubernetes, KubeVirt, guests and Baton.
//!
//! Each step of the attacher is planned afresh, from the truth or from a cache that lags, so it may restart
//! at any moment. A plan may also be carried out late, call by call, which is all that a second leader can do.

mod baton;
mod kubernetes;
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stateright::{Model, Property};

use self::baton::{Baton, Fate};
use self::kubernetes::{Kind, Kubernetes, Lag, Stage, Story, VOLUMES, uid};
use super::facts::{Facts, Mode};
use super::plan::{Planner, Step};
use crate::grant::Grant;

/// More than any story needs, unless the attacher flaps.
const REPEATS_MAX: u8 = 4;
/// A cache catches up in the end.
const STALE_CALLS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Harm {
    /// A write has landed from a guest whose memory lacks another that was acknowledged.
    StaleWrite,
    /// The guest that should have a disk has been fenced.
    DiskTaken,
    /// Two VMs' or launchers' guests have had devices of one generation.
    SharedGeneration,
    /// A launcher that had lost the disks has been offered them again.
    CalledBack,
    Flapping,
    /// The rest are found when the attacher has nothing left to do. A doomed process can't die.
    Undying,
    ConnectionLeft,
    PodWaits,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Guest {
    life: Life,
    /// Each disk's generation.
    devices: [Option<u64>; 2],
    is_stale: bool,
    /// The disk of a write that waits in the kernel. It outlives the guest.
    held: Option<usize>,
    has_lost_disks: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Life {
    #[default]
    Unstarted,
    Runs,
    Migrated,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    kubernetes: Kubernetes,
    baton: Baton,
    guests: Vec<Guest>,
    /// Of the migration that KubeVirt has under way.
    target: Option<usize>,
    /// A lost answer or a late call has come, after which a guest may need a restart. None may lose a write.
    is_troubled: bool,
    late: Vec<(String, Step)>,
    late_plans: u8,
    stale_calls: u8,
    harm: Option<Harm>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Create(usize),
    /// Its grace period ends.
    Doom(usize),
    End(usize),
    DropRequests(&'static str),
    Boot(usize),
    Write(usize, usize),
    Migrate(Outcome),
    /// A source's agent hears from its launcher. It may never.
    Hear(usize),
    EvictHotPlugPod,
    Unplug,
    /// A new hot-plug pod comes, for a disk that is plugged in or is to be again.
    Replug,
    Attach(String, Step),
    AttachByCache(String, Step),
    Delay(Vec<(String, Step)>),
    LandLate,
    /// Check a state that the attacher would leave as it is.
    Rest,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Good,
    Failed,
    /// Both run, and KubeVirt believes the one or the other.
    LostAnswer {
        is_reported_failed: bool,
    },
}

struct World {
    story: Story,
    planner: Planner,
    /// Most states differ only in their guests, of which the attacher knows nothing.
    memo: Mutex<HashMap<(Kubernetes, Baton), Arc<Choices>>>,
}

/// What the attacher may do in one state of Kubernetes and Baton.
struct Choices {
    /// Its calls, by the truth.
    due: Vec<(String, Step)>,
    /// Those of them that would change something, and those that would by a cache that lags.
    fruitful: Vec<(String, Step)>,
    stale: Vec<(String, Step)>,
    /// With its grants.
    granted: Kubernetes,
}

impl Model for World {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            kubernetes: Kubernetes::new(&self.story),
            baton: Baton::default(),
            guests: vec![Guest::default(); self.story.pods.len()],
            target: None,
            is_troubled: false,
            late: Vec::new(),
            late_plans: self.story.late_plans,
            stale_calls: 0,
            harm: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.add_happenings(state, actions);
        let Choices { due, fruitful, stale, .. } = &*self.choices(state);
        actions.extend(fruitful.is_empty().then_some(Action::Rest));
        if state.late_plans > 0 && state.late.is_empty() && !due.is_empty() {
            actions.push(Action::Delay(due.clone()));
        }
        actions.extend((!state.late.is_empty()).then_some(Action::LandLate));
        actions.extend(fruitful.iter().cloned().map(|(name, step)| Action::Attach(name, step)));
        let stale = stale.iter().filter(|_| state.stale_calls < STALE_CALLS_MAX).cloned();
        actions.extend(stale.map(|(name, step)| Action::AttachByCache(name, step)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action);
        state.kubernetes.make_requests(&self.story);
        if (&state.kubernetes, &state.baton) != (&before.kubernetes, &before.baton) {
            state.kubernetes = self.choices(&state).granted.clone();
        }
        for (pod, guest) in state.guests.iter_mut().enumerate() {
            let mut own = state.baton.connections().filter(|it| it.launcher() == Some(&uid(pod)));
            guest.has_lost_disks |= own.any(|it| it.is_closed);
            guest.has_lost_disks &= state.kubernetes.may_run(pod);
        }
        state.harm = state.harm.or_else(|| self.harm_at_once(&state));
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("harmless", |_, state: &State| state.harm.is_none())]
    }
}

impl World {
    /// What Kubernetes, KubeVirt and the guests may do.
    fn add_happenings(&self, state: &State, actions: &mut Vec<Action>) {
        let (story, kubernetes) = (&self.story, &state.kubernetes);
        for (pod, (&(kind, node), guest)) in story.pods.iter().zip(&state.guests).enumerate() {
            let is_next = pod == 0 || kubernetes.stages[pod - 1] != Stage::Unborn;
            let may_migrate = state.target.is_none()
                && state.guests[state.kubernetes.current].life == Life::Runs
                && kubernetes.stages[state.kubernetes.current] == Stage::Live
                && story.pods[state.kubernetes.current].1 != node;
            match kubernetes.stages[pod] {
                Stage::Unborn if is_next && (kind != Kind::Target || may_migrate) => {
                    actions.push(Action::Create(pod))
                }
                Stage::Live if kind == Kind::Target => {
                    actions.extend([Action::Doom(pod), Action::End(pod)])
                }
                Stage::Live | Stage::Overdue => actions.push(Action::End(pod)),
                _ => {}
            }
            if kubernetes
                .requests
                .keys()
                .any(|it| it.0 == node && !kubernetes.is_wanted(story, node, it.1))
            {
                actions.push(Action::DropRequests(node));
            }
            match guest.life {
                Life::Unstarted if kind != Kind::Target => actions.push(Action::Boot(pod)),
                Life::Runs => {
                    let disks =
                        (0..story.disks).filter(|it| guest.held.is_none_or(|held| held == *it));
                    actions.extend(disks.map(|disk| Action::Write(pod, disk)));
                }
                Life::Migrated if kubernetes.may_run(pod) => actions.push(Action::Hear(pod)),
                _ => {}
            }
        }
        if state.target.is_some() {
            let lost =
                [false, true].map(|is_reported_failed| Outcome::LostAnswer { is_reported_failed });
            actions.extend(
                [Outcome::Good, Outcome::Failed].into_iter().chain(lost).map(Action::Migrate),
            );
        }
        if story.has_hot_plug && kubernetes.may_run(0) {
            actions.extend([Action::EvictHotPlugPod, Action::Unplug, Action::Replug]);
        }
        if story.is_abridged {
            actions.retain(|it| {
                !matches!(it, Action::End(0) | Action::Doom(_) | Action::DropRequests(_))
            });
        }
    }

    fn apply(&self, state: &mut State, action: Action) {
        let (story, kubernetes) = (&self.story, &mut state.kubernetes);
        match action {
            Action::Create(pod) => {
                kubernetes.stages[pod] = Stage::Live;
                if story.pods[pod].0 == Kind::Target {
                    state.target = Some(pod);
                }
            }
            Action::Doom(pod) => kubernetes.stages[pod] = Stage::Overdue,
            Action::End(pod) => kubernetes.stages[pod] = Stage::Ended,
            Action::DropRequests(node) => {
                let is_idle = |&disk: &usize| !kubernetes.is_wanted(story, node, disk);
                for disk in Vec::from_iter((0..story.disks).filter(is_idle)) {
                    kubernetes.requests.remove(&(node, disk));
                }
            }
            Action::Boot(pod) => _ = self.start(state, pod),
            Action::Write(pod, disk) => self.write(state, pod, disk),
            Action::Migrate(outcome) => self.migrate(state, outcome),
            Action::Hear(pod) => {
                for (volume, device) in VOLUMES.iter().zip(state.guests[pod].devices) {
                    device.into_iter().for_each(|it| state.baton.hear_departure(volume, it));
                }
            }
            Action::EvictHotPlugPod => kubernetes.hot_plug_pod = None,
            Action::Unplug => {
                (kubernetes.hot_plug_pod, kubernetes.is_plugged) = (None, false);
                state.guests[0].devices[story.disks - 1] = None;
                // A guest forgets what it knew of a disk that it has let go.
                state.guests[0].is_stale &= story.disks > 1;
            }
            Action::Replug => kubernetes.replug(),
            Action::Attach(name, step) => {
                let before = state.baton.clone();
                call(&mut state.baton, &name, &step);
                let has_lost = |pod: usize| state.guests[pod].has_lost_disks;
                if let Step::Connect { name, .. } = &step
                    && state.baton != before
                    && (0..story.pods.len()).any(|pod| has_lost(pod) && name.starts_with(&uid(pod)))
                {
                    state.harm = Some(Harm::CalledBack);
                }
            }
            Action::AttachByCache(name, step) => {
                state.stale_calls += 1;
                self.apply(state, Action::Attach(name, step));
            }
            Action::Delay(steps) => (state.late, state.late_plans) = (steps, state.late_plans - 1),
            Action::LandLate => {
                let (name, step) = state.late.remove(0);
                let is_due = self.choices(state).due.contains(&(name.clone(), step.clone()));
                let before = state.baton.clone();
                call(&mut state.baton, &name, &step);
                state.is_troubled |= !is_due && state.baton != before;
            }
            Action::Rest => state.harm = self.harm_at_rest(state),
        }
    }

    fn choices(&self, state: &State) -> Arc<Choices> {
        let (story, kubernetes) = (&self.story, &state.kubernetes);
        let find = || {
            let changes = |(name, step): &(String, Step)| {
                let mut baton = state.baton.clone();
                call(&mut baton, name, step);
                baton != state.baton
            };
            let earlier = kubernetes.stages.iter().enumerate().flat_map(|(pod, &now)| {
                let stages = [Stage::Unborn, Stage::Live].into_iter().filter(move |it| *it < now);
                stages.map(move |stage| Lag::Pod(pod, stage))
            });
            let due = self.calls(state, &kubernetes.facts(story, None));
            let fruitful = Vec::from_iter(due.iter().filter(|it| changes(it)).cloned());
            let mut stale = Vec::new();
            for lag in earlier.chain([Lag::Requests, Lag::Disks, Lag::Vm]) {
                let mut calls = self.calls(state, &kubernetes.facts(story, Some(lag)));
                calls.retain(|it| !due.contains(it) && !stale.contains(it) && changes(it));
                stale.extend(calls);
            }
            Arc::new(Choices { due, fruitful, stale, granted: self.granted(state.clone()) })
        };
        self.memo
            .lock()
            .entry((kubernetes.clone(), state.baton.clone()))
            .or_insert_with(find)
            .clone()
    }

    /// The calls to Baton that the attacher would make, of any attachment.
    fn calls(&self, state: &State, facts: &Facts) -> Vec<(String, Step)> {
        let is_call =
            |it: &Step| matches!(it, Step::Abort(_) | Step::Disconnect(_) | Step::Connect { .. });
        self.steps(state, facts).into_iter().filter(|it| is_call(&it.1)).collect()
    }

    fn steps(&self, state: &State, facts: &Facts) -> Vec<(String, Step)> {
        let mut names = self.planner.wanted(facts);
        names.extend(state.baton.names().cloned());
        let plan = |name: String| {
            let steps = self.planner.plan(&name, &state.baton.show(&name), facts);
            steps.into_iter().map(move |step| (name.clone(), step))
        };
        names.into_iter().flat_map(plan).collect()
    }

    /// Each grant comes as early as it can, since a guest may start at any later time.
    fn granted(&self, mut state: State) -> Kubernetes {
        let facts = state.kubernetes.facts(&self.story, None);
        let steps = self.steps(&state, &facts);
        for (request, (_, grants)) in
            facts.requests.iter().zip(state.kubernetes.requests.values_mut())
        {
            grants.retain(|pod, _| facts.live_pod(pod).is_some());
            for (name, step) in &steps {
                if let Step::Grant { request: named, connection: it, pods, launcher } = step
                    && *named == request.name
                    && let Some(device) = state.baton.connect(name, &it.name, &it.volume, &it.host)
                {
                    let (device, launcher) = (device.to_string(), launcher.clone());
                    let grant = Grant { device, connection: it.id, launcher };
                    grants.extend(pods.iter().map(|pod| (pod.clone(), grant.clone())));
                }
            }
        }
        state.kubernetes
    }

    /// The devices that a pod's guest could open now, if it has them all.
    fn devices(&self, state: &State, pod: usize) -> Option<[Option<u64>; 2]> {
        let (story, mut devices) = (&self.story, [None; 2]);
        let is_plugged =
            |it: &usize| state.kubernetes.is_plugged || !story.is_hot_plugged(pod, *it);
        for disk in (0..story.disks).filter(is_plugged) {
            let device = state.kubernetes.device(story, pod, disk)?;
            devices[disk] =
                Some((state.baton.fate(VOLUMES[disk], device) != Fate::Fenced).then_some(device)?);
        }
        Some(devices)
    }

    fn start(&self, state: &mut State, pod: usize) -> Option<()> {
        let devices =
            self.devices(state, pod).filter(|_| state.kubernetes.stages[pod] == Stage::Live)?;
        (state.guests[pod].life, state.guests[pod].devices) = (Life::Runs, devices);
        Some(())
    }

    fn write(&self, state: &mut State, pod: usize, disk: usize) {
        let guest = &mut state.guests[pod];
        let Some(device) = guest.devices[disk] else {
            let is_new = self.story.is_hot_plugged(pod, disk) && state.kubernetes.is_plugged;
            guest.devices[disk] =
                state.kubernetes.device(&self.story, pod, disk).filter(|_| is_new);
            return;
        };
        let fate = state.baton.write(VOLUMES[disk], device);
        guest.held = (fate == Fate::Held).then_some(disk);
        if fate != Fate::Lands {
            return;
        }
        state.harm = guest.is_stale.then_some(Harm::StaleWrite);
        for (other, guest) in state.guests.iter_mut().enumerate() {
            let is_user = guest.life == Life::Runs && guest.devices[disk].is_some();
            guest.is_stale |= is_user && !self.may_share(pod, other);
        }
    }

    /// A node's file system, or its ordinary pods, settle that among themselves.
    fn may_share(&self, pod: usize, other: usize) -> bool {
        let [(kind, node), (other_kind, other_node)] = [pod, other].map(|it| self.story.pods[it]);
        let is_files = self.story.mode == Mode::FileSystem;
        pod == other
            || node == other_node && (is_files || [kind, other_kind] == [Kind::Ordinary; 2])
    }

    fn migrate(&self, state: &mut State, outcome: Outcome) {
        let (source, Some(target)) = (state.kubernetes.current, state.target) else { return };
        if outcome != Outcome::Failed {
            let can_leave = state.kubernetes.may_run(source) && state.guests[source].held.is_none();
            if !can_leave || self.start(state, target).is_none() {
                return;
            }
            state.guests[target].is_stale = state.guests[source].is_stale;
        }
        state.target = None;
        state.is_troubled |= matches!(outcome, Outcome::LostAnswer { .. });
        match outcome {
            Outcome::Good => {
                (state.kubernetes.current, state.guests[source].life) = (target, Life::Migrated)
            }
            Outcome::LostAnswer { is_reported_failed: false } => state.kubernetes.current = target,
            _ => state.kubernetes.failed_target = Some(target),
        }
    }

    fn harm_at_once(&self, state: &State) -> Option<Harm> {
        let guests = || state.guests.iter().enumerate();
        let is_taken = |(pod, guest): (usize, &Guest)| {
            let is_fenced = |(volume, device): (&&str, Option<u64>)| {
                device.is_some_and(|it| state.baton.fate(volume, it) == Fate::Fenced)
            };
            guest.life == Life::Runs
                && state.kubernetes.stages[pod] == Stage::Live
                && VOLUMES.iter().zip(guest.devices).any(is_fenced)
        };
        let shares = |(pod, guest): (usize, &Guest)| {
            let others = guests().filter(|(other, _)| !self.may_share(pod, *other));
            others.flat_map(|it| it.1.devices).any(|it| it.is_some() && guest.devices.contains(&it))
        };
        if state.baton.repeats() > REPEATS_MAX {
            Some(Harm::Flapping)
        } else if !state.is_troubled && guests().any(is_taken) {
            Some(Harm::DiskTaken)
        } else {
            guests().any(shares).then_some(Harm::SharedGeneration)
        }
    }

    fn harm_at_rest(&self, state: &State) -> Option<Harm> {
        let (story, kubernetes) = (&self.story, &state.kubernetes);
        let pods = || 0..story.pods.len();
        let is_doomed =
            |pod| kubernetes.stages[pod] > Stage::Live || kubernetes.failed_target == Some(pod);
        let is_undying = |pod: usize| {
            let guest = &state.guests[pod];
            let fate =
                guest.held.and_then(|it| Some(state.baton.fate(VOLUMES[it], guest.devices[it]?)));
            is_doomed(pod) && fate == Some(Fate::Held)
        };
        if pods().any(is_undying) {
            return Some(Harm::Undying);
        }
        let is_wanted = |&(node, disk): &(&str, usize)| kubernetes.is_wanted(story, node, disk);
        let live = Vec::from_iter(pods().filter(|it| kubernetes.may_run(*it)));
        // A source that has written stays connected for as long as its destination lives.
        let waits = |pod: usize| self.devices(state, pod).is_none();
        match live[..] {
            [] if kubernetes.requests.is_empty() => {
                state.baton.connections().next().map(|_| Harm::ConnectionLeft)
            }
            _ if state.is_troubled || live.iter().any(|it| is_doomed(*it)) => None,
            [pod]
                if story.pods[pod].0 != Kind::Target
                    && state.guests[pod].life == Life::Unstarted =>
            {
                let has_all = !story.has_hot_plug || pod != 0 || kubernetes.hot_plug_pod.is_some();
                (has_all && kubernetes.requests.keys().all(is_wanted) && waits(pod))
                    .then_some(Harm::PodWaits)
            }
            [source, target]
                if (source, Some(target)) == (state.kubernetes.current, state.target) =>
            {
                let is_theirs =
                    |it: Option<&str>| [source, target].iter().any(|pod| it == Some(&uid(*pod)));
                let is_clear = state.baton.connections().all(|it| is_theirs(it.launcher()));
                (is_clear && waits(target)).then_some(Harm::PodWaits)
            }
            _ => None,
        }
    }
}

fn call(baton: &mut Baton, attachment: &str, step: &Step) {
    match step {
        Step::Abort(migration) => baton.abort(migration.generation),
        Step::Disconnect(connection) => baton.disconnect(connection),
        Step::Connect { name, volume, host, .. } => {
            _ = baton.connect(attachment, name, volume, host)
        }
        _ => unreachable!("{step:?} is no call to Baton"),
    }
}
