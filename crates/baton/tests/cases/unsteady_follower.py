#!/usr/bin/env python3
"""One of three nodes is dead. Another runs for about 10 ms at a time, is stopped for about 40, and flushes in 20 ms.

The volumes have a hundredth of million-qemu.toml's load at 350,000 IOPS. A bare log on the unsteady node, with one
commit in flight, shows what a write must take. Baton's p99 should be within eight times that one's.
With `control` the third node lives.
"""

import multiprocessing
import sys
import time

from rigs.unsteady import (
    DIRECT,
    Bench,
    Cluster,
    end,
    enter,
    probe_echo,
    serve_echo,
    share,
    spawn,
    spells,
    stutter,
    until,
)

WARM_S, TIMED_S, FLUSH_MS = 6, 30, 20
WORKLOAD = f"""name = "unsteady-follower"
seed = 1
warmup_s = {WARM_S}
duration_s = {TIMED_S}
cluster = {{ nodes = 3, racks = 3, cores_per_node = 1, hosts = 4 }}
[[vms]]
class = "database"
count = 17
volumes_gib = [40, 200, 500]
working_set_mib = 2
iops = 2100
vm_skew = 0.3
block_skew = 0.9
read_share = 0.3
fresh_share = 0.02
sizes_kib = {{ 4 = 0.6, 8 = 0.2, 16 = 0.2 }}
depth = 16
[[vms]]
class = "web"
count = 48
volumes_gib = [20, 100]
working_set_mib = 1
iops = 1380
vm_skew = 0.3
block_skew = 0.6
read_share = 0.25
sizes_kib = {{ 4 = 0.75, 16 = 0.22, 64 = 0.03 }}
depth = 16
burst = {{ every_s = 20, for_s = 1, times = 5 }}
[[vms]]
class = "logs"
count = 3
volumes_gib = [20, 500]
working_set_mib = 4
iops = 18
sequential_share = 0.9
fresh_share = 0.2
sizes_kib = {{ 64 = 0.7, 256 = 0.3 }}
depth = 16
"""

cluster = Cluster(enter(), "--nodes", 3, "--hosts", 4)
slow, bench = cluster.process["n2"], Bench(cluster, WORKLOAD)
echoes = {7600: 0, 7601: FLUSH_MS}
servers = [spawn(serve_echo, slow["address"], *it) for it in echoes.items()]
bench.wait_for("warming up")
timed_at = time.monotonic() + WARM_S
until(lambda: cluster.drain("n2"), 5, "the drain of n2")
if "control" not in sys.argv:
    cluster.kill("n3")
DIRECT.open(slow["metrics"].replace("/metrics", f"/faults/disk-delay?ms={FLUSH_MS}"), b"")
time.sleep(1)
spawn(stutter, [slow["pid"], *(it.pid for it in servers)], spells(10, 40, True), WARM_S + TIMED_S)
time.sleep(max(0, timed_at - time.monotonic()))
results = {port: multiprocessing.Queue() for port in echoes}
for port, queue in results.items():
    spawn(probe_echo, slow["address"], port, TIMED_S, queue)
echo, log = (it.get(timeout=90) for it in results.values())
report = bench.report()

for name, trips in (("an echo", echo), ("a bare log", log)):
    print(f"{name}: mean {sum(trips) / len(trips):.0f}, p50 {share(trips, 0.5):.0f}, p99 {share(trips, 0.99):.0f} ms")
for name, key in (("writes, once sent", "served_write_us"), ("writes", "write_us"), ("reads", "read_us")):
    if key in report:
        print(f"{name}: p50 {report[key]['p50'] // 1000}, p99 {report[key]['p99'] // 1000} ms")
if report["driver"]["lateness_us"]["p99"] > 100_000:
    end(99, "set-up failed: the load itself was late")
times = report["write_us"]["p99"] / 1000 / share(log, 0.99)
if report["violations"]:
    end(1, f"WRONG: {report['violations'][0]}")
end(*((1, f"WRONG: the write p99 is {times:.1f} times a bare log's") if times > 8 else (0,)))
