//! Whole runs of `baton bench`, on the workloads in `workloads/`.

mod faults;
#[cfg(feature = "planted-bugs")]
mod planted;
mod sick;
mod tool;

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Ran, baton, temporary_folder};

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// A run that has ended with a report.
struct Outcome {
    ran: Ran,
    report: Value,
}

fn bench(workload: &str, dir: &Path) -> Command {
    let mut command = baton("bench --dir");
    command.arg(dir).arg(format!("{WORKLOADS}/{workload}.toml")).env_remove("BATON_PLANTED_BUG");
    command
}

impl Outcome {
    fn of(workload: &str, env: &[(&str, &str)]) -> Self {
        let dir = temporary_folder();
        Self::of_command(bench(workload, dir.path()).envs(env.iter().copied()))
    }

    fn of_command(command: &mut Command) -> Self {
        let dir = temporary_folder();
        let path = dir.path().join("report.json");
        let ran = Ran::from(command.arg("--json").arg(&path));
        // Shown if the test fails.
        println!("{}{}", ran.stderr, ran.stdout);
        Self { ran, report: serde_json::from_slice(&fs::read(path).unwrap()).unwrap() }
    }

    /// Runs a workload in which every promise must hold, and every event be carried out.
    #[track_caller]
    fn clean(workload: &str) -> Self {
        Self::of(workload, &[]).assert_clean()
    }

    #[track_caller]
    fn assert_clean(self) -> Self {
        assert_eq!(self.ran.code, Some(0));
        assert_eq!((self.get("errors"), self.get("moves/failed")), (0.0, 0.0));
        assert!(self.get("write_us/count") > 0.0 && self.get("driver/read_back_mib") > 0.0);
        self
    }

    #[track_caller]
    fn get(&self, path: &str) -> f64 {
        let value = self.report.pointer(&format!("/{path}")).and_then(Value::as_f64);
        value.unwrap_or_else(|| panic!("the report has no number at {path}"))
    }
}
