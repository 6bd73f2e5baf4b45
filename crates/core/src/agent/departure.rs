//! The source's side of a held migration: when it lets go, and what it does if its guest goes on.
//!
//! ```text
//!          an answer that            a write                 ┌─▶ withdrawn: the writes go on
//!  owns ──────────────────▶ yielded ─────────▶ withdrawing ──┤
//!          no write has voided                               └─▶ claimed first: every disk refuses
//! ```
//!
//! A destination is stale if its guest lacks a write that was acknowledged here. So the agent yields
//! only if it has been sent no write, on any disk, since a moment at which no destination could be
//! stale. It finds such a moment by asking, while no write is unanswered:
//!
//! - its hypervisor, whether the guest has migrated or is in post-copy;
//! - every disk's log, whether it has no write after the offer. That counts only once the destination
//!   has a write waiting, since an idle guest may just be waiting to be moved.
//!
//! A write after the question voids the answer. A hypervisor's event only prompts the question, so
//! one that is late or repeated does no harm.
//!
//! Once `Yield` is sent the destination may claim at any moment, and takes the disks one by one. So no
//! disk is written until the lead's log has said that the offer is withdrawn. Nothing of this is saved:
//! after a restart, a disk whose `Open` meets an offer waits for the lead's log to say how that stands.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::planted::Bug;
use baton_proto::{Generation, Hold, HoldReport};

use super::attachment::Attachment;
use super::disk::Disk;
use super::{Context, DiskKey, Event, Question, Standing};

/// The held offers of this host's disks to other hosts.
#[derive(Default)]
pub struct Departures(BTreeMap<Generation, Departure>);

struct Departure {
    offer: Generation,
    /// The lead first. A disk that was plugged into the running VM has a generation of its own.
    disks: Vec<DiskKey>,
    stance: Stance,
    /// The questions are to be asked as soon as no write is unanswered.
    is_prompted: bool,
    /// The latest question to which the hypervisor has answered that the guest has left.
    left: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stance {
    Owns,
    /// A `Yield` has been sent, by this run of the agent or an earlier one.
    Yielded,
    Withdrawing,
}

impl Departures {
    pub fn prompt(&mut self, key: DiskKey) {
        for departure in self.0.values_mut() {
            departure.is_prompted |= departure.disks.contains(&key);
        }
    }

    /// Returns a generation to advance.
    pub fn note_left(&mut self, question: Question) -> Option<Generation> {
        let departure = self.0.get_mut(&question.offer)?;
        departure.left = departure.left.max(question.number);
        Some(departure.disks[0].generation)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Advances those that have a disk among the `touched` generations, and adds their others to it.
    #[cold]
    pub fn advance(
        &mut self,
        cx: &mut Context,
        attachments: &mut BTreeMap<Generation, Attachment>,
        touched: &mut Vec<Generation>,
    ) {
        for hold in cx.offers.drain(..) {
            self.0.entry(hold.offer).or_insert_with(|| Departure::new(&hold));
        }
        self.0.retain(|_, departure| {
            let keys = &departure.disks;
            if !keys.iter().any(|key| touched.contains(&key.generation)) {
                return true;
            }
            touched.extend(keys.iter().map(|key| key.generation));
            let generations = keys.iter().map(|key| key.generation);
            let span = generations.clone().min().zip(generations.max());
            let its = span.map(|(first, last)| attachments.range_mut(first..=last));
            let disks = its.into_iter().flatten().flat_map(|(_, it)| it.disks.iter_mut());
            let mut disks: Vec<_> = disks.filter(|disk| keys.contains(&disk.key())).collect();
            departure.advance(cx, &mut disks)
        });
    }
}

impl Departure {
    fn new(hold: &Hold) -> Self {
        let disks = hold.disks.iter().map(|&(volume, generation)| DiskKey { volume, generation });
        let (offer, disks) = (hold.offer, disks.collect());
        Self { offer, disks, stance: Stance::Owns, is_prompted: true, left: 0 }
    }

    /// `disks` are those of its own that the agent exports. Says whether the offer still matters.
    fn advance(&mut self, cx: &mut Context, disks: &mut [&mut Disk]) -> bool {
        let offer = self.offer;
        // A controller withdraws it from another disk only after the lead, or if the lead has left the VM.
        if disks.iter().filter_map(|it| it.hold.report()).any(|it| it.has_withdrawn(offer)) {
            disks.iter_mut().for_each(|disk| _ = disk.hold.resume(offer));
            return false;
        }
        let Some(lead) = disks.iter().position(|disk| disk.key() == self.disks[0]) else {
            return !disks.is_empty();
        };
        disks.swap(0, lead);
        let Some(report) = disks[0].hold.report() else {
            disks[0].hold.ask();
            return true;
        };
        if *report == (HoldReport::Over { successor: Some(offer) }) {
            disks.iter_mut().for_each(|disk| disk.fence());
            return false;
        }
        let is_lifted = report.hold_on(offer).is_some_and(|hold| !hold.bars_claim);
        if self.stance == Stance::Owns && matches!(report, HoldReport::Current { .. }) {
            if is_lifted {
                self.pause(disks);
            } else {
                disks.iter_mut().for_each(|disk| _ = disk.hold.resume(offer));
                self.seek_to_yield(cx, disks);
            }
        }
        if self.stance == Stance::Yielded && disks.iter().any(|disk| disk.jobs.has_changes()) {
            self.stance = Stance::Withdrawing;
            tracing::warn!(%offer, "a guest has written after this host let go: aborting its migration, unless that has switched");
            disks[0].send_withdrawal(offer);
        }
        true
    }

    fn seek_to_yield(&mut self, cx: &mut Context, disks: &mut [&mut Disk]) {
        let is_quiet = |it: &&mut Disk| it.standing() == Standing::Open && !it.jobs.has_changes();
        if disks.len() < self.disks.len() || !disks.iter().all(is_quiet) {
            return;
        }
        if self.may_yield(disks) {
            disks[0].send_yield(self.offer);
            self.pause(disks);
        } else if std::mem::take(&mut self.is_prompted) {
            cx.last_question += 1;
            let question = Question { offer: self.offer, number: cx.last_question };
            disks.iter_mut().for_each(|disk| disk.hold.ask_as(question.number));
            // The guest may have unplugged any of them, and is then known only by the others.
            let generations = BTreeSet::from_iter(self.disks.iter().map(|key| key.generation));
            let ask = |generation| Event::AskHypervisor { generation, question };
            cx.events.extend(generations.into_iter().map(ask));
        }
    }

    fn may_yield(&self, disks: &[&mut Disk]) -> bool {
        let void = disks.iter().map(|disk| disk.hold.written_after()).fold(0, u64::max);
        let mut is_unwritten = true;
        for disk in disks {
            // A disk whose log lacks the offer would not wait for the lead after a restart.
            let Some(hold) = disk.hold.report().and_then(|it| it.hold_on(self.offer)) else {
                return false;
            };
            is_unwritten &= !hold.is_written && disk.hold.answered() > void;
        }
        self.left > void || (is_unwritten && disks[0].hold.is_awaited(self.offer))
    }

    fn pause(&mut self, disks: &mut [&mut Disk]) {
        if Bug::YieldOutlivesWrite.is_planted() {
            self.stance = Stance::Withdrawing;
            return;
        }
        self.stance = Stance::Yielded;
        disks.iter_mut().for_each(|disk| disk.hold.pause(self.offer));
    }
}
