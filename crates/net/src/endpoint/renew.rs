//! How an endpoint follows its member's certificates.
//!
//! A node or a host tells its controller what it holds, and again after every change. It saves what a
//! controller sends in return. Connections outlive a renewal, but not the retirement of an
//! authority: each of them might have been made with a certificate that was forged with its key.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Certificates};
use baton_proto::{Message, Party, Time};
use mio::Token;
use tracing::{info, warn};

use super::Endpoint;
use crate::fault::Fault;
use crate::{Credentials, NEVER, Trust};

/// The pause between closing one outdated line and the next, so that they don't all redial at once.
/// It is also how often a save is checked for its end.
const STEP: Duration = Duration::from_millis(10);
/// All are closed within this many steps, or a thief could buy time by opening more.
const STEPS_MAX: usize = 500;

pub(super) struct Renewal {
    /// The credentials' count of renewals, and their trust, when they were last looked at.
    renewals: u64,
    trust: Trust,
    saving: Option<JoinHandle<()>>,
    /// The lines that were opened before an authority was retired.
    outdated: Vec<Token>,
    closed_per_step: usize,
    step_at: Time,
}

impl Renewal {
    pub fn new(credentials: &Credentials) -> Self {
        let (renewals, trust, outdated) = (credentials.renewals(), credentials.trust(), Vec::new());
        Self { renewals, trust, saving: None, outdated, closed_per_step: 0, step_at: NEVER }
    }

    pub fn poll_timeout(&self) -> Time {
        self.step_at
    }

    pub fn is_behind(&self, credentials: &Credentials) -> bool {
        credentials.renewals() != self.renewals
    }
}

impl Endpoint {
    pub(super) fn show_certificates(&mut self, to: Party) {
        if matches!(to, Party::Control(_)) && !matches!(self.me, Party::Control(_)) {
            self.send(to, Message::Admin(AdminMessage::Holds(self.credentials.certificates())));
        }
    }

    /// Saves on a thread of its own, since no I/O may wait for that flush. Certificates that come
    /// meanwhile are dropped: a controller repeats itself until it hears of the change.
    pub(super) fn take_certificates(&mut self, certificates: Certificates) {
        if self.renewal.saving.is_some() {
            return;
        }
        let credentials = self.credentials.clone();
        let save = move || match credentials.renew(&certificates) {
            Ok(()) => info!(authority = credentials.trust().newest(), "renewed the certificate"),
            Err(error) => warn!(%error, "can't renew the certificate"),
        };
        self.renewal.saving = thread::Builder::new().spawn(save).ok();
        self.renewal.step_at = self.now + STEP;
    }

    /// A turn's worth of acting on a renewal, whichever of the process's threads has made it.
    pub(super) fn follow_renewal(&mut self) {
        self.renewal.saving.take_if(|saving| saving.is_finished());
        let renewals = self.credentials.renewals();
        if renewals != self.renewal.renewals {
            let trust = self.credentials.trust();
            if !trust.includes(&self.renewal.trust) {
                self.renewal.outdated = self.lines.keys().copied().collect();
                self.renewal.closed_per_step = self.lines.len().div_ceil(STEPS_MAX);
                self.forget_proofs();
            }
            let renewal = &mut self.renewal;
            (renewal.renewals, renewal.trust, renewal.step_at) = (renewals, trust, self.now);
            for party in self.parties().collect::<Vec<_>>() {
                self.show_certificates(party);
            }
        }
        if self.now >= self.renewal.step_at {
            // A turn that is late makes up for the steps that it has missed.
            let steps = 1 + (self.now - self.renewal.step_at).div_duration_f32(STEP) as usize;
            for _ in 0..steps * self.renewal.closed_per_step {
                let Some(token) = self.renewal.outdated.pop() else { break };
                self.close(token, Fault::Outdated);
            }
            let is_done = self.renewal.saving.is_none() && self.renewal.outdated.is_empty();
            self.renewal.step_at = if is_done { NEVER } else { self.now + STEP };
        }
    }
}
