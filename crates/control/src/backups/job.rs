//! When one VM's next backup is due, and who may make it.
//!
//! A job's times vouch for a VM only while they are of the volumes that it has now, and are not from
//! the future. They outlast a detach.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{self as api, BACKUP_CLAIM_S, BackupReport, BackupSchedule};
use baton_proto::{Since, Version, VolumeId};
use serde::{Deserialize, Serialize};

use super::TEXT_CHARS_MAX;

const RETRY_MS_MAX: u64 = 5 * 60 * 1000;
/// A stopped VM's volumes may soon be deleted, so its last backup is tried again sooner.
const STOPPED_RETRY_MS_MAX: u64 = 15 * 1000;
/// Controllers' clocks may differ by this much before a time counts as being from the future.
const SKEW_MS_MAX: u64 = 60 * 1000;
/// A detached VM's job is kept for this long, or for two periods if that is longer.
const REST_MS_MIN: u64 = 35 * 24 * 60 * 60 * 1000;
/// This bounds the size of a row. The earliest are dropped.
const NAMESAKES_MAX: usize = 32;
/// So does this, for each set of volumes in [`Debts`].
const DEBTS_MAX: usize = 8 * api::DISKS_MAX;

/// The catalog has one for each VM that a schedule covers, or did until a recent detach.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub attachment: String,
    /// Its own, or the default.
    pub schedule: BackupSchedule,
    /// Without `last_ms`: since when it has needed a backup. If it is later than that: when the VM
    /// was attached again, or just after it if the VM has lost a volume since.
    since_ms: u64,
    /// When the last good backup began.
    last_ms: Option<u64>,
    claim: Option<Claim>,
    /// When the last try failed, and why.
    failure: Option<(u64, String)>,
    /// The VM's, as last seen. Without `last_ms`, also those that have left it. A row of version 19 has none.
    #[serde(default)]
    volumes: Since<20, BTreeSet<VolumeId>>,
    /// When the default schedule let go of the VM, for being detached.
    #[serde(default)]
    rests_since_ms: Since<20, Option<u64>>,
    /// From the VM's detach until the job rests.
    #[serde(default)]
    stop: Since<21, Option<Stop>>,
    /// The volumes that the VM was last seen to run with. Empty if they are not known.
    #[serde(default)]
    attached: Since<22, BTreeSet<VolumeId>>,
    /// When the last good backup began that was the first of its period.
    #[serde(default)]
    regular_ms: Since<22, Option<u64>>,
    #[serde(default)]
    namesakes: Since<22, Namesakes>,
    #[serde(default)]
    debts: Since<22, Debts>,
}

/// The volumes whose [labels](super::labels) say that a backup is owed, besides those of a stop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Debts {
    /// They have left the VM, and have had no backup since.
    unsaved: BTreeSet<VolumeId>,
    /// They are owed none any more.
    settled: BTreeSet<VolumeId>,
}

fn add_debts(debts: &mut BTreeSet<VolumeId>, more: impl IntoIterator<Item = VolumeId>) {
    debts.extend(more);
    while debts.len() > DEBTS_MAX {
        debts.pop_first();
    }
}

/// How far the backup of a detached VM's last writes has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Stop {
    /// A backup that is under way may be from before the detach.
    Owed,
    Claimed,
    Made,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    worker: String,
    /// Zero if the VM has gained or lost a volume since, whose writes this backup may lack.
    began_ms: u64,
    renewed_ms: u64,
    /// It is for the last backup of the first of the job's namesakes.
    #[serde(default)]
    is_namesakes: Since<22, bool>,
}

/// Earlier VMs of the job's name that are still owed their last backups. They take turns with the present one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Namesakes {
    /// The volumes of each.
    owed: Vec<BTreeSet<VolumeId>>,
    /// Those of later VMs of its name that are gone, if the job has [passed back](Job::pass_back).
    #[serde(default)]
    later: BTreeSet<VolumeId>,
    failure: Option<(u64, String)>,
}

