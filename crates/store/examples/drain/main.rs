//! Measures the store alone, under the load that each shard has in `workloads/drain.toml`.
//!
//! ```sh
//! cargo run --release -p baton-store --example drain -- FOLDER
//! ```
//!
//! At full size it takes about 2.9 GB of disk for each shard. It deletes what it wrote.

mod load;
mod shard;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use baton_core::store::Store;
use baton_store::disk::{Delay, FileDisk};
use baton_store::{Config, LogStore, Stats};
use clap::Parser;
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};

use load::Load;
use shard::{Shard, Timings};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    folder: PathBuf,
    #[arg(long, default_value_t = 12)]
    shards: u64,
    /// Scales the data and the slack, but not the rate of requests.
    #[arg(long, default_value_t = 1.0)]
    size: f64,
    #[arg(long, default_value_t = Config::default().spread_percent)]
    spread_percent: u64,
    /// Each period has a line of its own.
    #[arg(long, default_value_t = 7)]
    periods: usize,
    #[arg(long, default_value_t = 10)]
    period_s: u64,
    /// Writes one block in this many more extents. The store's memory and restart time go by its
    /// extents, so each stands for 1 MiB of data.
    #[arg(long, default_value_t = 0)]
    sparse_extents: u32,
    /// Only opens the store in the folder. A process of its own shows what memory that takes.
    #[arg(long, hide = true)]
    reopen: bool,
}

/// One shard's figures for one period.
struct Period {
    timings: Timings,
    stats: [Stats; 2],
    cpu: Duration,
    live_bytes: u64,
    allocated_bytes: u64,
}

fn main() {
    let options = Options::parse();
    if options.reopen {
        return reopen(&options);
    }
    let folder = tempfile::tempdir_in(&options.folder).expect("the folder can be written to");
    let folders = || (0..options.shards).map(|shard| folder.path().join(shard.to_string()));
    let (started, filled) = (Instant::now(), Barrier::new(options.shards as usize));
    let shards: Vec<_> = thread::scope(|scope| {
        let (options, filled) = (&options, &filled);
        let spawn = |(seed, folder)| scope.spawn(move || run(options, seed, folder, filled));
        let threads: Vec<_> = (0..).zip(folders()).map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("no shard fails")).collect()
    });
    let loaded = Duration::from_secs(options.period_s * options.periods as u64);
    println!("filled in {:.1?}", started.elapsed() - loaded);
    println!("write µs p50/p99/p999 | read | submit | per block: journal moved | per shard");
    for period in 0..options.periods {
        print(&shards.iter().map(|periods| &periods[period]).collect::<Vec<_>>(), &options);
    }

    let mut reopen = Command::new(std::env::current_exe().expect("the program has a path"));
    reopen.arg(folder.path().join("0")).arg("--reopen").status().expect("the program starts");
}

fn reopen(options: &Options) {
    let resident_mib = || {
        let status = procfs::process::Process::myself().and_then(|myself| myself.status());
        status.ok().and_then(|status| status.vmrss).unwrap_or(0) >> 10
    };
    let (started, before_mib) = (Instant::now(), resident_mib());
    let store = open(&options.folder, options);
    println!(
        "one restart: {:.0?}, {} MiB replayed, {} MiB of memory",
        started.elapsed(),
        store.recovery().replayed_bytes >> 20,
        resident_mib() - before_mib,
    );
}

fn open(folder: &Path, options: &Options) -> LogStore<FileDisk> {
    let scale = |segments| (segments as f64 * options.size.min(1.0)).ceil().max(3.0) as u64;
    let default = Config::default();
    let config = Config {
        spread_percent: options.spread_percent,
        slack_segments: scale(default.slack_segments),
        checkpoint_segments: scale(default.checkpoint_segments),
        ..default
    };
    let disk = FileDisk::open(folder, Delay::default()).expect("the files open");
    LogStore::open(disk, config, 1).expect("the store opens")
}

fn run(options: &Options, seed: u64, folder: PathBuf, filled: &Barrier) -> Vec<Period> {
    let mut shard = Shard::new(open(&folder, options));
    let mut load = Load::new(seed, options.size);
    shard.fill(&load, options.sparse_extents);
    filled.wait();
    shard.timings = Timings::default();
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let period = |_| {
        let before = (*shard.store.stats(), cpu());
        shard.run(&mut load, Duration::from_secs(options.period_s));
        Period {
            timings: std::mem::take(&mut shard.timings),
            stats: [before.0, *shard.store.stats()],
            cpu: cpu() - before.1,
            live_bytes: shard.store.usage().used_bytes,
            allocated_bytes: shard.store.allocated_bytes(),
        }
    };
    (0..options.periods).map(period).collect()
}

fn print(shards: &[&Period], options: &Options) {
    let quantiles = |of: fn(&Timings) -> &Histogram<u64>| {
        let all: Histogram<u64> = shards.iter().map(|shard| of(&shard.timings).clone()).sum();
        [0.5, 0.99, 0.999].map(|quantile| all.value_at_quantile(quantile).to_string()).join("/")
    };
    let mean = |of: &dyn Fn(&Period) -> u64| {
        shards.iter().map(|shard| of(shard)).sum::<u64>() as f64 / shards.len() as f64
    };
    let count = |of: fn(&Stats) -> u64| mean(&|shard| of(&shard.stats[1]) - of(&shard.stats[0]));
    let (appended, seconds) = (count(|stats| stats.appended_blocks), options.period_s as f64);
    println!(
        "{} | {} | {} | {:.2} {:.2} | {:.0} MB/s, {:.0} commits/s, {:.1}% CPU, {:.0} of {:.0} MiB live",
        quantiles(|timings| &timings.writes),
        quantiles(|timings| &timings.reads),
        quantiles(|timings| &timings.submits),
        count(|stats| stats.journal_blocks) / appended,
        count(|stats| stats.moved_blocks) / appended,
        appended * 4096e-6 / seconds,
        count(|stats| stats.commits) / seconds,
        mean(&|shard| shard.cpu.as_micros() as u64) / 1e4 / seconds,
        mean(&|shard| shard.live_bytes >> 20),
        mean(&|shard| shard.allocated_bytes >> 20),
    );
}
