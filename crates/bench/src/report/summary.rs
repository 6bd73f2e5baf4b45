//! The table and the verdict that end a run.

use std::fmt::{self, Display, Formatter};

use super::{Balance, Class, Cost, Device, Moves, Quantiles, Report};
use crate::clock::Micros;

/// The report has the rest.
const SHOWN_MAX: usize = 5;

pub fn milliseconds(micros: Micros) -> String {
    format!("{:.2} ms", micros as f64 / 1000.0)
}

fn row<T: Copy>(
    f: &mut Formatter,
    name: &str,
    of: &Quantiles<T>,
    ms: impl Fn(T) -> f64,
) -> fmt::Result {
    let [p50, p99, p999, max] = [of.p50, of.p99, of.p999, of.max].map(ms);
    match of.count {
        0 => Ok(()),
        count => writeln!(f, "{name:<22}{count:>9}{p50:>10.2}{p99:>10.2}{p999:>10.2}{max:>10.2}"),
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.table(f)?;
        writeln!(f)?;
        self.faults(f)?;
        self.totals(f)?;
        writeln!(f)?;
        self.verdict(f)
    }
}

impl Report {
    fn table(&self, f: &mut Formatter) -> fmt::Result {
        let from_us = |micros: u64| micros as f64 / 1000.0;
        writeln!(f, "{}, seed {}", self.name, self.seed)?;
        let title = "in ms";
        writeln!(
            f,
            "{title:<22}{:>9}{:>10}{:>10}{:>10}{:>10}",
            "count", "p50", "p99", "p99.9", "max"
        )?;
        row(f, "write", &self.all.write_us, from_us)?;
        for (name, class) in self.classes.iter().filter(|_| self.classes.len() > 1) {
            row(f, &format!("  {name}"), &class.write_us, from_us)?;
        }
        row(f, "  once it is sent", &self.served_write_us, from_us)?;
        row(f, "read", &self.all.read_us, from_us)?;
        row(f, "handoff", &self.handoff_us, from_us)?;
        row(f, "  not held", &self.unheld_handoff_us, from_us)?;
        row(f, "  held", &self.held_handoff_us, from_us)?;
        row(f, "a move's calls", &self.move_ms, |ms| ms)?;
        row(f, "a snapshot's call", &self.snapshot_ms, |ms| ms)?;
        row(f, "a disk's stall", &self.stall_ms, |ms| ms)?;
        row(f, "driver's lateness", &self.driver.lateness_us, from_us)
    }

    /// A row for each fault that lasted long enough for the cluster to settle.
    fn faults(&self, f: &mut Formatter) -> fmt::Result {
        let faults = self.events.iter().filter(|it| it.happening.is_fault);
        let faults: Vec<_> = faults.filter(|it| it.settled.write_us.count > 0).collect();
        if faults.is_empty() {
            return Ok(());
        }
        let latencies = |of: &Class| {
            let figures = [of.write_us.p50, of.write_us.p99, of.read_us.p99];
            figures.map(|micros| format!("{:>10.2}", micros as f64 / 1000.0)).concat()
        };
        let title = "from 5 s into, in ms";
        writeln!(f, "{title:<21} write p50 write p99  read p99   longest  target changes")?;
        writeln!(f, "{:<21}{}", "the calm before", latencies(&self.calm))?;
        for fault in faults {
            let name = format!("{} at {:.0} s", fault.happening.event, fault.happening.from_s);
            write!(f, "{name:<21}{}{:>10.2}", latencies(&fault.settled), fault.longest_ms)?;
            writeln!(f, "  {}, at most {} on one", fault.target_changes, fault.max_target_changes)?;
        }
        writeln!(f)
    }

