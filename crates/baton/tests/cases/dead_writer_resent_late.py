#!/usr/bin/env python3
"""An agent crashes under a device's write. The writer uses io_uring, so it can be killed and reaped meanwhile.
Its successor writes the same block, which the restarted agent acknowledges. Up to 3 s later the kernel sends the dead
writer's write again, and the agent applies that on top.

In the later tries the holder is killed too, so the connection is lost. The second write may then fail, and
is made again at once. So every try is judged by a read.

With `control`, the agent is only paused.
"""

import time

from rigs.machine import CONTROL, Cluster, Machine, enter, until, wrong

scratch = enter()
cluster = Cluster(scratch)
machine = Machine(cluster, "h1", cpus=1, files=["/usr/bin/qemu-io"])
cluster.volume("a", 64 << 20)
device = cluster.connect("a", "it", "vm", "h1")


def write(pattern, block):
    return f'qemu-io -f raw -n -i io_uring -c "write -P {pattern} {block * 4}k 4k" {device}'


def waiting():
    return machine.ok(f"cat /sys/block/$(basename $(readlink {device}))/inflight").split()[1]


lost = []
for block in range(6):
    first = machine.spawn("exec " + write(1, block).replace("-c", '-c "sleep 2500" -c'), "/first.log")
    time.sleep(2)
    # So that the write is under way at the crash.
    machine.ok(f"kill -STOP {machine.agent}")
    until(lambda: waiting() == "1", "the write was sent", 8)
    if not CONTROL:
        machine.crash_agent()
        if block >= 3:
            machine.ok("kill -9 $(ps -o pid,args | awk '/[h]ost holder/ { print $1 }')")
    machine.ok(f"kill -9 {first}")
    until(
        lambda first=first: machine.run(f"cat /proc/{first}/task/*/status | grep -q '^State:.[^Z]'")[0],
        "all of the first writer's threads had ended",
        8,
    )
    machine.spawn(write(2, block), f"/second{block}.log")
    machine.ok(f"kill -CONT {machine.agent}") if CONTROL else machine.start_agent()
    answer = until(lambda block=block: machine.ok(f"cat /second{block}.log"), "the second write was answered", 20)
    if "wrote 4096" not in answer:
        assert block >= 3 and "Input/output error" in answer, answer
        print(f"block {block}: the second write has failed, and is made again")
        answer = machine.ok(write(2, block))
        assert "wrote 4096" in answer, answer
    time.sleep(4)
    found = machine.ok(f"dd if={device} bs=4k skip={block} count=1 iflag=direct status=none | od -An -tu1 -N1")
    print(
        f"block {block}: writer 1 had ended before writer 2 began, whose write was acknowledged; it now has "
        f"writer {found}'s"
    )
    lost += [block] if found != "2" else []
if lost:
    wrong(f"a dead writer's write has overwritten an acknowledged one in {len(lost)} of 6 tries")