impl Job {
    pub fn new(attachment: &str, schedule: &BackupSchedule, now_ms: u64) -> Self {
        let (attachment, schedule) = (attachment.to_owned(), schedule.clone());
        Self {
            attachment,
            schedule,
            since_ms: now_ms,
            last_ms: None,
            claim: None,
            failure: None,
            volumes: Since::default(),
            rests_since_ms: Since::default(),
            stop: Since::default(),
            attached: Since::default(),
            regular_ms: Since::default(),
            namesakes: Since::default(),
            debts: Since::default(),
        }
    }

    /// For a rebuild. `left` has the VM's detached volumes, and `namesakes` those of earlier VMs.
    #[must_use]
    pub fn with_debts(
        mut self,
        left: BTreeSet<VolumeId>,
        mut namesakes: Vec<BTreeSet<VolumeId>>,
    ) -> Self {
        namesakes.drain(..namesakes.len().saturating_sub(NAMESAKES_MAX));
        self.namesakes.0.owed = namesakes;
        self.volumes.0.extend(&left);
        add_debts(&mut self.debts.0.unsaved, left);
        self
    }

    /// The detached volumes that are owed a backup: the VM's own, and then each namesake's.
    pub fn owed(&self) -> Vec<BTreeSet<VolumeId>> {
        let mut own = self.debts.0.unsaved.clone();
        own.extend(self.volumes.0.iter().filter(|_| self.is_owed_a_last_backup()));
        [own].into_iter().chain(self.namesakes().to_vec()).collect()
    }

    /// The volumes whose labels may say that they are owed a backup, though they are not.
    pub fn settled(&self) -> BTreeSet<VolumeId> {
        self.owed().iter().fold(self.debts.0.settled.clone(), |settled, owed| &settled - owed)
    }

    pub fn has_debts(&self) -> bool {
        !self.debts.0.settled.is_empty() || self.owed().iter().any(|it| !it.is_empty())
    }

    /// Their labels are right now.
    pub fn forget_settled(&mut self, volumes: &BTreeSet<VolumeId>) {
        self.debts.0.settled.retain(|it| !volumes.contains(it));
    }

    fn is_owed_a_last_backup(&self) -> bool {
        self.stop.0.is_some_and(|it| it != Stop::Made)
    }

    /// It has had no backup, and is at most this old.
    pub fn is_newer_than(&self, age_ms: u64, now_ms: u64) -> bool {
        self.last_ms.is_none() && now_ms.abs_diff(self.since_ms) <= age_ms
    }

    pub fn last_ms(&self) -> Option<u64> {
        self.last_ms
    }

    /// Whether a worker on that host has claimed it, and never reported. A worker's name is the start
    /// of its host's, and a random part.
    pub fn was_claimed_on(&self, host: &str) -> bool {
        let worker = self.claim.as_ref().and_then(|it| it.worker.rsplit_once('-'));
        worker.is_some_and(|(start, _)| start == format!("{host:.100}"))
    }

    /// Empty if they are not known.
    pub fn volumes(&self) -> &BTreeSet<VolumeId> {
        &self.volumes.0
    }

    /// Any change makes a backup due, and one that is under way does not count. After a gain the last
    /// one no longer counts either, but the VM is overdue no later for that.
    pub fn set_volumes(&mut self, mut volumes: BTreeSet<VolumeId>) {
        let old = &self.volumes.0;
        // A worker learns of a volume that has left from the last backup, and until then from here.
        if self.last_ms.is_none() && !volumes.is_disjoint(old) {
            volumes.extend(old.iter().rev().take(api::DISKS_MAX));
        }
        if !old.is_empty() && volumes != *old {
            self.since_ms = match volumes.is_subset(old) {
                true => self.last_ms.map_or(self.since_ms, |last| self.since_ms.max(last + 1)),
                false => self.last_ms.take().unwrap_or(self.since_ms),
            };
            self.claim.iter_mut().for_each(|claim| claim.began_ms = 0);
            self.failure = None;
        }
        self.volumes.0 = volumes;
    }

