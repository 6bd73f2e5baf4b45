#!/usr/bin/env python3
"""A host's link (10 MB/s) is the limit. Sixteen NBD disks queue 32 MiB of large writes, and one vhost-user-blk disk
2 MiB of small ones. All of that needs 3.6 s, so the small writes must not wait for 10.

Control: the vhost-user-blk disk keeps 32 writes waiting, and not its four queues of 128.
"""

import asyncio
import random
import sys
import time

from rigs.link import relay
from rigs.load import MIB, Vm, child, main
from rigs.vhost import OUT, QUEUES, Guest, attachment


def longest_wait(path, depth):
    guest, requests, end = Guest(path), [], time.monotonic() + 45
    while time.monotonic() < end:
        for queue in range(QUEUES):
            while guest.sent[queue] - guest.answered[queue] < depth:
                requests.append(guest.send(queue, OUT, random.randrange(4096) * 4096, b"w" * 4096))
        guest.poll()
    return max(it.waited() for it in requests)


async def scenario(w):
    await w.up(mtu=9000)
    bulk = await Vm().create(
        w, "bulk", 16, 2 * MIB, host="h1", depth=8, iops=0.1, sizes="262144:1", read=0, trim=0, hot=0, follow=False
    )
    await w.must("POST", "/volumes", {"name": "small", "size_bytes": 16 * MIB})
    path = (await w.must("POST", "/attachments", attachment("small")))["exports"]["small"]
    child(relay, w.m["h1"]["address"], w.mtu, 10e6).recv()
    await bulk.set(**{**bulk.load, "iops": 0})
    await asyncio.sleep(5)
    waited = await asyncio.to_thread(longest_wait, path, 8 if "control" in sys.argv else 128)
    w.say(f"the longest wait of a small write: {waited} s")
    if waited > 10:
        w.broke("stall", f"a small write waited {waited} s")


main(scenario, limit=200)
