#!/usr/bin/env python3
"""A loop device is on a volume's device, as `losetup -P` is used to reach its partitions. A program writes through it
and exits, while another keeps it open. A detach must save those writes, or say that they may be lost.

Control: there is no loop device.
"""

import json
import time

from rigs.machine import BATON, CONTROL, Cluster, Machine, enter, sh, wrong

cluster = Cluster(enter())
machine = Machine(cluster, "h1", cpus=1)
cluster.volume("v", 64 << 20)
link = cluster.connect("v", "it", "vm", "h1")
if not CONTROL:
    link = machine.ok(f"/usr/bin/losetup --find --show {link}")
machine.spawn(f"exec sleep 999 <{link}", "/dev/null")
time.sleep(0.5)
machine.ok(f"head -c 4194304 /dev/zero | tr '\\0' B >/four; dd if=/four of={link} bs=1M conv=notrunc")
said = sh(f"{BATON} attachment disconnect v it --retry-for 90 2>&1; {BATON} volume history v")
print(said)
uri = json.loads(sh(f"{BATON} attachment create check --host h2 v --json"))["exports"]["v"]
if "verification failed" in sh(f"qemu-io -f raw -c 'read -P 66 0 4M' '{uri}' || true") and "may be lost" not in said:
    wrong("the detach has dropped what the kernel had buffered, and nothing says so")