    /// For a volume that has left the VM, and has been deleted or given to another.
    pub fn forget_volume(&mut self, id: VolumeId) {
        self.volumes.0.remove(&id);
    }

    /// For a volume that a salvage has replaced.
    pub fn replace_volume(&mut self, old: VolumeId, new: VolumeId) {
        let own = [&mut self.volumes.0, &mut self.attached.0, &mut self.debts.0.unsaved];
        for volumes in own.into_iter().chain(&mut self.namesakes.0.owed) {
            if volumes.remove(&old) {
                volumes.insert(new);
            }
        }
    }

    pub fn set_attached(&mut self, volumes: BTreeSet<VolumeId>) {
        let left = &self.attached.0 - &volumes;
        if !left.is_empty() {
            self.claim.iter_mut().for_each(|claim| claim.began_ms = 0);
        }
        let Debts { unsaved, settled } = &mut self.debts.0;
        add_debts(unsaved, left);
        unsaved.retain(|it| !volumes.contains(it));
        settled.retain(|it| !volumes.contains(it));
        self.attached.0 = volumes;
    }

    /// The volumes that a detached VM is known to have had at its stop, and that are not among these.
    pub fn lost_with<T>(&self, left: &BTreeMap<VolumeId, T>) -> Vec<VolumeId> {
        let at_stop = match self.attached.0.is_empty() && self.last_ms.is_some() {
            true => &self.volumes.0,
            false => &self.attached.0,
        };
        at_stop.iter().copied().filter(|id| !left.contains_key(id)).collect()
    }

    /// The job for a VM of its name that runs with these volumes. Only they tell a VM that comes back from
    /// a new one, which takes over nothing but the last backups that are owed.
    pub fn for_run_with(
        mut self,
        volumes: &BTreeSet<VolumeId>,
        version: Version,
        now_ms: u64,
    ) -> Option<Self> {
        let was_away = self.is_resting() || self.is_stopped();
        if !was_away || self.volumes.0.is_empty() || !self.volumes.0.is_disjoint(volumes) {
            return Some(self);
        }
        let is_owed = self.is_owed_a_last_backup();
        let owed = &mut self.namesakes.0.owed;
        owed.extend(is_owed.then_some(self.volumes.0));
        owed.drain(..owed.len().saturating_sub(NAMESAKES_MAX));
        (version >= Version::LAST_VM_LABELS).then(|| Self {
            claim: self.claim.map(|claim| Claim { began_ms: 0, ..claim }),
            namesakes: self.namesakes,
            debts: Since(Debts { unsaved: BTreeSet::new(), ..self.debts.0 }),
            ..Self::new(&self.attachment, &self.schedule, now_ms)
        })
    }

    /// The volumes of each earlier VM of this name that is still owed its last backup.
    pub fn namesakes(&self) -> &[BTreeSet<VolumeId>] {
        &self.namesakes.0.owed
    }

    /// Those of the namesake whose backup has been claimed.
    pub fn claimed_namesake(&self) -> Option<&BTreeSet<VolumeId>> {
        self.claim.as_ref().filter(|it| it.is_namesakes.0).and(self.namesakes().first())
    }

    /// The volumes of the VMs that have had the name after the one whose backup has been claimed.
    pub fn successors(&self) -> BTreeSet<VolumeId> {
        let present = self.volumes.0.iter().filter(|_| self.claimed_namesake().is_some());
        present.chain(&self.namesakes.0.later).copied().collect()
    }

