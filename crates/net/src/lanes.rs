//! The messages that wait for a full link, where the urgent ones can still pass the data.
//!
//! They leave in rounds: all that are urgent, and then some data. So a heartbeat waits for one round,
//! and yet none gets through unless the data behind the last one has.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem;

use baton_proto::{Message, Stream, Urgency};
use rustc_hash::FxHashMap;

use crate::frame::Outgoing;

#[derive(Default)]
pub(crate) struct Lanes {
    urgent: VecDeque<Outgoing>,
    data: VecDeque<(Option<Stream>, Outgoing)>,
    /// How many of each stream's messages are in `data`.
    waiting: FxHashMap<Stream, usize>,
    bytes: usize,
}

impl Lanes {
    pub fn push(&mut self, outgoing: Outgoing) {
        self.bytes += outgoing.bytes();
        let (urgency, stream) = outgoing.message().urgency();
        let is_held = stream.is_some_and(|it| self.waiting.contains_key(&it));
        if urgency == Urgency::Data || (urgency == Urgency::Prompt && is_held) {
            stream.into_iter().for_each(|it| *self.waiting.entry(it).or_default() += 1);
            return self.data.push_back((stream, outgoing));
        }
        if let Some(stream) = stream.filter(|_| is_held) {
            self.waiting.remove(&stream);
            for (its, earlier) in mem::take(&mut self.data) {
                match its == Some(stream) {
                    true => self.urgent.push_back(earlier),
                    false => self.data.push_back((its, earlier)),
                }
            }
        }
        self.urgent.push_back(outgoing);
    }

    /// Hands over all that is urgent, and `data_bytes` of the rest, give or take a message.
    pub fn take_round(&mut self, data_bytes: usize, mut take: impl FnMut(Outgoing)) {
        for outgoing in self.urgent.drain(..) {
            self.bytes -= outgoing.bytes();
            take(outgoing);
        }
        let before = self.bytes;
        while before - self.bytes < data_bytes
            && let Some((stream, outgoing)) = self.data.pop_front()
        {
            if let Some(Entry::Occupied(mut count)) = stream.map(|it| self.waiting.entry(it)) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            self.bytes -= outgoing.bytes();
            take(outgoing);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&Message) -> bool) {
        mem::take(self).take_round(usize::MAX, |outgoing| {
            if keep(outgoing.message()) {
                self.push(outgoing);
            }
        });
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.data.is_empty()
    }

    /// In memory.
    pub fn backlog_bytes(&self) -> usize {
        self.bytes + (self.urgent.len() + self.data.len()) * size_of::<Outgoing>()
    }
}
