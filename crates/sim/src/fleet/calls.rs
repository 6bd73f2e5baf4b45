//! A fleet's control plane: thousands of calls at once, each a fixed list of steps.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::admin::{AdminMessage, Command};
use baton_proto::{Answer, Message, Op, Request, VolumeId};

use crate::check::{Verdict, require};
use crate::network::Pid;

pub enum Order {
    ToTarget(VolumeId, Op),
    ToHost(Pid, Command),
}

/// A step's orders go out together, once all of the last step's are answered.
pub type Steps = VecDeque<Vec<Order>>;

#[derive(Default)]
pub struct Calls {
    last_tag: u64,
    /// By tag, each with its count of unanswered orders.
    open: BTreeMap<u64, (Steps, usize)>,
    /// The call that each unanswered order belongs to.
    unanswered: BTreeMap<u64, u64>,
    due: Vec<(u64, Order)>,
}

impl Calls {
    pub fn begin(&mut self, steps: Steps) {
        self.last_tag += 1;
        self.go_on(self.last_tag, steps);
    }

    pub fn open(&self) -> usize {
        self.open.len()
    }

    /// `target_of` must be right: no call is made while targets change.
    pub fn take_messages(&mut self, target_of: impl Fn(VolumeId) -> Pid) -> Vec<(Pid, Message)> {
        let address = |(tag, order)| match order {
            Order::ToTarget(volume, op) => {
                let seen = Default::default();
                let request = Request { tag, volume, seen, relay: false, backlog_ms: 0, op };
                (target_of(volume), Message::Request(request))
            }
            Order::ToHost(host, command) => {
                (host, Message::Admin(AdminMessage::Command { tag, command }))
            }
        };
        self.due.drain(..).map(address).collect()
    }

    pub fn hear(&mut self, from: Pid, message: &Message) -> Verdict {
        let (tag, is_good) = match message {
            Message::Reply(reply) => match reply.answer {
                Answer::Route { .. } => {
                    (reply.tag, reply.target.is_some_and(|it| it.node.0 == from as u64))
                }
                ref answer => (reply.tag, matches!(answer, Answer::Committed { .. })),
            },
            Message::Admin(AdminMessage::Done { tag, result }) => (*tag, result.is_ok()),
            _ => return Ok(()),
        };
        let Some(call) = self.unanswered.remove(&tag) else { return Ok(()) };
        require!(Progress, is_good, "a call was answered with {message:?}");
        match self.open.remove(&call).expect("it has an unanswered order") {
            (steps, 1) => self.go_on(call, steps),
            (steps, unanswered) => _ = self.open.insert(call, (steps, unanswered - 1)),
        }
        Ok(())
    }

    fn go_on(&mut self, call: u64, mut steps: Steps) {
        let Some(orders) = steps.pop_front() else { return };
        assert!(!orders.is_empty(), "a step with no order would never end");
        self.open.insert(call, (steps, orders.len()));
        for order in orders {
            self.last_tag += 1;
            self.unanswered.insert(self.last_tag, call);
            self.due.push((self.last_tag, order));
        }
    }
}
