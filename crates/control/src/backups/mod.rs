//! The cluster's part in backups: it says when each is due, and keeps the records of standbys.
//!
//! No data passes through a controller, and no key of a repository. Workers have those, and ask for work.

pub mod deposits;
pub mod guard;
pub mod job;
pub mod labels;
pub mod rebuilt;
pub mod schedules;
pub mod standbys;
pub mod stopped;
pub mod v19;

use std::time::{Duration, Instant};

use crate::failure::{Failure, Result};

const TEXT_CHARS_MAX: usize = 1024;
/// A survey reads every VM's rows. So the pause after it is this many times as long as it took.
const REST: u32 = 50;
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(baton_api::BACKUP_CLAIM_S);

fn pause_after(survey_began: Instant) -> Duration {
    (REST * survey_began.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX)
}

fn check_repository(text: &str) -> Result<()> {
    let bucket = text.strip_prefix("s3://").and_then(|rest| rest.split('/').next());
    let is_place = text.starts_with('/') || bucket.is_some_and(baton_proto::is_valid_name);
    let is_plain = text.len() <= TEXT_CHARS_MAX && !text.contains(char::is_control);
    let rule = "`repository` must be s3://BUCKET/PREFIX or an absolute path, with no / at its end";
    (is_place && is_plain && !text.ends_with('/'))
        .then_some(())
        .ok_or(Failure::Malformed(rule.into()))
}
