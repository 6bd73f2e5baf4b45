//! The judge of EIO while drives fail their reads for long. A read may be refused only if, while it
//! waited, one of its blocks could be had from no member that was up; and only after a store's patience.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Answer, Blocks, Extent, Message, Op, Refusal, Time, VolumeId};

use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::dice::ms;
use crate::guest::VOLUME_BLOCKS;
use crate::network::{Pid, Presence};

/// How long a drive must have failed to read a block.
const PATIENCE: Duration = ms(30_000);
const LOOK_INTERVAL: Duration = ms(200);
/// A target may go by a member's answer of this long ago.
const STALE_MAX: Duration = ms(1000);

#[derive(Default)]
pub struct Refusals {
    /// Each read that has been sent since the first such fault, by its sender and tag.
    reads: BTreeMap<(Pid, u64), (Time, Blocks)>,
    /// When each block was last seen to be out of reach.
    lacked_at: BTreeMap<(VolumeId, Extent), Vec<Option<Time>>>,
    look_at: Time,
    /// When a drive first failed its reads.
    began_at: Option<Time>,
    /// Some node's clock has run fast, or jumped.
    had_fast_clock: bool,
}

impl Refusals {
    pub fn note_fault(&mut self, now: Time, fault: Fault) {
        match fault {
            Fault::Drift(_, 101..) | Fault::ClockJump(..) => self.had_fast_clock = true,
            Fault::Disk(_, it) | Fault::Drive(_, _, it)
                if it.failing_reads_percent > 0 || it.is_unplugged || it.is_hung =>
            {
                self.began_at.get_or_insert(now);
            }
            _ => {}
        }
    }
}

impl World {
    pub(super) fn look_for_lacking_blocks(&mut self) {
        let now = self.now;
        let has_begun = self.logbook.unreadable.iter().any(|span| now < span.end);
        if !has_begun || now < self.refusals.look_at {
            return;
        }
        self.refusals.look_at = now + LOOK_INTERVAL;
        for volume in self.volumes() {
            let first = (self.window().first_block / EXTENT_BLOCKS) as Extent;
            for extent in first..first + (VOLUME_BLOCKS / EXTENT_BLOCKS) as Extent {
                let Some(state) = self.state(volume) else { continue };
                let members = state.members.iter().map(|it| self.layout.pid_of(it.shard));
                let lacks: Vec<_> =
                    members.filter_map(|pid| self.blocks_lacked_by(pid, volume, extent)).collect();
                let times = self.refusals.lacked_at.entry((volume, extent)).or_default();
                times.resize(EXTENT_BLOCKS as usize, None);
                for block in (0..=u8::MAX).filter(|block| lacks.iter().all(|it| it.contains(block)))
                {
                    times[usize::from(block)] = Some(now);
                }
            }
        }
    }

    pub(super) fn judge_refusal(&mut self, from: Pid, to: Pid, message: &Message) -> Verdict {
        if self.logbook.unreadable.is_empty() || self.logbook.data_was_lost {
            return Ok(());
        }
        match message {
            Message::Request(request) => {
                if let Op::Read { blocks, .. } = request.op {
                    self.refusals.reads.entry((from, request.tag)).or_insert((self.now, blocks));
                }
            }
            Message::Reply(reply) if reply.answer == Answer::Refused(Refusal::Damaged) => {
                // A remnant has no members, so it refuses at once what it lacks itself. A gap may hide
                // a later version of any block in its extent.
                if reply.volume.is_remnant()
                    && let Some((_, blocks)) = self.refusals.reads.get(&(to, reply.tag))
                    && let Some(store) = self.store(from)
                    && let Some(lacks) = store.missing_block(reply.volume, blocks.extent())
                    && (!lacks.gaps.is_empty()
                        || blocks.range().any(|it| lacks.damaged.contains(&(it as u8))))
                {
                    return Ok(());
                }
                let Refusals { began_at, had_fast_clock, .. } = self.refusals;
                let is_due = had_fast_clock || began_at.is_some_and(|at| self.now - at >= PATIENCE);
                require!(TrueRefusals, is_due, "a read of {} was refused early", reply.volume);
                // One that is older than the fault has waited through all of it.
                let Some(&(asked_at, blocks)) = self.refusals.reads.get(&(to, reply.tag)) else {
                    return Ok(());
                };
                let times = self.refusals.lacked_at.get(&(reply.volume, blocks.extent()));
                let lacked_at = |block| times?[(block % EXTENT_BLOCKS) as usize];
                let last = blocks.range().filter_map(lacked_at).max();
                require!(
                    TrueRefusals,
                    last.is_some_and(|at| asked_at <= at + LOOK_INTERVAL + STALE_MAX),
                    "{blocks:?} of {} were refused, though members could supply them",
                    reply.volume
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// The extent's blocks that a member can't supply. `None` if it is sure of none.
    fn blocks_lacked_by(&self, pid: Pid, volume: VolumeId, extent: Extent) -> Option<Vec<u8>> {
        let is_deaf = |(_, fault): &(Time, Fault)| match *fault {
            Fault::Disk(node, it) | Fault::Drive(node, _, it) => {
                self.layout.machine_of(node) == self.layout.machine_of(pid)
                    && (it.failing_reads_percent > 0 || it.is_unplugged || it.is_hung)
            }
            _ => false,
        };
        let (store, latest) = (self.store(pid)?, self.state(volume)?);
        let (applied, vote) = (store.state(volume)?.applied.index, store.vote(volume));
        let has_missed_a_write = |other: Pid| {
            let other = self.store(other).filter(|it| it.state(volume).is_some());
            other.is_some_and(|it| it.changed_since(volume, applied).contains(extent))
        };
        let missing_block = store.missing_block(volume, extent).unwrap_or_default();
        let mut members = latest.members.iter().map(|it| self.layout.pid_of(it.shard));
        let can_supply = self.network.presence(pid) == Presence::Running
            && latest.member(vote.me).is_some()
            && !self.faults.iter().any(is_deaf)
            && missing_block.gaps.is_empty()
            && !store.is_unfilled(volume, extent)
            && (applied == latest.applied.index || !members.any(has_missed_a_write));
        can_supply.then_some(missing_block.damaged)
    }
}