    /// The job in another repository, which is owed all that this one is.
    pub fn moved_to(&self, schedule: &BackupSchedule, now_ms: u64) -> Option<Self> {
        let mut job = Self {
            attached: self.attached.clone(),
            debts: self.debts.clone(),
            ..Self::new(&self.attachment, schedule, now_ms)
        };
        job.namesakes.0 = Namesakes { failure: None, ..self.namesakes.0.clone() };
        job.volumes.0 = &self.volumes.0 | &self.debts.0.unsaved;
        job.stop.0 = self.stop.0.map(|_| Stop::Owed);
        let owes_nothing = self.stop.0 == Some(Stop::Made) && self.namesakes().is_empty();
        (!self.is_resting() && !owes_nothing).then_some(job)
    }

    pub fn forget_namesake(&mut self, volumes: &BTreeSet<VolumeId>) {
        if self.claimed_namesake() == Some(volumes) {
            self.claim.iter_mut().for_each(|claim| claim.began_ms = 0);
        }
        self.namesakes.0.owed.retain(|it| it != volumes);
        self.namesakes.0.failure = None;
    }

    /// For a VM that is gone. The job becomes its latest namesake's, if it has one.
    pub fn pass_back(&self, now_ms: u64) -> Option<Self> {
        let mut namesakes = self.namesakes.clone();
        add_debts(&mut namesakes.0.later, self.volumes.0.iter().copied());
        Some(Self {
            volumes: Since(namesakes.0.owed.pop()?),
            namesakes,
            claim: self.claim.clone().map(|claim| Claim { began_ms: 0, ..claim }),
            stop: Since(Some(Stop::Owed)),
            debts: Since(Debts { unsaved: BTreeSet::new(), ..self.debts.0.clone() }),
            ..Self::new(&self.attachment, &self.schedule, now_ms)
        })
    }

    /// Notes that its VM is detached. Returns whether any last writes have yet to be backed up.
    pub fn stop(&mut self) -> bool {
        if self.stop.0.is_none() {
            // A try may have failed for the detach itself.
            self.failure = None;
            self.volumes.0.extend(&self.debts.0.unsaved);
        }
        !self.is_resting()
            && (*self.stop.0.get_or_insert(Stop::Owed) != Stop::Made
                || !self.namesakes().is_empty())
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.0.is_some()
    }

    /// Until it [wakes](Self::wake), it only remembers how old the VM's last backup is.
    pub fn rest(&mut self, now_ms: u64) {
        self.rests_since_ms.0.get_or_insert(now_ms);
        let owed = self.owed();
        self.debts.0.unsaved.clear();
        add_debts(&mut self.debts.0.settled, owed.into_iter().flatten());
        (self.claim, self.failure, self.stop.0) = (None, None, None);
        self.namesakes = Since::default();
    }

    pub fn wake(&mut self, now_ms: u64) {
        let was_away = self.rests_since_ms.0.take().is_some() | self.stop.0.take().is_some();
        self.namesakes.0.later.clear();
        if was_away && self.last_ms.is_some() {
            self.since_ms = now_ms;
        }
    }

    pub fn is_resting(&self) -> bool {
        self.rests_since_ms.0.is_some()
    }

    /// It has rested for so long that its VM is taken to be gone.
    pub fn has_expired(&self, now_ms: u64) -> bool {
        let limit_ms = REST_MS_MIN.max(2 * self.period_ms());
        self.rests_since_ms.0.is_some_and(|since| now_ms.abs_diff(since) > limit_ms)
    }

    /// A clock is wrong, or was. The time is left as it is, since the wrong one may be ours.
    fn is_future(&self, at_ms: u64, now_ms: u64) -> bool {
        at_ms > now_ms + SKEW_MS_MAX.min(self.period_ms() / 2)
    }

    fn period_ms(&self) -> u64 {
        1000 * u64::from(self.schedule.every_s.max(1))
    }

    /// Each VM has its own moment in the period, which its name picks, so that a fleet's backups spread evenly.
    fn moment_after(&self, at_ms: u64) -> u64 {
        let period = self.period_ms();
        let sum = blake3::hash(self.attachment.as_bytes());
        let phase =
            u64::from_le_bytes(*sum.as_bytes().first_chunk().expect("it is longer")) % period;
        at_ms + period - (at_ms + phase) % period
    }

