//! Carries the questions of replicas in doubt to nodes that wait for a write-off, and the answers back.

use std::collections::HashSet;
use std::sync::Arc;

use baton_proto::admin::{Command, Done, Report};
use baton_proto::{Party, ShardId, Version, VolumeId};
use parking_lot::Mutex;

use crate::members::{Fleet, Links, Versions, WriteOffs};
use crate::part::part;

/// A replica in doubt asks twice, and may then want entries, a batch at a time.
const ROUNDS_MAX: usize = 8;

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
        for wanted in waiting {
            for _ in 0..ROUNDS_MAX {
                if self.carry(asker, wanted.from).await != Some(true) {
                    break;
                }
            }
        }
        self.being_answered.lock().remove(&asker);
    }

    /// Carries all that is open, a page at a time. Returns whether any of it was answered.
    async fn carry(&self, asker: ShardId, via: ShardId) -> Option<bool> {
        let ask =
            async |shard, it| self.links.command_if_alive(Party::Shard(shard), it).await?.ok();
        let (mut after, mut is_any_answered) = (VolumeId(0), false);
        while let Done::Questions(page) =
            ask(asker, Command::OpenQuestions { to: via.node, after }).await?
            && let Some(last) = page.last().filter(|it| it.volume > after)
        {
            after = last.volume;
            let Done::Answers(mut answers) = ask(via, Command::AnswerQuestions(page)).await? else {
                return None;
            };
            // A node speaks only for itself.
            answers.retain(|it| it.question.to.node == via.node);
            if !answers.is_empty() {
                is_any_answered = true;
                ask(asker, Command::TakeAnswers(answers)).await?;
            }
        }
        Some(is_any_answered)
    }
}
