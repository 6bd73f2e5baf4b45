//! Structured logs, on stderr.

use std::io::{self, IsTerminal};

use clap::ValueEnum;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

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
        tracing_subscriber::registry().with(self.log).with(lines).init();
    }
}
