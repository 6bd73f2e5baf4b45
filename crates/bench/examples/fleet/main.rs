//! What grows with the fleet, and what grows with time, measured on real processes on one machine.
//!
//! ```text
//! make scale                     times each operation at 40,000 volumes and at 400,000
//! make scale ARGS="costs 4000 40000"
//! make scale ARGS=year           a year of one rack's calls, as fast as they go
//! ```

mod costs;
mod rig;
mod year;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Parser)]
struct Options {
    /// The program that the cluster runs.
    #[arg(long, default_value = "target/release/baton")]
    baton: PathBuf,
    /// Where the cluster's folder is made.
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// Keep the catalog in this etcd.
    #[arg(long)]
    etcd: Option<String>,
    #[command(subcommand)]
    trial: Trial,
}

#[derive(Subcommand)]
enum Trial {
    /// Time each operation whose cost grows with the fleet
    Costs {
        #[arg(default_values_t = [40_000, 400_000])]
        volumes: Vec<usize>,
        /// Leave out the other steps.
        #[arg(long, value_delimiter = ',')]
        only: Vec<costs::Step>,
    },
    /// Show what a year of migrations, snapshots, clones and deletions leaves behind
    Year {
        #[arg(default_value_t = 365)]
        days: usize,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let options = Options::parse();
    match &options.trial {
        Trial::Costs { volumes, only } => costs::run(&options, volumes, only).await,
        Trial::Year { days } => year::run(&options, *days).await,
    }
}