    pub fn due_ms(&self, now_ms: u64) -> u64 {
        self.own_due_ms(now_ms).min(self.namesake_due_ms(now_ms).unwrap_or(u64::MAX))
    }

    /// The first is due at once, also after a rest, and so is the last.
    fn own_due_ms(&self, now_ms: u64) -> u64 {
        let planned = match self.last_ms.filter(|&last| last >= self.since_ms) {
            Some(last) if self.is_owed_a_last_backup() => last.min(now_ms),
            Some(last) if !self.is_future(last, now_ms) => self.moment_after(last),
            _ => self.since_ms.min(now_ms),
        };
        let pause_max = if self.is_stopped() { STOPPED_RETRY_MS_MAX } else { RETRY_MS_MAX };
        planned.max(self.retry_ms(self.failure.as_ref(), pause_max, now_ms))
    }

    fn namesake_due_ms(&self, now_ms: u64) -> Option<u64> {
        let Namesakes { owed, failure, .. } = &self.namesakes.0;
        let retry = self.retry_ms(failure.as_ref(), STOPPED_RETRY_MS_MAX, now_ms);
        (!owed.is_empty()).then(|| self.since_ms.min(now_ms).max(retry))
    }

    fn retry_ms(&self, failure: Option<&(u64, String)>, pause_max: u64, now_ms: u64) -> u64 {
        let failure = failure.filter(|(at, _)| !self.is_future(*at, now_ms));
        failure.map_or(0, |(at, _)| at + pause_max.min(self.period_ms() / 8))
    }

    /// Whether this period has had its backup, so that only a start or a change of disks can make another due.
    pub fn has_had_regular(&self, now_ms: u64) -> bool {
        let last = self.regular_ms.0.or(self.last_ms).filter(|it| !self.is_future(*it, now_ms));
        last.is_some_and(|last| now_ms < self.moment_after(last))
    }

    pub fn is_free_and_due(&self, now_ms: u64) -> bool {
        self.worker(now_ms).is_none() && self.due_ms(now_ms) <= now_ms
    }

    pub fn is_overdue(&self, now_ms: u64) -> bool {
        let from_ms = self.last_ms.unwrap_or(self.since_ms);
        now_ms > from_ms + self.period_ms() * 3 / 2 || self.is_future(from_ms, now_ms)
    }

    pub fn worker(&self, now_ms: u64) -> Option<&str> {
        let is_live = |it: &&Claim| now_ms.abs_diff(it.renewed_ms) < 1000 * BACKUP_CLAIM_S;
        self.claim.as_ref().filter(is_live).map(|claim| &*claim.worker)
    }

    pub fn error(&self) -> Option<&str> {
        self.failure.as_ref().or(self.namesakes.0.failure.as_ref()).map(|(_, error)| &**error)
    }

    /// Takes or renews the claim, if that worker may have it.
    pub fn claim(&mut self, worker: &str, now_ms: u64) -> bool {
        let is_free = self.is_free_and_due(now_ms);
        // A namesake whose backup keeps failing must not hold up the present VM's.
        let is_namesakes = self
            .namesake_due_ms(now_ms)
            .is_some_and(|due| due <= now_ms.min(self.own_due_ms(now_ms)));
        match &mut self.claim {
            Some(claim) if claim.worker == worker => claim.renewed_ms = now_ms,
            claim if is_free => {
                *claim = Some(Claim {
                    worker: worker.into(),
                    began_ms: now_ms,
                    renewed_ms: now_ms,
                    is_namesakes: Since(is_namesakes),
                });
                self.stop.0 = self.stop.0.map(|it| if is_namesakes { it } else { Stop::Claimed });
            }
            _ => return false,
        }
        true
    }

