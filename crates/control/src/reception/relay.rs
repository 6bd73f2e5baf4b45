//! Carries the questions of replicas in doubt to nodes that wait for a write-off, and the answers back.

use std::collections::HashSet;
use std::sync::Arc;

use baton_proto::admin::{Command, Done, Report};
use baton_proto::{Party, ShardId, Version, VolumeId};
use parking_lot::Mutex;

use crate::members::{Fleet, Links, Versions, WriteOffs};
use crate::part::part;

/// A replica in doubt asks twice.
const ROUNDS: usize = 2;

part! {
    pub struct Relay {
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
        write_offs: Arc<WriteOffs>,
    }
    owns {
        being_answered: Mutex<HashSet<ShardId>>,
    }
}

impl Relay {
    pub fn hear(self: &Arc<Self>, shard: ShardId, report: &Report) {
        if report.in_doubt.count > 0
            && self.versions.in_force() >= Version::RELAYED_RECALLS
            && self.being_answered.lock().insert(shard)
        {
            tokio::spawn(self.clone().serve(shard));
        }
    }

    /// The shard's next report brings up again whatever fails.
    async fn serve(self: Arc<Self>, asker: ShardId) {
        let mut waiting = self.write_offs.all();
        waiting.retain(|it| !self.fleet.is_up(it.from));
        for wanted in std::iter::repeat_n(&waiting, ROUNDS).flatten() {
            let mut after = VolumeId(0);
            while let Some(last) = self.carry_page(asker, wanted.from, after).await {
                after = last;
            }
        }
        self.being_answered.lock().remove(&asker);
    }

    /// Returns the page's last volume, if it has any.
    async fn carry_page(&self, asker: ShardId, via: ShardId, after: VolumeId) -> Option<VolumeId> {
        let ask =
            async |shard, it| self.links.command_if_alive(Party::Shard(shard), it).await?.ok();
        let page = ask(asker, Command::OpenQuestions { to: via.node, after }).await?;
        let Done::Questions(questions) = page else { return None };
        let last = questions.last()?.volume;
        let Done::Answers(mut answers) = ask(via, Command::AnswerQuestions(questions)).await?
        else {
            return None;
        };
        // A node speaks only for itself.
        answers.retain(|it| it.question.to.node == via.node);
        ask(asker, Command::TakeAnswers(answers)).await?;
        (last > after).then_some(last)
    }
}
