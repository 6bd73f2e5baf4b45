//! Which shards this host can reach. Liveness is kept for each shard, not each volume, and only
//! while some request waits on that shard.

use std::collections::{BTreeSet, VecDeque};

use baton_proto::limits::SILENCE;
use baton_proto::{Link, Message, Output, Party, ShardId, Time};
use rustc_hash::FxHashMap;

use super::limits::{QUIET, REDIAL_GRACE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Dialling {
        since: Time,
    },
    Refused,
    Up,
    /// Connected, but it has stopped answering.
    Silent,
}

struct Path {
    state: State,
    /// Counts connections. What was sent on an earlier one may be lost.
    connection: u32,
    /// Some request waits on this shard.
    watched: bool,
    /// Since when we have waited without a word.
    waiting_since: Option<Time>,
    pinged_at: Time,
}

#[derive(Default)]
pub struct Paths {
    /// Never pruned: a connection may stay up after we have stopped wanting it.
    paths: FxHashMap<ShardId, Path>,
    wanted: BTreeSet<ShardId>,
    /// The shards that have been lost or regained.
    changed: Vec<ShardId>,
    outputs: VecDeque<Output>,
}

impl Paths {
    /// The connection that a request would travel on, if the shard seems to be there.
    pub fn connection(&self, shard: ShardId) -> Option<u32> {
        self.paths.get(&shard).filter(|path| path.state == State::Up).map(|path| path.connection)
    }

    /// Whether the shard has been out of reach for long enough to go around it.
    pub fn is_lost(&self, now: Time, shard: ShardId) -> bool {
        self.paths.get(&shard).is_some_and(|path| match path.state {
            State::Dialling { since } => now - since >= REDIAL_GRACE,
            State::Refused | State::Silent => true,
            State::Up => false,
        })
    }

    /// Notes that a request waits on the shard, and says whether it has been quiet lately.
    pub fn watch(&mut self, now: Time, shard: ShardId) -> bool {
        let path = self.path(now, shard);
        path.watched = true;
        now - *path.waiting_since.get_or_insert(now) >= QUIET
    }

    pub fn unwatch_all(&mut self) {
        self.paths.values_mut().for_each(|path| path.watched = false);
    }

    /// Pings the watched shards that are quiet, and says whether any has now fallen silent.
    pub fn check_watched(&mut self, now: Time) -> bool {
        for (&shard, path) in &mut self.paths {
            path.waiting_since = path.waiting_since.filter(|_| path.watched);
            let (Some(since), State::Up | State::Silent) = (path.waiting_since, path.state) else {
                continue;
            };
            if now - since.max(path.pinged_at) >= QUIET {
                path.pinged_at = now;
                self.outputs.push_back(Output::Send(Party::Shard(shard), Message::Ping));
            }
            if now - since >= SILENCE && path.state == State::Up {
                path.state = State::Silent;
                self.changed.push(shard);
            }
        }
        !self.changed.is_empty()
    }

    pub fn restart_timers(&mut self, now: Time) {
        for path in self.paths.values_mut() {
            path.waiting_since = path.waiting_since.map(|_| now);
        }
    }

    pub fn hear(&mut self, now: Time, shard: ShardId) {
        let path = self.path(now, shard);
        path.waiting_since = path.waiting_since.map(|_| now);
        if path.state == State::Silent {
            path.state = State::Up;
            self.changed.push(shard);
        }
    }

    pub fn handle_link(&mut self, now: Time, shard: ShardId, link: Link) {
        let path = self.path(now, shard);
        let before = path.state;
        path.state = match (link, before) {
            (Link::Up, _) => {
                path.connection = path.connection.wrapping_add(1);
                path.waiting_since = None;
                State::Up
            }
            (Link::Down, State::Up) => State::Dialling { since: now },
            // It was lost already, and gets no new grace.
            (Link::Down, State::Silent) => State::Dialling { since: Time(0) },
            (Link::Down, _) => before,
            (Link::Refused, _) => State::Refused,
        };
        if link == Link::Up || path.state != before {
            self.changed.push(shard);
        }
    }

    pub fn take_changed(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.changed)
    }

    /// Keeps connections to these shards, and to no others.
    pub fn keep_only(&mut self, now: Time, shards: &BTreeSet<ShardId>) {
        let before = std::mem::replace(&mut self.wanted, shards.clone());
        self.outputs.extend(before.difference(shards).copied().map(Output::Forget));
        for &shard in shards.difference(&before) {
            if let State::Dialling { since } = &mut self.path(now, shard).state {
                *since = now;
            }
            self.outputs.push_back(Output::Connect(shard));
        }
    }

    pub fn send(&mut self, shard: ShardId, message: Message) {
        self.outputs.push_back(Output::Send(Party::Shard(shard), message));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn path(&mut self, now: Time, shard: ShardId) -> &mut Path {
        self.paths.entry(shard).or_insert(Path {
            state: State::Dialling { since: now },
            connection: 0,
            watched: false,
            waiting_since: None,
            pinged_at: Time(0),
        })
    }
}