    /// Only the word of the worker that has the claim counts.
    pub fn report(&mut self, report: &BackupReport, now_ms: u64) {
        let Some(claim) = self.claim.take_if(|claim| claim.worker == report.worker) else { return };
        let error = report.error.as_deref().or((!report.made).then_some("its worker gave it up"));
        // A bucket has a say in it, and terminals show it.
        let error = error.map(|error| error.replace(char::is_control, " "));
        let failure = error.map(|error| (now_ms, error.chars().take(TEXT_CHARS_MAX).collect()));
        // A try may have failed because the VM's disks came or went, and must not delay the next.
        let (is_made, failure) =
            (report.made && claim.began_ms > 0, failure.filter(|_| claim.began_ms > 0));
        if claim.is_namesakes.0 {
            let owed = &mut self.namesakes.0.owed;
            if claim.began_ms > 0 && !owed.is_empty() {
                let volumes = owed.remove(0);
                match is_made {
                    true => add_debts(&mut self.debts.0.settled, volumes),
                    false => owed.push(volumes),
                }
            }
            self.namesakes.0.failure = failure.filter(|_| !is_made);
            if report.made {
                // The newest backup under this name must be the present VM's.
                self.since_ms = self.since_ms.max(self.last_ms.map_or(0, |last| last + 1));
                self.stop.0 = self.stop.0.map(|_| Stop::Owed);
            }
            return;
        }
        if is_made {
            let is_extra =
                self.stop.0 == Some(Stop::Claimed) || self.has_had_regular(claim.began_ms);
            self.regular_ms.0 =
                if is_extra { self.regular_ms.0.or(self.last_ms) } else { Some(claim.began_ms) };
            self.since_ms = self.since_ms.min(claim.began_ms);
            self.last_ms = Some(claim.began_ms);
            let is_last = self.stop.0 == Some(Stop::Claimed);
            // One that is made with an error may lack a volume that is unavailable.
            if is_last || failure.is_none() {
                let own = self.owed().swap_remove(0);
                self.debts.0.unsaved.clear();
                add_debts(&mut self.debts.0.settled, own);
            }
            if is_last {
                self.stop.0 = Some(Stop::Made);
            }
        }
        self.failure = failure.filter(|_| self.stop.0 != Some(Stop::Owed));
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
            next: time(self.due_ms(now_ms)),
            overdue: self.is_overdue(now_ms),
            worker: self.worker(now_ms).map(String::from),
            stopped: self.is_stopped(),
            volumes: Vec::new(),
            lost: Vec::new(),
            successors: Vec::new(),
            extra: false,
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
            &BackupSchedule {
                attachment: None,
                repository,
                every_s: 86_400,
                keep: None,
                id: Since(None),
            },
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
            assert!(job.claim("w", 1));
            job.report(&report("w", true), 1);
            let due = job.due_ms(1);
            by_hour[((due - 1) / HOUR) as usize] += 1;
            assert!(!job.claim("w", due - 1) && job.claim("w", due + HOUR));
            job.report(&report("w", true), due + 2 * HOUR);
            assert_eq!(job.due_ms(due + 2 * HOUR), due + 24 * HOUR);
        }
        assert!(by_hour.iter().all(|count| (60..140).contains(count)), "{by_hour:?}");
    }

    #[test]
    fn no_time_from_the_future_delays_a_backup_or_hides_that_it_is_overdue() {
        let (ahead, now) = (720 * HOUR, HOUR);
        for made in [None, Some(false), Some(true)] {
            let mut job = Job { since_ms: ahead, ..daily("vm") };
            assert!(job.claim("early", ahead));
            made.into_iter().for_each(|made| job.report(&report("early", made), ahead));
            assert!(!job.is_overdue(ahead - 1000) && !job.is_free_and_due(ahead - 1000));
            assert!(job.is_overdue(now) && job.claim("w", now));
            job.report(&report("w", true), now);
            assert!(!job.is_overdue(now) && !job.is_free_and_due(now));
        }
    }

    #[test]
    fn a_backup_that_began_before_the_vm_had_a_volume_does_not_count() {
        let mut job = daily("vm");
        job.set_volumes([VolumeId(1), VolumeId(2)].into());
        for (volume, counts) in [(2, true), (3, false)] {
            let now = volume * 48 * HOUR;
            assert!(job.claim("w", now));
            job.set_volumes([VolumeId(volume)].into());
            job.report(&report("w", true), now);
            assert_eq!([job.is_free_and_due(now), job.is_overdue(now)], [!counts; 2]);
        }
    }

    /// L1161. A rebuilt job does not know which of its volumes the VM had at its stop.
    #[test]
    fn a_vm_has_lost_only_a_volume_that_it_is_known_to_have_had_at_its_stop() {
        let (mut job, left) = (daily("vm"), BTreeMap::from([(VolumeId(1), ())]));
        job.set_volumes([VolumeId(1), VolumeId(2)].into());
        assert_eq!(job.lost_with(&left), []);
        job.set_attached(job.volumes().clone());
        assert_eq!(job.lost_with(&left), [VolumeId(2)]);
    }

    /// L1160, L1272.
    #[test]
    fn only_the_first_backup_of_a_period_is_regular_whatever_makes_others_due() {
        let mut job = daily("vm");
        let start = job.moment_after(0);
        job.set_volumes([VolumeId(1)].into());
        let back_up = |job: &mut Job, now| {
            assert!(job.claim("w", now));
            let is_regular = !job.has_had_regular(now);
            job.report(&report("w", true), now);
            is_regular
        };
        assert!(back_up(&mut job, start));
        job.set_volumes([VolumeId(1), VolumeId(2)].into());
        assert!(!back_up(&mut job, start + HOUR));
        job.stop();
        job.wake(start + 2 * HOUR);
        assert!(!back_up(&mut job, start + 2 * HOUR));
        assert!(back_up(&mut job, start + 24 * HOUR));
    }

    /// L1279.
    #[test]
    fn a_namesakes_last_backup_holds_up_no_other_and_never_stays_the_newest() {
        let [old, new] = [1, 2].map(|id| BTreeSet::from([VolumeId(id)]));
        let mut job = daily("vm");
        job.set_volumes(old.clone());
        job.stop();
        let mut job = job.for_run_with(&new, Version::NEWEST, 1).unwrap();
        job.set_volumes(new);
        assert_eq!(job.pass_back(1).unwrap().volumes(), &old);
        for (now, is_olds, made) in
            [(2, true, false), (3, false, true), (60_000, true, true), (60_001, false, true)]
        {
            assert!(job.claim("w", now));
            assert_eq!(job.claimed_namesake(), is_olds.then_some(&old));
            job.report(&report("w", made), now);
        }
        assert!(!job.is_free_and_due(60_002) && job.error().is_none());
    }

    /// L414.
    #[test]
    fn a_stopped_vm_is_owed_a_backup_that_began_after_its_stop() {
        let mut job = daily("vm");
        assert!(job.claim("early", 1) && job.stop());
        job.report(&report("early", true), 2);
        assert!(job.stop() && job.is_overdue(37 * HOUR) && job.claim("failing", 3));
        job.report(&report("failing", false), 3);
        assert!(job.stop() && job.claim("w", HOUR));
        job.report(&report("w", true), HOUR);
        assert!(!job.stop());
    }

    #[test]
    fn a_dead_workers_job_passes_on_and_failures_end_in_an_overdue_backup() {
        let mut job = daily("vm");
        assert!(job.claim("dead", 0) && job.claim("dead", 50_000) && !job.claim("other", 100_000));
        assert!(job.claim("other", 110_000));
        job.report(&report("dead", true), 120_000);
        job.report(&report("other", false), HOUR);
        assert_eq!(job.due_ms(HOUR), HOUR + RETRY_MS_MAX);
        assert!(!job.is_overdue(36 * HOUR) && job.is_overdue(37 * HOUR));
    }
}
