//! Testing the links that a volume would need once a node has stopped. Until then they may be idle.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_proto::admin::{Command, Done};
use baton_proto::{Member, Party, ShardId};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::members::Links;
use crate::part::part;

/// A link is asked about after each of these pauses. They are counted, and not timed, so that a
/// controller's own stall condemns none.
const PAUSES_MS: [u64; 9] = [0, 2, 8, 30, 100, 200, 300, 400, 500];
/// By now a host has usually shown that it can do without the node.
const HEAD_START: Duration = Duration::from_millis(200);

part! {
    pub struct LinkTests {
        links: Arc<Links>,
    }
}

/// One call's tests. Each link is tested once, for all the volumes that use it.
pub struct Round<'a> {
    tests: &'a LinkTests,
    began: Instant,
    verdicts: Mutex<HashMap<(Party, ShardId), Verdict>>,
}

type Verdict = Arc<OnceCell<bool>>;

impl LinkTests {
    pub fn begin(&self) -> Round<'_> {
        Round { tests: self, began: Instant::now(), verdicts: Mutex::default() }
    }
}

impl Round<'_> {
    /// The pairs of these members that can't reach each other.
    pub async fn cuts(&self, members: &[Member]) -> Vec<[ShardId; 2]> {
        let mut asked = Vec::new();
        for &a in members {
            for &b in members.iter().filter(|b| a.shard.node < b.shard.node) {
                let are_linked = self.reaches(Party::Shard(a.shard), b.shard);
                asked.push(async move { (!are_linked.await).then_some([a.shard, b.shard]) });
            }
        }
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Whether a host, or a clone's shard, reaches some of the `stopping` shards, and none of the
    /// `staying`. One that doesn't answer holds nothing up, since it may be gone for good.
    pub async fn strands(&self, user: Party, stopping: &[Member], staying: &[Member]) -> bool {
        let reaches_any = async |members: &[Member]| {
            let asked = FuturesUnordered::new();
            members.iter().for_each(|it| asked.push(self.reaches(user, it.shard)));
            asked.any(std::future::ready).await
        };
        let has_no_other = async { (!reaches_any(staying).await).then_some(()).ok_or(()) };
        let has_this = async {
            sleep(HEAD_START).await;
            reaches_any(stopping).await.then_some(()).ok_or(())
        };
        self.tests.links.is_up(user)
            && staying.iter().all(|it| Party::Shard(it.shard) != user)
            && tokio::try_join!(has_no_other, has_this).is_ok()
    }

    async fn reaches(&self, from: Party, to: ShardId) -> bool {
        let ask = async |from, shard| {
            let within_us = self.began.elapsed().as_micros() as u64;
            self.tests.links.command_if_alive(from, Command::Probe { shard, within_us }).await
        };
        let has_echo = || async {
            let answer = match (ask(from, to).await, from) {
                (None, Party::Shard(from)) => ask(Party::Shard(to), from).await,
                (answer, _) => answer,
            };
            answer == Some(Ok(Done::Reaches(true)))
        };
        *self.verdict(from, to).get_or_init(|| comes_true(has_echo)).await
    }

    fn verdict(&self, from: Party, to: ShardId) -> Verdict {
        self.verdicts.lock().entry((from, to)).or_default().clone()
    }
}

async fn comes_true<F: Future<Output = bool>>(ask: impl Fn() -> F) -> bool {
    for pause in PAUSES_MS.map(Duration::from_millis) {
        sleep(pause).await;
        if ask().await {
            return true;
        }
    }
    false
}
