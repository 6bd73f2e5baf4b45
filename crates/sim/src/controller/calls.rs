//! The controller's calls, each repeated until it has a final answer.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Command};
use baton_proto::{Answer, Message, Op, Party, Reply, Request, ShardId, Stamp, Time, VolumeId};

use super::Catalog;
use crate::dice::{Dice, ms};

const PATIENCE: Duration = ms(300);
const RETRY: Duration = ms(25);

#[derive(Clone, Debug)]
pub enum Call {
    /// To the volume's target, wherever that is.
    Ask(VolumeId, Op),
    Tell(Party, Command),
}

#[derive(Debug)]
pub enum Response {
    Answer(Answer),
    Copies(Vec<baton_proto::VolumeCopy>),
    Done,
}

pub struct Calls {
    shards: Vec<ShardId>,
    last_tag: u64,
    /// The unanswered calls, each with when to send it next.
    pending: BTreeMap<u64, (Call, Time)>,
    responses: BTreeMap<u64, Response>,
    /// Each volume's likeliest target.
    targets: BTreeMap<VolumeId, ShardId>,
    /// Only its own shard knows a remnant.
    remnants: BTreeMap<VolumeId, ShardId>,
    /// Every call ever made. A controller that was paused may make any of them again.
    past: Vec<Call>,
}

impl Calls {
    pub fn new(shards: Vec<ShardId>) -> Self {
        Self {
            shards,
            last_tag: 0,
            pending: BTreeMap::new(),
            responses: BTreeMap::new(),
            targets: BTreeMap::new(),
            remnants: BTreeMap::new(),
            past: Vec::new(),
        }
    }

    pub fn note_remnant(&mut self, slot: VolumeId, shard: ShardId) {
        self.remnants.insert(slot, shard);
    }

    pub fn make(&mut self, call: Call) -> u64 {
        if !matches!(
            call,
            Call::Ask(_, Op::Describe)
                | Call::Tell(_, Command::Remove { .. } | Command::Copies { .. })
        ) {
            self.past.push(call.clone());
        }
        self.last_tag += 1;
        self.pending.insert(self.last_tag, (call, Time(0)));
        self.last_tag
    }

    pub fn repeat_an_old_one(&mut self, dice: &mut Dice) {
        if !self.past.is_empty() {
            self.last_tag += 1;
            self.pending.insert(self.last_tag, (dice.pick(&self.past), Time(0)));
        }
    }

    pub fn take_response(&mut self, tag: u64) -> Option<Response> {
        self.responses.remove(&tag)
    }

    pub fn cancel(&mut self, tag: u64) {
        self.pending.remove(&tag);
    }

    /// Of the calls about a deleted volume, only its creation may still be repeated.
    pub fn give_up_on(&mut self, volume: VolumeId) {
        let is_futile = |call: &Call| match call {
            Call::Ask(id, _) => *id == volume,
            Call::Tell(_, Command::Export(export)) => export.volumes.iter().any(|v| v.id == volume),
            Call::Tell(..) => false,
        };
        self.pending.retain(|_, (call, _)| !is_futile(call));
        self.past.retain(|call| !is_futile(call));
    }

    pub fn drop_all(&mut self) {
        self.pending.clear();
        self.responses.clear();
        self.targets.clear();
    }

    pub fn handle_reply(&mut self, now: Time, from: ShardId, reply: Reply) {
        let Some((call, send_at)) = self.pending.get_mut(&reply.tag) else { return };
        let is_tried = matches!(call, Call::Ask(_, Op::Transfer { .. } | Op::Locate));
        let redirected = reply.target.is_some_and(|target| target != from);
        match reply.target {
            Some(target) => self.targets.insert(reply.volume, target),
            None => self.targets.remove(&reply.volume),
        };
        if matches!(reply.answer, Answer::Route { .. }) && (redirected || !is_tried) {
            *send_at = now + if redirected { ms(1) } else { RETRY };
        } else {
            self.finish(reply.tag, Response::Answer(reply.answer));
        }
    }

    pub fn finish(&mut self, tag: u64, response: Response) {
        if self.pending.remove(&tag).is_some() {
            self.responses.insert(tag, response);
        }
    }

    /// Sends what is due. A guess at a target that goes unanswered isn't tried twice.
    /// It may go anywhere, but where nodes have several shards, most go to where the volume is
    /// placed.
    pub fn dispatch(
        &mut self,
        now: Time,
        catalog: &Catalog,
        dice: &mut Dice,
        sent: &mut Vec<(Party, Message)>,
    ) {
        let is_sharded = self.shards.iter().any(|shard| shard.index > 0);
        for (&tag, (call, send_at)) in self.pending.iter_mut().filter(|(_, (_, at))| *at <= now) {
            let is_unanswered = *send_at > Time(0);
            *send_at = now + PATIENCE;
            sent.push(match call.clone() {
                Call::Tell(to, command) => {
                    (to, Message::Admin(AdminMessage::Command { tag, command }))
                }
                Call::Ask(volume, op) => {
                    let known = match is_unanswered {
                        true => self.targets.remove(&volume),
                        false => self.targets.get(&volume).copied(),
                    };
                    let known = self.remnants.get(&volume).copied().or(known);
                    let to = known.unwrap_or_else(|| match catalog.volumes.get(&volume) {
                        Some(volume) if is_sharded && dice.percent(60) => {
                            dice.pick(&volume.placement.shards)
                        }
                        _ => dice.pick(&self.shards),
                    });
                    let (seen, relay) = (Stamp::default(), known.is_none() && dice.percent(50));
                    (
                        Party::Shard(to),
                        Message::Request(Request { tag, volume, seen, relay, backlog_ms: 0, op }),
                    )
                }
            });
        }
    }

    pub fn next_send(&self) -> Option<Time> {
        self.pending.values().map(|&(_, at)| at).min()
    }
}
