//! Which of the cluster's nodes have lately been starved of CPU.
//!
//! Unlike a bad drive or link, that passes by itself, and tends to visit one node after another. Nothing
//! tells the first such node from a sick or a dead one, so it loses its targets. They would gain nothing
//! by leaving each later one too. So a shard that has seen one is slower to call itself sick for lack of CPU.
//!
//! It is also slower to count that node as lost when it falls silent. Other nodes get the same patience only
//! once the shortage is widespread, since a large fleet always has some node that has paused. A shard has few
//! peers, so it also counts the nodes that those have seen.
//! Both waits end once requests have been held up for [`STUCK_AFTER`].

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::NodeId;
use baton_proto::limits::SILENCE;
use baton_proto::peer::Hearsay;

use super::{FAR_SLOWER, SLACK_MAX};
use crate::tuning::{ANSWER_TIME, LIST_MAX, RECENT, STUCK_AFTER};

/// Starvation is forgotten after one or two such periods without a sign of it.
const PERIOD: Duration = Duration::from_secs(300);
/// No silence is waited out for longer. A longer pause is an outage, and a failover the right answer.
const PAUSE_MAX: Duration = SILENCE.saturating_add(SLACK_MAX);
/// A shortage is widespread once it has reached two nodes, and one in so many of those that a shard knows.
const WIDESPREAD_ONE_IN: usize = 10;

/// One node's longest pause in this period and in the last. `None` if it had no sign of starvation.
#[derive(Clone, Copy, Default)]
struct Signs([Option<Duration>; 2]);

impl Signs {
    fn note(&mut self, pause: Duration) {
        self.0[0] = self.0[0].max(Some(pause));
    }

    fn longest(self) -> Option<Duration> {
        self.0[0].max(self.0[1])
    }

    fn begin_period(&mut self) {
        self.0 = [None, self.0[0]];
    }
}

#[derive(Default)]
pub struct Starvation {
    /// Only the nodes that have some.
    peers: BTreeMap<NodeId, Signs>,
    own: Signs,
    /// Begun by a peer's sign, and renewed by any.
    any: Signs,
    /// The pauses that peers keep telling of, and for how long none has.
    told: BTreeMap<NodeId, (Duration, Duration)>,
    /// Peers tell nothing, so one starved node may be one of many.
    is_untold: bool,
    ticks: usize,
    /// The longest pause of all, if the shortage is widespread.
    widespread: Option<Duration>,
    period_age: Duration,
}

impl Starvation {
    /// Called at each heartbeat. `count_nodes` gives the number of other nodes that are in touch.
    pub fn tick(&mut self, span: Duration, count_nodes: impl FnOnce() -> usize) {
        self.period_age += span;
        if self.period_age >= PERIOD {
            self.period_age = Duration::ZERO;
            self.peers
                .values_mut()
                .chain([&mut self.own, &mut self.any])
                .for_each(Signs::begin_period);
            self.peers.retain(|_, signs| signs.longest().is_some());
        }
        self.ticks = self.ticks.wrapping_add(1);
        self.told.values_mut().for_each(|(_, age)| *age += span);
        self.told.retain(|node, (_, age)| *age < RECENT && !self.peers.contains_key(node));
        let seen = self.peers.values().chain([&self.own]).filter_map(|signs| signs.longest());
        let pauses = seen.chain(self.told.values().map(|(pause, _)| *pause));
        let starved = pauses.clone().count();
        let is_widespread = (starved >= 2 && starved * WIDESPREAD_ONE_IN > count_nodes())
            || (self.is_untold && self.is_recent());
        self.widespread = pauses.max().filter(|_| is_widespread);
    }

    /// Only what this shard has seen itself, so that nothing goes round for ever.
    pub fn tell(&self, to: NodeId) -> Hearsay {
        let mut others = self.peers.iter().filter(|(node, _)| **node != to);
        let turn = self.ticks.checked_rem(others.clone().count());
        let Some((&node, signs)) = turn.and_then(|turn| others.nth(turn)) else {
            return Hearsay::Calm;
        };
        Hearsay::Starved { node, pause_ms: signs.longest().unwrap_or_default().as_millis() as u16 }
    }

    pub fn hear(&mut self, hearsay: Hearsay) {
        self.is_untold = hearsay == Hearsay::Unsaid;
        if let Hearsay::Starved { node, pause_ms } = hearsay
            && self.told.len() < LIST_MAX
        {
            self.told.insert(node, (Duration::from_millis(pause_ms.into()), Duration::ZERO));
        }
    }

    pub fn note_starved_peer(&mut self, node: NodeId) {
        self.note_peer(node, Duration::ZERO);
    }

