//! Confirms reads at the host. While the target reads, a second replica is asked for its epoch.
//!
//! Both speak after the read began. If they make a majority and neither knows of an epoch later
//! than the target's, then no later target had acknowledged anything when it began.

use std::time::Duration;

use baton_proto::{Answer, Epoch, ReplicaId, Reply, ShardId, Time};

/// How long data waits for a witness before the target is asked to confirm it instead.
const PATIENCE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Witness {
    /// Rises when a witness has let us down, so that another is asked.
    pub choice: usize,
    /// The latest word, which speaks for the flights up to its number.
    word: Option<(u64, ReplicaId, Epoch)>,
    held: Vec<Held>,
}

pub struct Held {
    pub number: u64,
    pub from: ShardId,
    /// With the answer that it has once it is confirmed.
    pub reply: Reply,
    fellows: Vec<ReplicaId>,
    since: Time,
}

impl Witness {
    pub fn hear(&mut self, number: u64, replica: ReplicaId, epoch: Epoch) {
        self.word = self.word.max(Some((number, replica, epoch)));
    }

    pub fn hold(&mut self, now: Time, number: u64, from: ShardId, reply: Reply) {
        let Answer::Unconfirmed { payload, fellows } = reply.answer else { return };
        let reply = Reply { answer: Answer::Data(payload), ..reply };
        self.held.push(Held { number, from, reply, fellows, since: now });
    }

    pub fn poll_confirmed(&mut self) -> Option<Held> {
        let (number, replica, epoch) = self.word?;
        let stands = |held: &mut Held| {
            held.number <= number && epoch <= held.reply.epoch && held.fellows.contains(&replica)
        };
        self.held.extract_if(.., stands).next()
    }

    /// Gives up on the flights whose witness is late, or has failed to confirm them.
    pub fn take_doubtful(&mut self, now: Time) -> Vec<u64> {
        let heard = self.word.map_or(0, |(number, ..)| number);
        let in_doubt = |held: &mut Held| held.number <= heard || now - held.since >= PATIENCE;
        let numbers: Vec<_> = self.held.extract_if(.., in_doubt).map(|held| held.number).collect();
        self.choice += usize::from(!numbers.is_empty());
        numbers
    }
}
