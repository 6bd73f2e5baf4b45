#!/usr/bin/env python3
"""A program is given a device's link, and the connection is deleted before it writes. That write must fail.
Cinder's reimage meets this if the volume is attached to a server while the image is downloaded.

Control: the connection stays.
"""

from rigs.machine import CONTROL, Cluster, Machine, enter, until, wrong

cluster = Cluster(enter())
machine = Machine(cluster, "h1", mib=512)
cluster.volume("a", 1 << 20)
device = cluster.connect("a", "it", "vm", "h1")
if not CONTROL:
    cluster.ok("DELETE", "volumes/a/connections/it")
    until(lambda: machine.run(f"test -b {device}")[0] != 0, "the device had gone")
if machine.run(f"dd if=/dev/zero of={device} bs=4096 count=1 conv=fsync && test -f {device}")[0] == 0:
    wrong("the write has succeeded, and has gone to a plain file in the link's place")
