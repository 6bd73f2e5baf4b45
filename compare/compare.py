#!/usr/bin/python3
"""Runs Baton, Ceph RBD and the bare disk in turns on the same fio jobs.

Only one of them exists at a time, and each round starts with a different one. Volumes are filled
and then overwritten at random before they are timed, so that journals have wrapped and background
work is running. Each of fio's writes is new random data. Busy cores are counted over every CPU that this may
use, fio included, so nothing else should run on those meanwhile.

Two more jobs go through QEMU's own block layer and its driver for each system, with no guest.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict, namedtuple
from contextlib import closing
from pathlib import Path

from systems import HERE, SYSTEMS

Job = namedtuple("Job", "rw bs volumes depth")
JOBS = {
    "write-4k-depth-1": Job("randwrite", "4k", volumes=1, depth=1),
    "read-4k-depth-1": Job("randread", "4k", volumes=1, depth=1),
    "write-4k-8x32": Job("randwrite", "4k", volumes=8, depth=32),
    "read-4k-8x32": Job("randread", "4k", volumes=8, depth=32),
    "write-1m-8x4": Job("write", "1m", volumes=8, depth=4),
    "read-1m-8x4": Job("read", "1m", volumes=8, depth=4),
}
QEMU_JOBS = {"qemu-write-4k": ["-w", "--pattern=170"], "qemu-read-4k": []}
FILL = JOBS["write-1m-8x4"]
AGEING = JOBS["write-4k-8x32"]

Row = namedtuple("Row", "title job figure goal")
ROWS = [
    Row("4 KiB write, depth 1, p50 µs", "write-4k-depth-1", "p50_us", 4),
    Row("  p99 µs", "write-4k-depth-1", "p99_us", None),
    Row("4 KiB read, depth 1, p50 µs", "read-4k-depth-1", "p50_us", 2),
    Row("  p99 µs", "read-4k-depth-1", "p99_us", None),
    Row("4 KiB writes, 8 × 32, IOPS", "write-4k-8x32", "iops", 3),
    Row("  per busy core", "write-4k-8x32", "iops_per_core", 15),
    Row("4 KiB reads, 8 × 32, IOPS", "read-4k-8x32", "iops", 2),
    Row("  per busy core", "read-4k-8x32", "iops_per_core", None),
    Row("1 MiB writes, 8 × 4, MiB/s", "write-1m-8x4", "mib_per_s", 1),
    Row("  the first fill", "fill", "mib_per_s", 1),
    Row("1 MiB reads, 8 × 4, MiB/s", "read-1m-8x4", "mib_per_s", 1),
    Row("4 KiB writes by QEMU, 1 × 32, IOPS", "qemu-write-4k", "iops", 1),
    Row("4 KiB reads by QEMU, 1 × 32, IOPS", "qemu-read-4k", "iops", 1),
    Row("bare-flush.fio, p99 µs", "bare-flush", "p99_us", None),
]
PEERS = ["ceph-nbd", "ceph-librbd"]


def busy_seconds() -> float:
    """Of the CPUs that this process and its children may use."""
    ours = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    busy = 0
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            user, nice, system, _idle, _iowait, irq, softirq = map(int, ticks[:7])
            busy += user + nice + system + irq + softirq
    return busy / os.sysconf("SC_CLK_TCK")


def fio_arguments(job, volumes, options):
    """Options that come before the first name apply to every volume."""
    arguments = [f"--rw={job.rw}", f"--bs={job.bs}", f"--iodepth={job.depth}"]
    arguments += [f"--size={options.volume_mib}m", "--group_reporting", "--refill_buffers"]
    arguments += ["--norandommap", "--randrepeat=0"]
    for n, volume in enumerate(volumes[: job.volumes]):
        arguments += [f"--name=v{n}", *(f"--{key}={value}" for key, value in volume.items())]
    return arguments


def fio(arguments, folder, meanwhile=lambda: None):
    """Returns fio's figures, and what `meanwhile` returned."""
    output = folder / "fio.json"
    command = ["fio", "--output-format=json", f"--output={output}", "--lat_percentiles=1"]
    command += arguments
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            extra = meanwhile()
            if process.wait():
                raise RuntimeError(f"{command} failed")
        finally:
            process.terminate()
    # The nbd engine writes a greeting ahead of the report.
    text = output.read_text()
    [report] = json.loads(text[text.index("{") :])["jobs"]
    side = max(report["read"], report["write"], key=lambda side: side["total_ios"])
    percentiles = side["lat_ns"]["percentile"]
    figures = {"iops": side["iops"], "mib_per_s": side["bw_bytes"] / 2**20}
    figures |= {f"p{p}_us": percentiles[f"{p}.000000"] / 1000 for p in (50, 99)}
    return figures, extra


def measure(job, volumes, folder, options):
    def busy_cores():
        # Half a second inside the timed part at each end, since fio takes a moment to start.
        time.sleep(options.warmup + 0.5)
        busy, start = busy_seconds(), time.monotonic()
        time.sleep(options.seconds - 1)
        return (busy_seconds() - busy) / (time.monotonic() - start)

    timing = ["--time_based", f"--ramp_time={options.warmup}", f"--runtime={options.seconds}"]
    figures, cores = fio([*timing, *fio_arguments(job, volumes, options)], folder, busy_cores)
    return figures | {"busy_cores": cores, "iops_per_core": figures["iops"] / cores}


