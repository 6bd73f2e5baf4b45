//! The judge of how often targets change. It counts epochs, since an election that nobody wins stalls I/O too.
//!
//! A **cause** is the start or the end of a fault, a panic, or an order that may move the volume's target. After
//! each, a volume may have a few epochs, and as many in each further minute while a fault or a shortage
//! of room lasts. With no cause it may have none.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::peer::{Body, PeerMessage, Round, Space};
use baton_proto::{Epoch, Message, Op, Record, Time, VolumeId};

use super::World;
use crate::check::{Verdict, require};
use crate::dice::ms;

const EPOCHS_MAX: u32 = 3;
const MINUTE: Duration = ms(60_000);
/// A volume that has a working target this long after a cause is over it.
const AFTERMATH: Duration = ms(10_000);

#[derive(Default)]
pub struct Flapping {
    /// The last cause that concerns every volume.
    fault_at: Time,
    /// How many planted panics the running shards had had at the last epoch.
    panics: u64,
    volumes: BTreeMap<VolumeId, Epochs>,
}

#[derive(Default)]
struct Epochs {
    highest: Epoch,
    ordered_at: Time,
    /// When a follower last answered a target.
    worked_at: Time,
    /// How many have begun since then.
    count: u32,
    since: Time,
}

impl Flapping {
    pub fn note_fault(&mut self, now: Time) {
        self.fault_at = now;
    }

    fn note_order(&mut self, now: Time, volume: VolumeId) {
        self.volumes.entry(volume).or_default().ordered_at = now;
    }
}

impl World {
    pub(super) fn judge_flapping(&mut self, message: &Message) -> Verdict {
        match message {
            Message::Request(request) => {
                if let Op::Transfer { .. } | Op::Commit(Record::Place(_)) = request.op {
                    self.flapping.note_order(self.now, request.volume);
                }
            }
            Message::Peer(PeerMessage::Replica(envelope)) => match &envelope.body {
                Body::VoteRequest(request) if request.round == Round::Vote => {
                    self.judge_epoch(envelope.volume, envelope.epoch, request.last.index == 0)?
                }
                Body::Appended(_) | Body::Confirmed { .. } => {
                    self.flapping.volumes.entry(envelope.volume).or_default().worked_at = self.now
                }
                // A move goes on for long after its order.
                Body::Append { entries, .. }
                    if entries.iter().any(|it| matches!(it.record, Record::Members(_))) =>
                {
                    self.flapping.note_order(self.now, envelope.volume)
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn judge_epoch(&mut self, volume: VolumeId, epoch: Epoch, is_new: bool) -> Verdict {
        let now = self.now;
        let is_short = |pid| self.store(pid).is_some_and(|it| it.health(now).space != Space::Ample);
        let is_troubled = !self.faults.is_empty() || self.shard_pids().any(is_short);
        let panics = self.shard_pids().filter_map(|it| Some(self.shard(it)?.stats().panics)).sum();
        if std::mem::replace(&mut self.flapping.panics, panics) != panics {
            self.flapping.note_fault(now);
        }
        let epochs = self.flapping.volumes.entry(volume).or_default();
        if epoch <= epochs.highest {
            return Ok(());
        }
        let is_first = std::mem::replace(&mut epochs.highest, epoch) == Epoch(0) || is_new;
        let caused_at = self.flapping.fault_at.max(epochs.ordered_at);
        if caused_at > epochs.since || now - epochs.since >= MINUTE {
            (epochs.count, epochs.since) = (0, now);
        }
        epochs.count += 1;
        let (count, span) = (epochs.count, now - epochs.since);
        require!(
            NoFlapping,
            is_first || is_troubled || epochs.worked_at < caused_at + AFTERMATH,
            "{volume} began {epoch} with no fault or order"
        );
        require!(
            NoFlapping,
            count <= EPOCHS_MAX,
            "{volume} has had {count} epochs in {span:?}, with no new fault or order"
        );
        Ok(())
    }
}
