#!/usr/bin/env python3
"""One volume's device is made read-only and given to a user. The next volume to get its number must have neither.

Control: the first device is left as it is.
"""

from rigs.machine import CONTROL, Cluster, Machine, enter, until, wrong

cluster = Cluster(enter())
machine = Machine(cluster, "h1", mib=512)
cluster.volume("a", 1 << 20), cluster.volume("b", 1 << 20)
device = cluster.connect("a", "it", "first", "h1")
if not CONTROL:
    machine.ok(f"blockdev --setro {device}; chown 1000 $(readlink {device})")
cluster.ok("DELETE", "volumes/a/connections/it")
until(lambda: machine.run("ls /sys/block/nbd*/backend")[0] != 0, "the device had gone")
device = cluster.connect("b", "it", "second", "h1")
code, said = machine.run(f"dd if=/dev/zero of={device} bs=4096 count=1 oflag=direct status=none")
user = machine.ok(f"stat -L -c %u {device}")
if code or user != "0":
    wrong(f"the next volume's device belongs to user {user}, and its owner's write says: {said or 'ok'}")
