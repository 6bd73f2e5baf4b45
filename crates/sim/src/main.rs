//! Runs seeds on all cores, or replays one.

use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use baton_proto::planted::Bug;
use baton_sim::Trace;
use baton_sim::check::Verdict;
use baton_sim::swarm::{self, Clusters, Tally};
use clap::{Args, Parser};
use rayon::prelude::*;
use strum::VariantNames;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Baton's simulator. Set RAYON_NUM_THREADS to use fewer cores.
#[derive(Parser)]
enum Command {
    /// Run a range of seeds, and list those that break a promise
    Run {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        #[command(flatten)]
        setup: Setup,
    },
    /// Print all that happens in one seed's run
    Replay {
        seed: u64,
        #[command(flatten)]
        setup: Setup,
    },
}

#[derive(Args, Clone, Copy)]
struct Setup {
    /// Plant a deliberate bug, such as no-fence
    #[arg(long, value_parser = parse_bug)]
    plant: Option<Bug>,
    /// One shard to a node and one node to a rack, as for tests/failed-flat-seeds.txt
    // This and the next replay old failures in the smaller worlds that showed them. They are off
    // since those worlds reach fewer bugs; no gain in speed was measured. Turn them on for the
    // seeds of those files (journal/simulated-racks.md, journal/simulator.md).
    #[arg(long)]
    flat: bool,
    /// Take no snapshots, as in the second run of tests/failed-seeds.txt
    #[arg(long)]
    no_snapshots: bool,
    /// No faults but one or two that last, during which waits are judged
    // It reaches the judge of waits in every run, where a quarter of ordinary runs do; no other gain
    // was measured. It is off since it leaves out all other faults. Turn it on after a change to
    // health or elections (journal/replaced-tests.md, "The simulator's judge of P4").
    #[arg(long)]
    calm: bool,
    /// Have agents hand over to new processes, amid the other faults
    // It is off so that each seed that has failed still does what it did. Turn it on after a change to
    // the agent (journal/handover.md).
    #[arg(long)]
    handovers: bool,
    /// Put the racks in zones
    // It is off so that each seed that has failed still does what it did. Turn it on after a change to
    // placement or to the change of members (journal/zones.md).
    #[arg(long)]
    zones: bool,
    /// Have volumes end within a block, or at 16 TiB
    // It is off so that each seed that has failed still does what it did. Turn it on after a change to
    // any arithmetic of blocks or sizes (journal/judges-of-rot-sizes-and-room.md).
    #[arg(long)]
    odd_sizes: bool,
}

impl Setup {
    fn run(self, seed: u64, trace: Trace) -> Verdict<Tally> {
        Bug::plant_in_thread(self.plant);
        let clusters = match self {
            Self { flat: true, .. } => Clusters::Flat,
            Self { no_snapshots: true, .. } => Clusters::WithoutSnapshots,
            Self { calm: true, .. } => Clusters::Calm,
            Self { handovers: true, .. } => Clusters::HandingOver,
            Self { zones: true, .. } => Clusters::Zoned,
            Self { odd_sizes: true, .. } => Clusters::OddSized,
            _ => Clusters::Any,
        };
        swarm::run_in(clusters, seed, trace)
    }
}

fn parse_bug(name: &str) -> Result<Bug, String> {
    name.parse().map_err(|_| format!("the bugs are {:?}", Bug::VARIANTS))
}

fn main() -> ExitCode {
    let failures = match Command::parse() {
        Command::Run { from, seeds, setup } => run(from, seeds, setup),
        Command::Replay { seed, setup } => replay(seed, setup),
    };
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(from: u64, seeds: u64, setup: Setup) -> u64 {
    // A panic is reported with its seed, like any other violation.
    std::panic::set_hook(Box::new(|_| {}));
    let began = Instant::now();
    let one = |seed| {
        let verdict = setup.run(seed, Trace::default());
        verdict
            .inspect_err(|violation| println!("seed {seed}: {violation}"))
            .map_or((1, Tally::default()), |tally| (0, tally))
    };
    let (failures, tally) = (from..from + seeds)
        .into_par_iter()
        .map(one)
        .reduce(Default::default, |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{seeds} seeds in {:.1?}, of which {failures} failed. {tally:?}", began.elapsed());
    failures
}

fn replay(seed: u64, setup: Setup) -> u64 {
    // Whoever reads the trace may stop early.
    let trace = Trace::to(|line| _ = writeln!(std::io::stdout(), "{line}"));
    match setup.run(seed, trace) {
        Ok(tally) => println!("every promise held. {tally:?}"),
        Err(violation) => {
            println!("{violation}");
            return 1;
        }
    }
    0
}