def measure_qemu(flags: list[str], volume: dict[str, object], seconds: int) -> dict[str, float]:
    """It takes a count and not a time, so a short run comes first. Each step skips over a MiB."""
    image = volume.get("uri") or volume.get("filename") or "rbd:{pool}/{rbdname}".format(**volume)
    command = ["qemu-img", "bench", "-f", "raw", "-t", "directsync", "-d", "32", "-S", "1028k"]

    def iops(count: int) -> float:
        output = subprocess.check_output([*command, *flags, "-c", str(count), str(image)])
        [took] = re.findall(rb"completed in ([\d.]+) seconds", output)
        return count / float(took)

    return {"iops": iops(round(iops(5000) * seconds))}


def take_turn(system, options):
    """Yields each way into the system, with a job's name and its figures."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        folder = Path(folder)
        with SYSTEMS[system](folder, options) as ways_in:
            for number, (way, volumes) in enumerate(ways_in.items()):
                filled, _ = fio(fio_arguments(FILL, volumes, options), folder)
                if number == 0:
                    yield way, "fill", filled
                measure(AGEING, volumes, folder, options)
                for name, job in JOBS.items():
                    yield way, name, measure(job, volumes, folder, options)
                for name, flags in QEMU_JOBS.items():
                    yield way, name, measure_qemu(flags, volumes[0], options.seconds)
        if system == "disk":
            figures, _ = fio([f"--directory={folder}", HERE / "bare-flush.fio"], folder)
            yield system, "bare-flush", figures


def summarise(row, runs):
    """Medians, worst runs, and how many times better than each peer Baton's median is."""
    lower_is_better = row.figure.endswith("_us")
    systems = {}
    for way, jobs in runs.items():
        if values := [figures[row.figure] for figures in jobs.get(row.job, [])]:
            worst = max(values) if lower_is_better else min(values)
            systems[way] = {"median": statistics.median(values), "worst": worst}
    ratios = {}
    for peer in PEERS:
        if {peer, "baton"} <= systems.keys():
            ours, theirs = systems["baton"]["median"], systems[peer]["median"]
            ratios[peer] = theirs / ours if lower_is_better else ours / theirs
    return row._asdict() | {"systems": systems, "times_better": ratios}


def print_table(summary):
    ways = ["baton", *PEERS, "disk"]
    lines = [["median (worst run)", *ways, *(f"× {peer}" for peer in PEERS), "goal"]]
    for row in summary:
        systems, ratios = row["systems"], row["times_better"]
        figures = [
            "{median:,.0f} ({worst:,.0f})".format(**systems[way]) if way in systems else ""
            for way in ways
        ]
        better = [f"{ratios[peer]:.2f}" if peer in ratios else "" for peer in PEERS]
        lines.append([row["title"], *figures, *better, str(row["goal"] or "")])
    widths = [max(map(len, column)) for column in zip(*lines)]
    for title, *cells in lines:
        print(title.ljust(widths[0]), *map(str.rjust, cells, widths[1:]), sep="  ")


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--baton", default="target/release/baton", help="the binary")
    add("--dir", default="/var/tmp", help="a folder on the disk to measure, with 20 GB free")
    add("--json", default="target/compare.json", type=Path, help="where to write every run")
    add("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS), help="which to run")
    add("--rounds", type=int, default=3, help="turns for each system")
    add("--seconds", type=int, default=10, help="the timed part of each job; at least 2")
    add("--warmup", type=int, default=2, help="untimed seconds before it")
    add("--volume-mib", type=int, default=256, help="the size of each of the eight volumes")
    add("--hosts", type=int, default=4, help="how many of Baton's host agents share the volumes")
    options = parser.parse_args()
    if options.seconds < 2:
        parser.error("--seconds must be at least 2")
    options.dir = Path(options.dir).resolve(strict=True)
    return options


def main():
    options = parse_options()
    # Unwind as for Ctrl-C, so that servers and their data go too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runs = defaultdict(lambda: defaultdict(list))
    for round_ in range(options.rounds):
        first = round_ % len(options.systems)
        for system in options.systems[first:] + options.systems[:first]:
            with closing(take_turn(system, options)) as turn:
                for way, job, figures in turn:
                    runs[way][job].append(figures)
                    progress = f"{figures['iops']:>9,.0f} IOPS"
                    print(f"round {round_ + 1}  {way:<12} {job:<17}{progress}", file=sys.stderr)

    summary = [summarise(row, runs) for row in ROWS]
    print_table(summary)
    cores = len(os.sched_getaffinity(0))
    report = {"options": vars(options), "cores": cores, "summary": summary, "runs": runs}
    options.json.parent.mkdir(parents=True, exist_ok=True)
    options.json.write_text(json.dumps(report, indent=2, default=str) + "\n")
    print(f"\nEvery run is in {options.json}.")


if __name__ == "__main__":
    main()