    fn totals(&self, f: &mut Formatter) -> fmt::Result {
        let Self { achieved_iops, offered_iops, mib_per_s, fenced_writes, errors, .. } = self;
        writeln!(f, "load     {achieved_iops:.0} of {offered_iops:.0} IOPS, {mib_per_s:.1} MiB/s")?;
        let phases = self.phases.iter().map(|(phase, it)| {
            format!("{phase} {:.1}, {:.1}, {:.1}", it.half_s, it.nine_tenths_s, it.last_s)
        });
        let phases = phases.collect::<Vec<_>>().join("; ");
        writeln!(f, "phases   half, 90% and all of the workers, in s: {phases}")?;
        let Moves { finished, held, unheld, yielded, aborted, failed } = self.moves;
        writeln!(f, "moves    {finished} finished, {aborted} aborted, {failed} failed")?;
        writeln!(
            f,
            "         {unheld} not held, {held} held, {yielded} of those let go by the source"
        )?;
        let (changes, most) = (self.target_changes, self.max_target_changes);
        let back = self.targets_gone_back;
        writeln!(f, "targets  {changes} changes, at most {most} on one volume; {back} went back")?;
        for (node, targets) in self.targets.iter().filter(|(_, targets)| targets.changed > 0) {
            write!(f, "{:>14} of the {} on {node}", targets.changed, targets.held)?;
            let commonest = targets.reasons.iter().max_by_key(|(_, count)| **count);
            writeln!(f, "{}", commonest.map_or(String::new(), |(why, _)| format!(": {why}")))?;
        }
        if let Some(balance) = &self.balance {
            let Balance { replica_moves, target_transfers, returns, .. } = balance;
            let mean =
                |some: &[f64]| format!("{:.2}", some.iter().sum::<f64>() / some.len() as f64);
            let means: Vec<_> = balance.imbalance.chunks(10).map(mean).collect();
            writeln!(f, "balance  the busiest node over the mean, by 10 s: {}", means.join(" "))?;
            write!(
                f,
                "{replica_moves:>14} replicas moved, {target_transfers} targets, {returns} back"
            )?;
            let last = balance.last_step_s.map(|at| format!("; the last at {at:.0} s"));
            writeln!(f, "{}", last.unwrap_or_default())?;
        }
        writeln!(f, "refused  {fenced_writes} writes of earlier owners; {errors} other errors")?;
        for (kind, count) in &self.errors_by_kind {
            writeln!(f, "{count:>14} × {kind}")?;
        }
        if let Cost {
            cpu_s: Some(cpu),
            iops_per_busy_core: Some(iops),
            disk_written_mib: Some(written),
            ..
        } = self.cost
        {
            let [nodes, hosts, control] =
                [cpu.nodes, cpu.hosts, cpu.control].map(|it| it / self.duration_s);
            write!(
                f,
                "cores    {nodes:.2} in nodes, {hosts:.2} in hosts, {control:.2} in control"
            )?;
            writeln!(f, "; {iops} IOPS per busy core")?;
            let peak = self.peak_disk_mib.unwrap_or(0.0);
            writeln!(f, "disks    {written:.0} MiB written, {peak:.0} MiB in use at most")?;
        }
        if let Some(Device { written, put_off, read, operations, flushes, fill_written }) =
            self.device
        {
            let [written, put_off, read, operations, flushes, fill] =
                [written, put_off, read, operations, flushes, fill_written]
                    .map(|figure| figure.map_or("-".into(), |it| format!("{it:.2}")));
            writeln!(
                f,
                "device   {written} bytes written, {put_off} put off and {read} read per byte stored; {fill} in the fill"
            )?;
            writeln!(f, "{operations:>14} operations and {flushes} flushes per write request")?;
        }
        if let Some((timed, fill)) = self.drives.as_ref().zip(self.fill_drives.as_ref())
            && timed.nodes.values().any(|drives| drives.len() > 1)
        {
            let [timed, fill] = [timed, fill].map(|it| it.busiest_over_mean);
            writeln!(f, "drives   the busiest moved {timed} times the mean; {fill} in the fill")?;
        }
        Ok(())
    }

    fn verdict(&self, f: &mut Formatter) -> fmt::Result {
        for violation in self.violations.iter().take(SHOWN_MAX) {
            writeln!(f, "{:?} on {}: {}", violation.promise, violation.volume, violation.what)?;
            violation.operations.iter().try_for_each(|operation| writeln!(f, "    {operation}"))?;
        }
        self.failures.iter().take(SHOWN_MAX).try_for_each(|failure| writeln!(f, "{failure}"))?;
        let (checked, read_back) = (self.driver.checked_requests, self.driver.read_back_mib);
        match (self.violations.len(), self.failures.len()) {
            (0, 0) => write!(
                f,
                "PASSED: every promise held, over {checked} requests and {read_back:.0} MiB read back"
            ),
            (0, failures) => write!(f, "INCOMPLETE: {failures} things could not be carried out"),
            (violations, _) => write!(f, "FAILED: {violations} violations"),
        }
    }
}
