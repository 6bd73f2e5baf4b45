//! Structured logs, on stderr.

use std::collections::HashMap;
use std::io::{self, IsTerminal};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::prelude::*;

/// Each place in the code may complain this many times in a period.
const COMPLAINTS_MAX: u64 = 5;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Logs", about = None, long_about = None)]
pub struct Logging {
    /// A level, or levels by module, such as `warn,baton_core=debug`
    #[arg(long, env = "BATON_LOG", default_value = "info", value_name = "FILTER")]
    log: Targets,
    /// One line of text for each event, or one JSON object
    #[arg(long, env = "BATON_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    /// What makes another `baton` process log in the same way.
    pub fn as_env(&self) -> Vec<(String, String)> {
        let format = self.log_format.to_possible_value().expect("no format is hidden");
        vec![
            ("BATON_LOG".into(), self.log.to_string()),
            ("BATON_LOG_FORMAT".into(), format.get_name().into()),
        ]
    }

    pub fn install(self) {
        let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr);
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(self.log).with(Muffler::default()).with(lines).init();
    }
}

/// Keeps a full disk, or a stranger at a port, from filling the log with one warning or error.
/// Other levels, and so the audit log, are never cut.
#[derive(Default)]
struct Muffler(Mutex<HashMap<Identifier, Period>>);

struct Period {
    began: Instant,
    complaints: u64,
}

impl Period {
    /// Counts a complaint. If it may be logged, tells how many before it were not.
    fn admit(&mut self, now: Instant) -> Option<u64> {
        if now - self.began < PERIOD {
            self.complaints += 1;
            return (self.complaints <= COMPLAINTS_MAX).then_some(0);
        }
        let last = std::mem::replace(self, Self { began: now, complaints: 1 });
        Some(last.complaints.saturating_sub(COMPLAINTS_MAX))
    }
}

impl<S: Subscriber> Layer<S> for Muffler {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        if !matches!(*event.metadata().level(), Level::WARN | Level::ERROR) {
            return true;
        }
        let (mut periods, now) = (self.0.lock().expect("counting never panics"), Instant::now());
        let period = periods.entry(event.metadata().callsite());
        let left_out = period.or_insert(Period { began: now, complaints: 0 }).admit(now);
        drop(periods);
        if let Some(count @ 1..) = left_out {
            tracing::info!(count, "lines like the next were left out");
        }
        left_out.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_counted_in_the_next_period() {
        let began = Instant::now();
        let mut period = Period { began, complaints: 0 };
        assert_eq!((0..100).filter_map(|_| period.admit(began)).collect::<Vec<_>>(), [0; 5]);
        assert_eq!([(); 2].map(|()| period.admit(began + PERIOD)), [Some(95), Some(0)]);
    }
}
