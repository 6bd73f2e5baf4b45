//! One VM's disks on this host, and the switch that makes them its own.
//!
//! ```text
//!              first write               committed                all committed
//!  unclaimed ─────────────▶ claim the ─────────────▶ claim the ─────────────────▶ acknowledge
//!                           lead volume              others
//!                                └──── refused ──────────┴──▶ no disk takes a write, for good
//! ```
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

use std::time::Duration;

use baton_proto::admin::{CommandError, Export, ExportedSnapshot};
use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_proto::{Grant, Time, VolumeId};

use super::disk::{Claim, Disk};
use super::{Context, Event, Standing, earliest};
use crate::tuning::STUCK_AFTER;

/// While a write is held for a switch.
const ASK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Attachment {
    name: String,
    grant: Grant,
    /// Every claim is committed, as this agent has seen or a controller has said.
    claimed: bool,
    /// Only a controller makes the lead volume's claim.
    holds_writes: bool,
    snapshot: Option<ExportedSnapshot>,
    /// The switch is over, one way or the other.
    settled: bool,
    /// When the disks were last asked whether the migration was finished.
    asked_at: Time,
    /// The first is the lead volume.
    pub disks: Vec<Disk>,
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
            holds_writes: false,
            settled: false,
            asked_at: Time(0),
            disks: Vec::new(),
        }
    }

    pub fn update(&mut self, cx: &mut Context, export: Export) {
        self.claimed |= export.claimed;
        self.holds_writes |= export.holds_writes;
        self.settled = false;
        let mut former = std::mem::take(&mut self.disks);
        for volume in export.volumes {
            let mut disk = match former.iter().position(|disk| disk.volume() == volume.id) {
                Some(index) => former.swap_remove(index),
                None if self.snapshot.is_some() => Disk::read_only(cx, self.grant, &volume),
                None => Disk::new(cx, self.grant, &volume),
            };
            disk.update(cx, &volume);
            // A refusal may have come from a disk that had left. Each volume's own fence still holds.
            if self.claimed {
                disk.claim = Claim::Committed;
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
            holds_writes: self.holds_writes,
            volumes: self.disks.iter().map(Disk::exported).collect(),
            snapshot: self.snapshot.clone(),
        }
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

    pub fn disk_mut(&mut self, volume: VolumeId) -> Option<&mut Disk> {
        self.disks.iter_mut().find(|disk| disk.volume() == volume)
    }

    /// Does all that can be done now, and says when to try again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Time> {
        let throttled = self.disks.iter_mut().filter_map(|disk| disk.admit(cx)).min();
        if !self.settled {
            self.advance_switch(cx);
        }
        let asks_at = self.is_holding().then_some(self.asked_at + ASK_INTERVAL);
        earliest(
            earliest(throttled, asks_at),
            self.disks.iter_mut().filter_map(|disk| disk.advance(cx)).min(),
        )
    }

    fn is_holding(&self) -> bool {
        self.holds_writes
            && !self.settled
            && !self.disks[0].is_decided
            && self.disks.iter().any(Disk::wants_to_write)
    }

    fn advance_switch(&mut self, cx: &mut Context) {
        let is_holding = self.is_holding();
        // The controller that makes the switch may not reach us.
        if is_holding && cx.now >= self.asked_at + ASK_INTERVAL {
            self.asked_at = cx.now;
            self.disks[0].ask_if_finished();
        }
        let disks = &mut self.disks;
        if disks.iter().any(|disk| disk.has_finished) {
            disks.iter_mut().for_each(|disk| disk.claim = Claim::Committed);
        }
        if disks.iter().any(|disk| disk.is_claiming_in_vain(cx.now))
            && cx.now - self.asked_at >= STUCK_AFTER
        {
            self.asked_at = cx.now;
            disks.iter_mut().filter(|it| it.claim != Claim::Sent).for_each(Disk::ask_if_finished);
        }
        // No disk leaves a VM until its migration has ended on all of them, one way or the other.
        let is_over = |disk: &Disk| matches!(disk.claim, Claim::Committed | Claim::Forgotten);
        if disks.iter().any(|disk| disk.claim == Claim::Refused)
            || disks.iter().all(|disk| disk.claim == Claim::Forgotten)
        {
            for disk in disks {
                disk.claim = Claim::Refused;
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
            disks.iter_mut().for_each(Disk::send_claim);
        } else if !is_holding && disks.iter().any(Disk::wants_to_write) {
            disks[0].send_claim();
        }
    }
}
