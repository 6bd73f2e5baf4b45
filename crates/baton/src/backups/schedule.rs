//! Setting schedules, and showing how they are kept.

use std::time::Duration;

use baton_api::{BackupJob, BackupSchedule, Client, Retention};
use jiff::SignedDuration;
use serde::Serialize;

use super::{Keep, Place, parse_time};
use crate::error::Error;
use crate::output::{Output, Row, or_dash, table};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Whom {
    vm: Option<String>,
    /// The default, for every VM that has no schedule of its own, now or later
    #[arg(long)]
    all: bool,
}

#[derive(clap::Args)]
pub struct Schedule {
    #[command(flatten)]
    whom: Whom,
    /// Such as 15m, 6h or 1d. Each VM gets its own moment in that period
    #[arg(long, value_name = "TIME", value_parser = parse_time, required_unless_present = "never")]
    every: Option<Duration>,
    /// Exempt this VM from the default
    #[arg(long, conflicts_with_all = ["every", "all"])]
    never: bool,
    #[command(flatten)]
    keep: Keep,
}

impl Schedule {
    pub(super) async fn run(self, api: &Client, place: &Place, out: Output) -> Result<(), Error> {
        let (repository, every_s) = match self.every.map(|it| u32::try_from(it.as_secs())) {
            None => (String::new(), 0),
            Some(Ok(every_s @ 1..)) => (place.location()?.to_string(), every_s),
            Some(_) => {
                return Err(Error::Usage("--every must be from a second to a century".into()));
            }
        };
        let (attachment, keep) = (self.whom.vm, self.keep.retention());
        let new = BackupSchedule { attachment, repository, every_s, keep, id: Default::default() };
        out.one(api.schedule_backups(&new).await?)
    }
}

impl Whom {
    pub async fn unschedule(self, api: &Client, out: Output) -> Result<(), Error> {
        api.unschedule_backups(self.vm.as_deref()).await?;
        out.done(self.vm.map_or("there is no default schedule".into(), |vm| {
            format!("{vm} has no schedule of its own")
        }))
    }
}

pub async fn status(api: &Client, out: Output) -> Result<(), Error> {
    #[derive(Serialize)]
    struct Status {
        schedules: Vec<BackupSchedule>,
        jobs: Vec<BackupJob>,
    }
    let status = Status { schedules: api.all().await?, jobs: api.all().await? };
    out.show(&status, |it| format!("{}\n\n{}", table(&it.schedules), table(&it.jobs)))
}

impl Row for BackupSchedule {
    const HEADER: &[&str] = &["VM", "EVERY", "KEEP", "REPOSITORY"];

    fn cells(&self) -> Vec<String> {
        let vm = self.attachment.clone().unwrap_or("(all)".into());
        if self.every_s == 0 {
            return vec![vm, "never".into()];
        }
        let keep = self.keep.map_or("all".into(), |Retention { last, daily, weekly, monthly }| {
            let rules =
                [(last.max(1), "last"), (daily, "daily"), (weekly, "weekly"), (monthly, "monthly")];
            let rules = rules.iter().filter(|(count, _)| *count > 0);
            Vec::from_iter(rules.map(|(count, rule)| format!("{count} {rule}"))).join(", ")
        });
        let every = format!("{:#}", SignedDuration::from_secs(self.every_s.into()));
        vec![vm, every, keep, self.repository.clone()]
    }
}

impl Row for BackupJob {
    const HEADER: &[&str] = &["VM", "LAST", "NEXT", "STATE", "ERROR"];

    fn cells(&self) -> Vec<String> {
        let state = match (self.overdue, &self.worker) {
            (true, Some(worker)) => format!("overdue, running as {worker}"),
            (false, Some(worker)) => format!("running as {worker}"),
            (true, None) => "overdue".into(),
            (false, None) if self.stopped => "stopped, waiting for its last backup".into(),
            (false, None) if self.last.is_none() => "waiting for a worker".into(),
            (false, None) => "on time".into(),
        };
        let (last, error) = (or_dash(self.last.as_ref()), or_dash(self.error.as_ref()));
        vec![self.attachment.clone(), last, self.next.clone(), state, error]
    }
}
