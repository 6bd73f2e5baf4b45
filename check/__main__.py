"""Records what clients send and get back while Baton is hurt, and judges it by the promises."""

import argparse
import asyncio
import gc
import hashlib
import logging
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import apart, judge, record
from .api import Api
from .cluster import Cluster
from .faults import FAULTS, GRACE_S, HEAVY_ONLY, ZONES_ONLY
from .report import Tally, report
from .run import run

IN_NAMESPACE = "BATON_CHECK_IN_NAMESPACE"


def parse_options():
    def names(text):
        return text.split(",")

    parser = argparse.ArgumentParser("python3 -m check", description=__doc__)
    add = parser.add_argument
    add("--baton", type=Path, default=Path("target/release/baton"), metavar="PATH")
    add("--minutes", type=float, default=3, help="how long faults go on (default: 3)")
    add("--seed", type=int, default=random.randrange(10**6), help="default: a random one")
    add("--dir", type=Path, help="where to make the run's folder, which is kept if it fails")
    add("--keep", action="store_true", help="keep the record and the logs of a pass too")
    # It checks more of the promises (check/README.md); how many more bugs it finds was not measured.
    # It is off since it takes about ten cores and 10 GB of disk. Turn it on for long runs on a
    # machine that has those to spare, as in journal/independent-check.md.
    add("--heavy", action="store_true", help="add six busy VMs, a tenant and more faults")
    add("--fill-mib", type=int, default=1024, help="the image that --heavy copies in first")
    add("--vms", type=int, default=6)
    add("--vhost-vms", type=int, default=2, help="more VMs, whose disks are vhost-user-blk")
    add("--think-ms", type=float, default=30, help="mean pause after a request (default: 30)")
    add("--nodes", type=int, default=4)
    add("--zones", action="store_true",
        help="put each node in a rack of its own, and those in three zones; use six nodes or more")
    add("--cores-per-node", type=int, default=1)
    add("--faults", type=names, metavar="A,B", help=", ".join(FAULTS))
    add = parser.add_argument_group("a running cluster, with faults from outside").add_argument
    add("--hosts", type=names, metavar="A,B",
        help="its agents on this machine; needs BATON_API, BATON_TOKEN and, for TLS, BATON_CA")
    add("--judge", type=Path, metavar="RECORD", help="run nothing, and judge this record")
    add("--outages", type=Path, metavar="FILE",
        help="times with no majority, or no agent: lines of `START END [HOST]` in Unix time")
    add("--full-devices", type=Path, metavar="FILE", help="likewise, times with one device full")
    options = parser.parse_args()
    options.faults = options.faults or [
        name for name in FAULTS
        if (options.heavy or name not in HEAVY_ONLY) and (options.zones or name not in ZONES_ONLY)]
    if unknown := set(options.faults) - set(FAULTS):
        parser.error(f"no such fault: {', '.join(unknown)}")
    return options


def enter_namespace():
    """Starts again in namespaces of its own, where filters and mounts can touch nothing else."""
    if IN_NAMESPACE not in os.environ:
        os.environ[IN_NAMESPACE] = "1"
        os.environ["LIBVIRT_DEFAULT_URI"] = "qemu:///system?socket=/nonexistent"  # For the agents.
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", *sys.orig_argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_locally(options, folder, recorder):
    digest = hashlib.sha256(options.baton.read_bytes()).hexdigest()
    print(f"{options.baton} has SHA-256 {digest}", flush=True)
    shard_mib = 1536 if options.heavy else 512  # Small, so that space is soon reused.
    has_grace = "outlast-grace" in options.faults
    cluster = Cluster(options.baton.resolve(), folder / "cluster", [
        f"--nodes={options.nodes}", "--hosts=3", f"--cores-per-node={options.cores_per_node}",
        f"--capacity={shard_mib * options.cores_per_node}M",
        *[f"--racks={options.nodes}", "--zones=3"] * options.zones,
        *[f"--repair-grace={GRACE_S}"] * has_grace])
    try:
        cluster.wait_ready()
        if options.zones:
            recorder.add("zones", of={node.name: node.zone for node in cluster.nodes})
        asyncio.run(run(options, Api(cluster.api, cluster.token), recorder, cluster))
    finally:
        cluster.stop()


def make_record(options, folder):
    recorder = record.Recorder(folder / "record.jsonl", seed=options.seed)
    try:
        if options.hosts:
            env = os.environ
            api = Api(env["BATON_API"].split(",")[0], env["BATON_TOKEN"], env.get("BATON_CA"))
            asyncio.run(run(options, api, recorder))
        else:
            run_locally(options, folder, recorder)
    except Exception:  # What was recorded until then is still worth judging.
        recorder.add("cut_short", error=traceback.format_exc())
    finally:
        apart.end_all()
        recorder.close()


def judge_part(shared, path):
    gc.disable()  # It would walk millions of entries again and again, and find nothing.
    entries = record.load(path)
    entries.update(shared)
    return Tally(entries), judge.violations(entries)


def passes(path, outages=None, full_devices=None):
    entries = record.load_all_but_io(path)
    for kind, spells in (("outage", outages), ("full_device", full_devices)):
        if spells:
            record.add_spells(entries, kind, spells)
    shared = {kind: entries[kind]
              for kind in ("fault", "outage", "cut_off", "no_room", "full_device", "catalog_loss")}
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("fork")) as pool:
        tallies, found = zip(*pool.map(partial(judge_part, shared), record.parts(path)))
    violations = [violation for part in found for violation in part]
    report(entries, tallies, violations)
    return not violations


def main():
    options = parse_options()
    if options.judge:
        return 0 if passes(options.judge, options.outages, options.full_devices) else 1
    if not options.hosts:
        enter_namespace()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's `&` has it ignored.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of each write to a dead agent.
    folder = Path(tempfile.mkdtemp(prefix=f"baton-check-{options.seed}-", dir=options.dir))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    make_record(options, folder)
    has_passed = passes(folder / "record.jsonl", options.outages, options.full_devices)
    if has_passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"The record and the logs are in {folder}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
