//! How an endpoint follows its member's certificates.
//!
//! A node or a host tells its controller what it holds, and again after every change. It saves what a
//! controller sends in return. Connections outlive a renewal, but not the retirement of an
//! authority: each of them might have been made with a certificate that was forged with its key.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_proto::Time;
use baton_proto::admin::Certificates;
use mio::Token;
use tracing::{info, warn};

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

    /// Saves on a thread of its own, since no I/O may wait for that flush. Certificates that come
    /// meanwhile are dropped: a controller repeats itself until it hears of the change.
    pub fn save(&mut self, now: Time, credentials: &Credentials, certificates: Certificates) {
        if self.saving.is_some() {
            return;
        }
        let credentials = credentials.clone();
        let save = move || match credentials.renew(&certificates) {
            Ok(()) => info!(authority = credentials.trust().newest(), "renewed the certificate"),
            Err(error) => warn!(%error, "can't renew the certificate"),
        };
        self.saving = thread::Builder::new().spawn(save).ok();
        self.step_at = now + STEP;
    }

    /// Takes in a renewal, whichever of the process's threads has made it. If there was one, says
    /// whether it has retired an authority.
    pub fn catch_up(&mut self, now: Time, credentials: &Credentials) -> Option<bool> {
        self.saving.take_if(|saving| saving.is_finished());
        self.is_behind(credentials).then(|| {
            (self.renewals, self.step_at) = (credentials.renewals(), now);
            let before = std::mem::replace(&mut self.trust, credentials.trust());
            !self.trust.includes(&before)
        })
    }

    /// Has these lines closed, a few at a time.
    pub fn outdate(&mut self, lines: Vec<Token>) {
        self.closed_per_step = lines.len().div_ceil(STEPS_MAX);
        self.outdated = lines;
    }

    /// The outdated lines to close now. A call that is late makes up for the steps that it has missed.
    pub fn take_due(&mut self, now: Time) -> Vec<Token> {
        if now < self.step_at {
            return Vec::new();
        }
        let steps = 1 + (now - self.step_at).div_duration_f32(STEP) as usize;
        let kept = self.outdated.len().saturating_sub(steps * self.closed_per_step);
        self.step_at = if self.saving.is_none() && kept == 0 { NEVER } else { now + STEP };
        self.outdated.split_off(kept)
    }
}
