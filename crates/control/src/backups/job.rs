//! When one VM's next backup is due, and who may make it.

use baton_api::{self as api, BACKUP_CLAIM_S, BackupReport, BackupSchedule};
use serde::{Deserialize, Serialize};

use super::TEXT_CHARS_MAX;

const RETRY_MS_MAX: u64 = 5 * 60 * 1000;

/// The catalog has one for each VM that a schedule covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub attachment: String,
    /// Its own, or the default.
    pub schedule: BackupSchedule,
    /// When it was first covered.
    since_ms: u64,
    /// When the last good backup began.
    last_ms: Option<u64>,
    claim: Option<Claim>,
    /// When the last try failed, and why.
    failure: Option<(u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    worker: String,
    began_ms: u64,
    renewed_ms: u64,
}

impl Job {
    pub fn new(attachment: &str, schedule: &BackupSchedule, now_ms: u64) -> Self {
        let (attachment, schedule) = (attachment.to_owned(), schedule.clone());
        Self { attachment, schedule, since_ms: now_ms, last_ms: None, claim: None, failure: None }
    }

    fn period_ms(&self) -> u64 {
        1000 * u64::from(self.schedule.every_s.max(1))
    }

    /// The first is due at once. After that each VM has its own moment in the period, which its name
    /// picks, so that a fleet's backups spread evenly.
    pub fn due_ms(&self) -> u64 {
        let period = self.period_ms();
        let sum = blake3::hash(self.attachment.as_bytes());
        let phase =
            u64::from_le_bytes(*sum.as_bytes().first_chunk().expect("it is longer")) % period;
        let planned =
            self.last_ms.map_or(self.since_ms, |last| last + period - (last + phase) % period);
        let retry = self.failure.as_ref().map_or(0, |(at, _)| at + RETRY_MS_MAX.min(period / 8));
        planned.max(retry)
    }

    pub fn is_free_and_due(&self, now_ms: u64) -> bool {
        self.worker(now_ms).is_none() && self.due_ms() <= now_ms
    }

    pub fn is_overdue(&self, now_ms: u64) -> bool {
        now_ms > self.last_ms.unwrap_or(self.since_ms) + self.period_ms() * 3 / 2
    }

    pub fn worker(&self, now_ms: u64) -> Option<&str> {
        let claim = self.claim.as_ref().filter(|it| now_ms < it.renewed_ms + 1000 * BACKUP_CLAIM_S);
        claim.map(|claim| &*claim.worker)
    }

    pub fn error(&self) -> Option<&str> {
        self.failure.as_ref().map(|(_, error)| &**error)
    }

    /// Takes or renews the claim, if that worker may have it.
    pub fn claim(&mut self, worker: &str, now_ms: u64) -> bool {
        let is_free = self.is_free_and_due(now_ms);
        match &mut self.claim {
            Some(claim) if claim.worker == worker => claim.renewed_ms = now_ms,
            claim if is_free => {
                *claim = Some(Claim { worker: worker.into(), began_ms: now_ms, renewed_ms: now_ms })
            }
            _ => return false,
        }
        true
    }

    /// Only the word of the worker that has the claim counts.
    pub fn report(&mut self, report: &BackupReport, now_ms: u64) {
        let Some(claim) = self.claim.take_if(|claim| claim.worker == report.worker) else { return };
        if report.made {
            self.last_ms = Some(claim.began_ms);
        }
        let error = report.error.as_deref().or((!report.made).then_some("its worker gave it up"));
        self.failure = error.map(|error| (now_ms, error.chars().take(TEXT_CHARS_MAX).collect()));
    }

    pub fn shown(&self, now_ms: u64) -> api::BackupJob {
        let time = |ms: u64| {
            format!(
                "{:.3}",
                jiff::Timestamp::from_millisecond(ms.cast_signed()).unwrap_or_default()
            )
        };
        api::BackupJob {
            attachment: self.attachment.clone(),
            repository: self.schedule.repository.clone(),
            keep: self.schedule.keep,
            last: self.last_ms.map(time),
            next: time(self.due_ms()),
            overdue: self.is_overdue(now_ms),
            worker: self.worker(now_ms).map(String::from),
            error: self.error().map(String::from),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    fn daily(vm: &str) -> Job {
        let repository = "/backups".into();
        Job::new(
            vm,
            &BackupSchedule { attachment: None, repository, every_s: 86_400, keep: None },
            0,
        )
    }

    fn report(worker: &str, made: bool) -> BackupReport {
        BackupReport { worker: worker.into(), made, error: None }
    }

    #[test]
    fn a_fleet_that_is_first_backed_up_at_once_spreads_over_the_day_and_never_drifts() {
        let mut by_hour = [0; 24];
        for mut job in (0..2400).map(|number| daily(&format!("vm-{number}"))) {
            assert!(job.claim("w", 0));
            job.report(&report("w", true), 1);
            let due = job.due_ms();
            by_hour[((due - 1) / HOUR) as usize] += 1;
            assert!(!job.claim("w", due - 1) && job.claim("w", due + HOUR));
            job.report(&report("w", true), due + 2 * HOUR);
            assert_eq!(job.due_ms(), due + 24 * HOUR);
        }
        assert!(by_hour.iter().all(|count| (60..140).contains(count)), "{by_hour:?}");
    }

    #[test]
    fn a_dead_workers_job_passes_on_and_failures_end_in_an_overdue_backup() {
        let mut job = daily("vm");
        assert!(job.claim("dead", 0) && job.claim("dead", 50_000) && !job.claim("other", 100_000));
        assert!(job.claim("other", 110_000));
        job.report(&report("dead", true), 120_000);
        job.report(&report("other", false), HOUR);
        assert_eq!(job.due_ms(), HOUR + RETRY_MS_MAX);
        assert!(!job.is_overdue(36 * HOUR) && job.is_overdue(37 * HOUR));
    }
}