    fn note_peer(&mut self, node: NodeId, pause: Duration) {
        self.peers.entry(node).or_default().note(pause);
        self.any.note(pause);
    }

    /// A peer did not run for this long. The first pause to count is one that was taken for a death, or
    /// came of overload.
    pub fn note_pause(&mut self, node: NodeId, pause: Duration, may_recur: bool) {
        if (ANSWER_TIME..=PAUSE_MAX).contains(&pause) && (may_recur || self.leeway(node).is_some())
        {
            self.note_peer(node, pause);
        }
    }

    /// This shard did not run for this long, which is zero if it was only slow.
    pub fn note_own(&mut self, pause: Duration) {
        if pause <= PAUSE_MAX {
            self.own.note(pause);
            if self.is_recent() {
                self.any.note(pause);
            }
        }
    }

    /// Whether some other node has been starved, and the shortage has not since been over for long.
    pub fn is_recent(&self) -> bool {
        self.any.longest().is_some()
    }

    /// How much longer than [`SILENCE`] to wait for this node. `None` if it is not suspected of pausing.
    pub fn leeway(&self, node: NodeId) -> Option<Duration> {
        let longest = self.peers.get(&node).and_then(|it| it.longest()).max(self.widespread)?;
        Some((FAR_SLOWER * longest).clamp(SILENCE, PAUSE_MAX) - SILENCE)
    }
}

/// The time that one peer has spent in long pauses, less the time between them. A request may have to
/// wait through them all, so they share one allowance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stutter(Duration);

impl Stutter {
    /// Takes in the time between two of its heartbeats.
    pub fn note_gap(&mut self, gap: Duration, is_busy: bool) {
        self.0 = match gap >= SILENCE && !is_busy {
            true => (self.0 + gap).min(STUCK_AFTER),
            false => self.0.saturating_sub(gap),
        };
    }

    /// The most that it may still have of [`Starvation::leeway`].
    pub fn leeway_left(self) -> Duration {
        STUCK_AFTER.saturating_sub(self.0 + SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: NodeId = NodeId(1);

    #[test]
    fn only_a_short_pause_that_was_taken_for_a_death_begins_a_wait_and_calm_ends_it() {
        let (mut it, ms) = (Starvation::default(), Duration::from_millis);
        it.note_pause(ONE, ms(300), false);
        it.note_pause(ONE, ms(4000), true);
        assert_eq!(it.leeway(ONE), None);
        it.note_pause(ONE, ms(200), true);
        assert_eq!(it.leeway(ONE), Some(ms(400)));
        it.tick(PERIOD, || 2);
        it.note_pause(ONE, ms(700), false);
        it.tick(PERIOD, || 2);
        assert_eq!(it.leeway(ONE), Some(SLACK_MAX));
        it.tick(PERIOD, || 2);
        assert_eq!((it.leeway(ONE), it.is_recent()), (None, false));
    }

    #[test]
    fn a_node_that_a_peer_has_seen_counts_once_and_while_that_tells_of_it() {
        let [mut it, mut peer] = [(); 2].map(|()| Starvation::default());
        let (me, seen, unseen) = (NodeId(7), NodeId(8), NodeId(9));
        it.note_pause(seen, SILENCE, true);
        let mut leeway_after = |peer: &mut Starvation, node| {
            peer.note_pause(node, SILENCE, true);
            for _ in 0..RECENT.as_secs() {
                it.hear(peer.tell(me));
                it.tick(Duration::from_secs(1), || 4);
                peer.tick(Duration::from_secs(1), || 4);
            }
            it.leeway(ONE)
        };
        let leeways = [me, seen, unseen].map(|node| leeway_after(&mut peer, node));
        assert_eq!(leeways, [None, None, Some(3 * SILENCE)]);
        assert_eq!(leeway_after(&mut Starvation::default(), me), None);

        it.hear(Hearsay::Unsaid);
        it.tick(Duration::ZERO, || 4);
        assert_eq!(it.leeway(ONE), Some(3 * SILENCE));
    }

    /// T200.
    #[test]
    fn other_nodes_are_waited_for_only_once_two_have_paused_and_a_tenth_of_all() {
        for (others, needed) in [(2, 2), (9, 2), (19, 2), (20, 3), (99, 10)] {
            let mut it = Starvation::default();
            it.note_own(SILENCE);
            for paused in 2..=needed {
                it.tick(Duration::ZERO, || others);
                assert_eq!(it.leeway(ONE), None);
                it.note_pause(NodeId(paused), SILENCE, true);
            }
            it.tick(Duration::ZERO, || others);
            assert_eq!(it.leeway(ONE), Some(3 * SILENCE));
        }
    }
}
