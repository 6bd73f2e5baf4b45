//! What a member says: to the other members, and to whoever sent it a request.

use baton_proto::peer::{Appended, Body, Envelope, Round, VoteRequest};
use baton_proto::planted::{Bug, Tripwire};
use baton_proto::{Answer, Index, Position, ReplicaId, Reply, ShardId, Stamp};

use super::Group;
use crate::context::{Caller, Context};

impl Group {
    pub fn envelope(&self, to: ReplicaId, body: Body) -> Envelope {
        Envelope { volume: self.volume, from: self.me, to, epoch: self.epoch(), body }
    }

    /// Sends a message, once whatever it promises is durable.
    pub fn send(&self, cx: &mut Context, envelope: Envelope) {
        Tripwire::cross(self.volume, self.me);
        let sender = self.sender.filter(|(id, _)| *id == envelope.to).map(|(_, shard)| shard);
        let Some(shard) = sender.or(self.member(envelope.to).map(|member| member.shard)) else {
            return;
        };
        let position = match envelope.body {
            Body::VoteReply { .. } if Bug::VoteBeforeDurable.is_planted() => Position(0),
            Body::Appended(_) | Body::Absent { .. } | Body::Filled { .. } => {
                self.logged_at.max(self.voted_at)
            }
            Body::VoteRequest(VoteRequest { round: Round::Vote, .. })
            | Body::VoteReply { round: Round::Vote, .. }
            | Body::Append { .. }
            | Body::Recalled(_)
            | Body::Introduce(_)
            | Body::Snapshot(_) => self.voted_at,
            _ => Position(0),
        };
        cx.send_once_flushed(position, shard, envelope);
    }

    pub fn tell(&self, cx: &mut Context, to: ReplicaId, body: Body) {
        self.send(cx, self.envelope(to, body));
    }

    pub fn appended(&self, index: Index, mismatch: Option<Stamp>) -> Body {
        let (applied, repaired, is_whole) = (self.applied, self.repaired, self.is_whole);
        let applied_in = self.applied_in;
        Body::Appended(Appended {
            index,
            mismatch,
            applied,
            applied_in,
            repaired,
            is_whole,
            mark: None,
            waits_for_room: baton_proto::Since(self.lacks_room()),
            is_urgent: applied_in < self.epoch() || applied < self.last_change,
        })
    }

    /// Answers as the target.
    pub fn answer(&self, cx: &mut Context, caller: Caller, answer: Answer) {
        let here = cx.id;
        self.reply(cx, caller, Some(here), answer);
    }

    pub fn route_here(&self, cx: &mut Context, caller: Caller) {
        self.answer(cx, caller, Answer::Route { shards: self.shards() });
    }

    pub fn route(&self, cx: &mut Context, caller: Caller, target: Option<ShardId>) {
        self.reply(cx, caller, target, Answer::Route { shards: self.shards() });
    }

    fn reply(&self, cx: &mut Context, caller: Caller, target: Option<ShardId>, answer: Answer) {
        let (volume, epoch) = (self.volume, self.epoch());
        Tripwire::cross(self.volume, self.me);
        let (late_ms, share) =
            (cx.late_ms(&self.members), baton_proto::Since(cx.share(&self.members)));
        cx.reply(caller, Reply { tag: caller.tag, volume, epoch, target, late_ms, share, answer });
    }
}
