#!/usr/bin/env python3
"""Shows where each machine's time goes, beside a benchmark on several machines.

Run `record` on each machine: it prints a line of counters every second. Then give `table` the
files of the machines that have one role, and a span of time.
"""

import argparse
import contextlib
import json
import os
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRICS = [
    "baton_node_requests_total",
    "baton_node_busy_seconds_total",
    "baton_node_sent_batches_total",
    "baton_node_relayed_total",
    "baton_node_commits_total",
    "baton_node_transfers_total",
    "baton_drive_operations_total",
    "baton_drive_operation_seconds_total",
    "baton_host_resends_total",
    "baton_host_request_seconds_count",
    "baton_host_request_seconds_sum",
]
# A thread that has run for less since its start is not listed by itself.
THREAD_SECONDS_MIN = 2.0

Counters = dict[str, float]


def kernel() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cores {s}": int(n) / os.sysconf("SC_CLK_TCK") for s, n in zip(CPU_STATES, ticks, strict=False)}
    for link in Path("/sys/class/net").glob("*/statistics"):
        for name in ["rx_bytes", "tx_bytes", "rx_packets", "tx_packets", "tx_dropped"]:
            counters[f"link {link.parent.name} {name}"] = int((link / name).read_text())
    for disk in Path("/sys/block").glob("*/stat"):
        counters[f"disk {disk.parent.name} busy"] = int(disk.read_text().split()[9]) / 1000
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return counters | {f"tcp {name}": int(values[names.index(name)]) for name in ["OutSegs", "RetransSegs"]}


def programs() -> Counters:
    """Each program's seconds on a CPU and in the queue for one, and its busiest thread's."""
    sums: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = [Path(word).name for word in (process / "cmdline").read_text().split("\0")[:2]]
            name = " ".join(words) if words[0] == "baton" else words[0] or "kernel"
            for thread in (process / "task").iterdir():
                running, queued = (int(ns) for ns in (thread / "schedstat").read_text().split()[:2])
                sums[f"running {name}"] += running
                sums[f"queued {name}"] += queued
                sums[f"thread {name}"] = max(sums[f"thread {name}"], running)
    busy = {key.split(" ", 1)[1] for key, ns in sums.items() if ns > THREAD_SECONDS_MIN * 1e9}
    return {key: round(ns / 1e9, 3) for key, ns in sums.items() if key.split(" ", 1)[1] in busy}


def metrics(addresses: list[str]) -> Counters:
    sums: Counters = {}
    headers = {"Authorization": f"Bearer {os.environ.get('BATON_TOKEN', '')}"}
    for address in addresses:
        request = urllib.request.Request(f"http://{address}/metrics", headers=headers)
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=0.5) as page:
            for line in page.read().decode().splitlines():
                if (name := line.split(" ")[0].split("{")[0]) in METRICS:
                    sums[name] = sums.get(name, 0) + float(line.rsplit(" ", 1)[1])
    return sums


def record(addresses: list[str]) -> None:
    while True:
        counters = {"time": time.time()} | kernel() | programs() | metrics(addresses)
        print(json.dumps({key: round(value, 3) for key, value in counters.items() if value}), flush=True)
        time.sleep(1 - time.time() % 1)


def rates(path: Path, since: float, until: float) -> Counters:
    """Each counter's rise for a second."""
    lines = [line for line in map(json.loads, path.read_text().splitlines()) if since <= line["time"] <= until]
    if len(lines) < 2:
        sys.exit(f"{path} has fewer than two lines in that span")
    first, last = lines[0], lines[-1]
    seconds = last.pop("time") - first["time"]
    return {key: (value - first.get(key, 0)) / seconds for key, value in last.items()}


def table(paths: list[Path], since: float, until: float) -> None:
    machines = {path: rates(path, since, until) for path in paths}
    print("| For each second | Least | Median | 90% | Most | Which |\n| --- | --- | --- | --- | --- | --- |")
    for key in sorted({key for machine in machines.values() for key in machine}):
        ranked = sorted((machine.get(key, 0), path) for path, machine in machines.items())
        if ranked[-1][0] > 0:
            figures = [ranked[round(share * (len(ranked) - 1))][0] for share in (0, 0.5, 0.9, 1)]
            cells = " | ".join(f"{figure:,.{0 if figure > 100 else 2}f}" for figure in figures)
            print(f"| {key} | {cells} | {ranked[-1][1]} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    recording = verbs.add_parser("record")
    recording.add_argument("addresses", nargs="*", help="metrics ports, which are read with BATON_TOKEN")
    summing = verbs.add_parser("table")
    summing.add_argument("--since", type=float, required=True, help="a Unix time, such as a report's timed_from_unix_s")
    summing.add_argument("--seconds", type=float, required=True)
    summing.add_argument("paths", type=Path, nargs="+")
    args = parser.parse_args()
    if args.verb == "record":
        record(args.addresses)
    else:
        table(args.paths, args.since, args.since + args.seconds)


if __name__ == "__main__":
    main()
