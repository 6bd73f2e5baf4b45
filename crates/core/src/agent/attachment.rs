//! One VM's disks on this host, and the switch that makes them its own.
//!
//! ```text
//!              first write               committed                all committed
//!  unclaimed ─────────────▶ claim the ─────────────▶ claim the ─────────────────▶ acknowledge
//!                           lead volume              others
//!                                └──── refused ──────────┴──▶ no disk takes a write, for good
//! ```
//!
//! In a held migration, the first write waits until the [hold is lifted](super::arrival).
//!
//! An abort also goes to the lead volume first. So if it races with the switch, the order in that
//! one log decides which of them wins, and the VM's disks never end up on different hosts.
//!
//! Until every claim is committed, a disk that has no majority holds up its siblings' writes. So the
//! export is saved as claimed from then on. If a crash comes before that save, the agent merely
//! repeats its claims.
//!
//! An agent that missed the end of the migration may still list a disk that has left the VM since.
//! One that has forgotten the grant is passed over. One that has been deleted never answers, so after a
//! while the others are asked whether the migration was finished.
//!
//! An exported snapshot is an attachment whose disks take no write, and so never claim anything.

use baton_proto::admin::{CommandError, Export, ExportedSnapshot};
use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_proto::{Grant, Time};

use super::arrival::Arrival;
use super::disk::{Claim, Disk};
use super::disks::Disks;
use super::{Context, Event, Standing, earliest};
use crate::tuning::STUCK_AFTER;

pub struct Attachment {
    name: String,
    grant: Grant,
    /// Every claim is committed, as this agent has seen or a controller has said.
    claimed: bool,
    pub arrival: Arrival,
    snapshot: Option<ExportedSnapshot>,
    /// The switch is over, one way or the other.
    settled: bool,
    /// When the disks were last asked whether the migration was finished.
    asked_at: Time,
    /// The hypervisor has had news of its guest, which may have left.
    pub was_prompted: bool,
    pub disks: Disks,
}

impl Attachment {
    /// Whether `export` can be served, as an update to `current` if there is one.
    pub fn check(export: &Export, current: Option<&Self>) -> Result<(), CommandError> {
        let refuse = |reason: &str| Err(CommandError::Failed(reason.to_owned()));
        let Some(lead) = export.volumes.first() else {
            return refuse("an export needs at least one volume");
        };
        if export.volumes.iter().any(|v| v.shards.is_empty() || v.size_blocks > VOLUME_BLOCKS_MAX) {
            return refuse("each volume needs replicas, and a size within the limit");
        }
        if current.is_some_and(|current| current.grant != export.grant) {
            return refuse("a generation's host never changes");
        }
        if current.is_some_and(|current| current.disks[0].volume() != lead.id) && !export.claimed {
            return refuse("a generation's lead volume stays until every claim is committed");
        }
        if current.is_some_and(|current| current.snapshot != export.snapshot) {
            return refuse("a generation is either an attachment's or one snapshot's");
        }
        Ok(())
    }

    /// It has no disks until its first [`update`](Self::update).
    pub fn new(export: &Export) -> Self {
        let (name, snapshot) = (export.attachment.clone(), export.snapshot.clone());
        Self {
            name,
            grant: export.grant,
            snapshot,
            claimed: false,
            arrival: Arrival::new(export.grant.generation),
            settled: false,
            asked_at: Time(0),
            was_prompted: false,
            disks: Disks::default(),
        }
    }

    pub fn update(&mut self, cx: &mut Context, export: Export) {
        self.claimed |= export.claimed;
        if export.holds_writes && !self.claimed {
            self.arrival.hold_by_export();
        }
        self.settled = false;
        let mut former = self.disks.take();
        for volume in export.volumes {
            let mut disk = match former.iter().position(|disk| disk.volume() == volume.id) {
                Some(index) => former.swap_remove(index),
                None if self.snapshot.is_some() => Disk::read_only(cx, self.grant, &volume),
                None => Disk::new(cx, self.grant, &volume),
            };
            disk.update(cx, &volume);
            // A refusal may have come from a disk that had left. Each volume's own fence still holds.
            if self.claimed {
                disk.ownership.decide(Claim::Committed);
            }
            self.disks.push(disk);
        }
        former.into_iter().for_each(|disk| disk.close(cx));
    }

    pub fn exported(&self) -> Export {
        Export {
            attachment: self.name.clone(),
            grant: self.grant,
            claimed: self.claimed,
            holds_writes: self.arrival.is_held_by_export(),
            volumes: self.disks.iter().map(Disk::exported).collect(),
            snapshot: self.snapshot.clone(),
        }
    }

    pub fn is_claimed(&self) -> bool {
        self.claimed
    }

    pub fn standing(&self) -> Standing {
        let any = |standing| self.disks.iter().any(|disk| disk.standing() == standing);
        [Standing::Fenced, Standing::Opening]
            .into_iter()
            .find(|&s| any(s))
            .unwrap_or(Standing::Open)
    }

    pub fn standings(&self) -> impl Iterator<Item = Standing> {
        self.disks.iter().map(Disk::standing)
    }

    /// Does all that can be done now, and says when to try again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Time> {
        self.disks.awake_mut().for_each(|disk| disk.admit(cx));
        let mut asks_at = None;
        if !self.settled {
            asks_at = self.arrival.advance(cx, self.claimed, &mut self.disks);
            self.advance_switch(cx);
        }
        earliest(asks_at, self.disks.advance(|disk| disk.advance(cx)))
    }

    #[cold]
    fn advance_switch(&mut self, cx: &mut Context) {
        let (disks, is_held) = (&mut *self.disks, self.arrival.is_held());
        disks.iter_mut().for_each(|disk| disk.ownership.set_held(is_held));
        let wants_to_write = disks.iter().any(Disk::wants_to_write);
        if disks.iter().any(|disk| disk.ownership.has_finished()) {
            disks.iter_mut().for_each(|disk| disk.ownership.decide(Claim::Committed));
        }
        let is_held_in_vain = is_held && wants_to_write && disks[0].queue.is_stuck(cx.now);
        if (is_held_in_vain || disks.iter().any(|disk| disk.is_claiming_in_vain(cx.now)))
            && cx.now - self.asked_at >= STUCK_AFTER
        {
            self.asked_at = cx.now;
            disks
                .iter_mut()
                .filter(|it| it.ownership.claim() != Claim::Sent)
                .for_each(Disk::ask_if_finished);
        }
        if is_held {
            return;
        }
        // No disk leaves a VM until its migration has ended on all of them, one way or the other.
        let is_over =
            |disk: &Disk| matches!(disk.ownership.claim(), Claim::Committed | Claim::Forgotten);
        if disks.iter().any(|disk| disk.ownership.claim() == Claim::Refused)
            || disks.iter().all(|disk| disk.ownership.claim() == Claim::Forgotten)
        {
            for disk in disks {
                disk.ownership.decide(Claim::Refused);
                disk.jobs.void_acknowledgements(cx);
            }
            self.settled = true;
        } else if disks.iter().all(is_over) {
            disks.iter_mut().for_each(|disk| disk.jobs.release_acknowledgements(cx));
            self.settled = true;
            if !std::mem::replace(&mut self.claimed, true) {
                cx.events.push_back(Event::ExportChanged(self.grant.generation));
            }
        } else if is_over(&disks[0]) {
            let key = disks[0].ownership.claim_key();
            disks.iter_mut().for_each(|disk| disk.send_claim(key));
        } else if wants_to_write {
            disks[0].send_claim(None);
        }
    }
}
