//! What members and peers say unasked: joins and reports.
//!
//! A machine's gateway does all that needs the catalog: it admits the machine, testifies to its
//! disks, and saves its marks and history. The other controllers only take note of what it passes on.

pub mod history;
pub mod joins;
pub mod relay;
pub mod testimony;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use baton_proto::admin::AdminMessage;
use baton_proto::gateway::Gossip;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{ControlId, Generation, HostId, Identity, NodeId, Party, Version};
use tokio::sync::{Semaphore, mpsc, watch};

use self::history::Takeovers;
use self::joins::{Admissions, HostAdmission, NodeAdmission, NodeJoins};
use self::relay::Relay;
use self::testimony::Testimony;
use crate::keys::Keys;
use crate::members::{
    Fleet, Links, Machine, Marks, Notice, PausedGuests, Registrar, Versions, Waits, WriteOffs,
};
use crate::metrics::Metrics;
use crate::part::part;
use crate::recovery::Continuity;
use crate::status::blocked_log;
use crate::status::gauges::Gauges;

/// How many hosts have their exports compared with the catalog at a time. After a restart thousands
/// join at once, and must leave the catalog time for calls.
const RECONCILED_AT_ONCE: usize = 64;

struct Machines {
    /// The machines whose gateway this controller is.
    connected: HashMap<Machine, Identity>,
    nodes: HashMap<NodeId, NodeAdmission>,
    /// An entry outlives its connection, so that redialling does not shorten a host's rest.
    hosts: HashMap<HostId, watch::Sender<(Vec<Generation>, bool)>>,
    host_turns: Arc<Semaphore>,
}

part! {
    pub struct Reception {
        testimony: Arc<Testimony>,
        relay: Arc<Relay>,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        versions: Arc<Versions>,
        marks: Arc<Marks>,
        waits: Arc<Waits>,
        paused_guests: Arc<PausedGuests>,
        write_offs: Arc<WriteOffs>,
        continuity: Arc<Continuity>,
        keys: Arc<Keys>,
        metrics: Arc<Metrics>,
        gauges: Arc<Gauges>,
        takeovers: Arc<Takeovers>,
        admissions: Arc<Admissions>,
    }
}

impl Reception {
    /// Returns when the connections' thread has ended.
    pub async fn run(self: Arc<Self>, mut notices: mpsc::Receiver<Notice>) {
        let mut machines = Machines {
            connected: HashMap::new(),
            nodes: HashMap::new(),
            hosts: HashMap::new(),
            host_turns: Semaphore::new(RECONCILED_AT_ONCE).into(),
        };
        while let Some(notice) = notices.recv().await {
            match notice {
                Notice::Connected(machine, identity) => {
                    machines.connected.insert(machine, identity);
                    self.registrar.welcome(machine);
                }
                Notice::Disconnected(machine) => self.part_with(&mut machines, machine),
                Notice::Said(member, said) => self.hear_member(&mut machines, member, said),
                Notice::Gossip(peer, gossip) => self.hear_peer(peer, gossip),
                Notice::Lost(Party::Shard(shard)) => self.fleet.note_gone(shard),
                Notice::Lost(_) => {}
            }
            self.metrics.machines.set(machines.connected.len() as i64);
        }
    }

    fn part_with(&self, machines: &mut Machines, machine: Machine) {
        if let Some(identity) = machines.connected.remove(&machine) {
            // Its next gateway judges it afresh.
            self.fleet.note_join(&identity, None);
            self.versions.note_gone(&identity);
        }
        if let Machine::Node(node) = machine {
            machines.nodes.remove(&node);
            self.continuity.forget(node);
        }
    }

