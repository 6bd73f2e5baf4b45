//! What members and peers say unasked: joins and reports.
//!
//! A machine's gateway does all that needs the catalog: it admits the machine, testifies to its
//! disks, and saves its marks and history. The other controllers only take note of what it passes on.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use baton_proto::admin::{AdminMessage, Report};
use baton_proto::gateway::Gossip;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{ControlId, Generation, HostId, Identity, NodeId, Party, ShardId};
use tokio::sync::{Semaphore, mpsc, watch};

use super::joins::{HostAdmission, NodeAdmission, NodeJoins};
use super::{Machine, Notice, history};
use crate::controller::Controller;

/// How many hosts have their exports compared with the catalog at a time. After a restart thousands
/// join at once, and must leave the catalog time for calls.
const RECONCILED_AT_ONCE: usize = 64;

pub struct Reception {
    controller: Arc<Controller>,
    /// The machines whose gateway this controller is.
    connected: HashMap<Machine, Identity>,
    nodes: HashMap<NodeId, NodeAdmission>,
    /// An entry outlives its connection, so that redialling does not shorten a host's rest.
    hosts: HashMap<HostId, watch::Sender<(Vec<Generation>, bool)>>,
    host_turns: Arc<Semaphore>,
}

impl Reception {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self {
            controller,
            connected: HashMap::new(),
            nodes: HashMap::new(),
            hosts: HashMap::new(),
            host_turns: Semaphore::new(RECONCILED_AT_ONCE).into(),
        }
    }

    /// Returns when the connections' thread has ended.
    pub async fn run(mut self, mut notices: mpsc::Receiver<Notice>) {
        while let Some(notice) = notices.recv().await {
            match notice {
                Notice::Connected(machine, identity) => {
                    self.connected.insert(machine, identity);
                    self.controller.registrar.welcome(machine);
                }
                Notice::Disconnected(machine) => self.part_with(machine),
                Notice::Said(member, said) => self.hear_member(member, said),
                Notice::Gossip(peer, gossip) => self.hear_peer(peer, gossip),
                Notice::Lost(Party::Shard(shard)) => self.controller.fleet.note_gone(shard),
                Notice::Lost(_) => {}
            }
            self.controller.metrics.machines.set(self.connected.len() as i64);
        }
    }

    fn part_with(&mut self, machine: Machine) {
        if let Some(identity) = self.connected.remove(&machine) {
            // Its next gateway judges it afresh.
            self.controller.fleet.note_join(&identity, None);
            self.controller.versions.note_gone(&identity);
        }
        if let Machine::Node(node) = machine {
            self.nodes.remove(&node);
            self.controller.continuity.forget(node);
        }
    }

    fn hear_member(&mut self, member: Party, said: AdminMessage) {
        let Some((&machine, identity)) =
            Machine::of(member).and_then(|it| self.connected.get_key_value(&it))
        else {
            return;
        };
        let controller = &self.controller;
        // It may have spoken just before its connection was closed.
        if controller.fleet.roster().revoked.contains(identity) {
            return;
        }
        match (member, said) {
            (
                Party::Shard(shard),
                AdminMessage::NodeJoins { rack, shards, retiring, address, catalog },
            ) => {
                controller.continuity.hear(&identity.name, catalog);
                let joins =
                    NodeJoins { identity: identity.clone(), rack, shards, retiring, address };
                let begin = || NodeAdmission::begin(controller.clone(), joins);
                self.nodes.entry(shard.node).or_insert_with(begin);
            }
            (Party::Shard(shard), AdminMessage::Report(report)) => {
                if let Some(admission) = self.nodes.get(&shard.node) {
                    let report = Arc::from(report);
                    self.witness(shard, &report);
                    history::record_takeovers(controller, shard, &report);
                    admission.handle_report(shard, report);
                }
            }
            (Party::Shard(shard), AdminMessage::WantsWriteOff(wanted)) => {
                controller.links.gossip(&Gossip::WantsWriteOff(shard, wanted.clone()));
                controller.write_offs.note(shard, wanted);
            }
            (Party::Host(host), AdminMessage::HostJoins { generations, may_be_old }) => {
                let begin = || {
                    HostAdmission::begin(
                        controller.clone(),
                        host,
                        identity.clone(),
                        self.host_turns.clone(),
                    )
                };
                self.hosts
                    .entry(host)
                    .or_insert_with(begin)
                    .send_replace((generations, may_be_old));
            }
            (Party::Host(_), AdminMessage::Latencies(report)) => {
                controller.waits.note(member, report)
            }
            (_, AdminMessage::Holds(certificates)) => {
                controller.keys.issuer.hear(machine, identity.clone(), certificates);
            }
            (_, AdminMessage::Runs(build)) => controller.versions.note_member(identity, build),
            _ => tracing::warn!(member = %identity, "a message out of place"),
        }
    }

    fn hear_peer(&self, peer: ControlId, gossip: Gossip) {
        let Controller { fleet, marks, waits, registrar, write_offs, .. } = &*self.controller;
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
            Gossip::WantsWriteOff(shard, wanted) => write_offs.note(shard, wanted),
            Gossip::Runs(builds) => self.controller.versions.note_peer(peer, builds),
            Gossip::RosterChanged => registrar.note_change(),
            Gossip::Heartbeat { .. } | Gossip::Linked(_) | Gossip::Unlinked(_) => {
                unreachable!("the switchboard keeps these")
            }
        }
    }

    /// Remembers the report's mark. One without is from a shard that has just started, which is told
    /// how far its disk was last known to have flushed.
    fn witness(&self, shard: ShardId, report: &Report) {
        let (controller, &Report { boot, disk, .. }) = (&self.controller, report);
        if let Some(mark) = report.mark {
            return controller.marks.note(shard.node, disk, mark);
        }
        // A catalog that has lost the node has lost its marks too, and is no witness.
        if report.replicas == 0 || controller.fleet.roster().nodes.contains_key(&shard.node) {
            let controller = controller.clone();
            tokio::spawn(async move {
                if let Ok(mark) = controller.marks.highest(shard.node, disk).await {
                    let witness = AdminMessage::Witness { boot, disk, mark, placed: Vec::new() };
                    controller.links.tell(Party::Shard(shard), witness);
                }
            });
        }
    }
}

/// Each second: notices the shards that have fallen silent, and sums up what the others have said.
pub async fn digest_reports(controller: Arc<Controller>) {
    let Controller { fleet, links, waits, .. } = &*controller;
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        fleet.note_silences();
        let (latencies, turned_away) = (waits.digest(), fleet.turned_away_here());
        links.gossip(&Gossip::Digest { latencies, stalled: waits.stalled_here(), turned_away });
        controller.update_gauges();
    }
}

pub async fn save_marks(controller: Arc<Controller>) {
    loop {
        let saving = controller.marks.save(Instant::now());
        tokio::join!(saving, tokio::time::sleep(REPORT_INTERVAL));
    }
}