    fn hear_member(&self, machines: &mut Machines, member: Party, said: AdminMessage) {
        let Some((&machine, identity)) =
            Machine::of(member).and_then(|it| machines.connected.get_key_value(&it))
        else {
            return;
        };
        // It may have spoken just before its connection was closed.
        if self.fleet.roster().revoked.contains(identity) {
            return;
        }
        match (member, said) {
            (
                Party::Shard(shard),
                AdminMessage::NodeJoins { rack, shards, retiring, address, catalog, zone },
            ) => {
                self.continuity.hear(&identity.name, catalog);
                let (identity, zone) = (identity.clone(), zone.0);
                // It could not name its zone when it connected, before the cluster was finalised.
                if zone.is_some()
                    && machines.nodes.get(&shard.node).is_some_and(|it| it.zone().is_none())
                {
                    machines.nodes.remove(&shard.node);
                }
                let joins = NodeJoins { identity, rack, zone, shards, retiring, address };
                let begin = || NodeAdmission::begin(self.admissions.clone(), joins);
                machines.nodes.entry(shard.node).or_insert_with(begin);
            }
            (Party::Shard(shard), AdminMessage::Report(report)) => {
                if let Some(admission) = machines.nodes.get(&shard.node) {
                    let report = Arc::from(report);
                    self.testimony.hear(shard, &report);
                    self.relay.hear(shard, &report);
                    self.takeovers.record(shard, &report);
                    admission.handle_report(shard, report);
                }
            }
            (Party::Shard(shard), AdminMessage::WantsWriteOff(wanted)) => {
                self.links.gossip(&Gossip::WantsWriteOff(shard, wanted.clone()));
                self.write_offs.note(shard, wanted);
            }
            (Party::Host(host), AdminMessage::HostJoins { generations, may_be_old }) => {
                let begin = || {
                    HostAdmission::begin(
                        self.admissions.clone(),
                        host,
                        identity.clone(),
                        machines.host_turns.clone(),
                    )
                };
                machines
                    .hosts
                    .entry(host)
                    .or_insert_with(begin)
                    .send_replace((generations, may_be_old));
            }
            (Party::Host(_), AdminMessage::Latencies(report)) => self.waits.note(member, report),
            (Party::Host(host), AdminMessage::PausedGuests(names)) => {
                self.paused_guests.note(member, vec![(host, names)]);
            }
            (_, AdminMessage::Holds(certificates)) => {
                self.keys.issuer.hear(machine, identity.clone(), certificates);
            }
            (_, AdminMessage::Runs(build)) => self.versions.note_member(identity, build),
            _ => tracing::warn!(member = %identity, "a message out of place"),
        }
    }

    fn hear_peer(&self, peer: ControlId, gossip: Gossip) {
        let Self { fleet, marks, waits, registrar, write_offs, .. } = self;
        match gossip {
            Gossip::Report(shard, report) => {
                if let Some(mark) = report.mark {
                    marks.note_second_hand(shard.node, report.disk, mark);
                }
                fleet.note_report(shard, report.into());
            }
            Gossip::Digest { latencies, stalled, turned_away } => {
                waits.note_stalled(peer, stalled);
                waits.note(Party::Control(peer), latencies);
                fleet.note_turned_away_by(peer, turned_away);
            }
            Gossip::PausedGuests(guests) => self.paused_guests.note(Party::Control(peer), guests),
            Gossip::WantsWriteOff(shard, wanted) => write_offs.note(shard, wanted),
            Gossip::Runs(builds) => self.versions.note_peer(peer, builds),
            Gossip::RosterChanged => registrar.note_change(),
            Gossip::Heartbeat { .. } | Gossip::Linked(_) | Gossip::Unlinked(_) => {
                unreachable!("the switchboard keeps these")
            }
        }
    }

    /// Each second: notices the shards that have fallen silent, and sums up what the others have said.
    pub async fn digest_reports(self: Arc<Self>) {
        let Self { fleet, links, waits, .. } = &*self;
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            fleet.note_silences();
            let (latencies, mut turned_away) = (waits.digest(), fleet.turned_away_here());
            turned_away.extend(self.versions.note_other_keys(self.keys.issuer.with_other_keys()));
            turned_away.extend(blocked_log(&self.links.credentials().identity().name));
            links.gossip(&Gossip::Digest { latencies, stalled: waits.stalled_here(), turned_away });
            let paused = self.paused_guests.here();
            if !paused.is_empty() && self.versions.in_force() >= Version::PAUSED_GUESTS {
                links.gossip(&Gossip::PausedGuests(paused));
            }
            self.gauges.update();
        }
    }

    pub async fn save_marks(self: Arc<Self>) {
        loop {
            let saving = self.marks.save(Instant::now());
            tokio::join!(saving, tokio::time::sleep(REPORT_INTERVAL));
        }
    }
}
