#!/usr/bin/env python3
"""A volume of 199.5 MiB is salvaged from a part-built copy. It is then trimmed and written from end to end, as by a
restore.

Control: it has 200 MiB.
"""

import os
import time

from rigs.store import CONTROL, Cluster, Disk, K, M, isolate, must, slow_drives, wrong

SIZE = 200 * M if CONTROL else 199 * M + 512 * K
c = Cluster(isolate(), "--capacity", "2G")


def fill(disk, byte):
    return must(not any(disk.write(at, byte * min(M, SIZE - at)) for at in range(0, SIZE, M)), "filling")


c.volume("v", SIZE)
disk = c.attach("v")
c.kill("n3")
fill(disk, b"x")
slow_drives(c, 150, ["n1", "n2"])
c.start("n3")
time.sleep(2)
c.kill("n1", "n2")
for name in "n1", "n2":
    for file in os.scandir(c.p[name]["drives"][0]):
        os.unlink(file)
c.start("n1", "n2")
time.sleep(4)
for name in "n1", "n2":
    must(c.cli("node", "drive", "write-off", name, "--accept-data-loss")[0] == 0, "a write-off")
time.sleep(4)
must("part-built" in c.cli("volume", "salvage", "v", "--accept-data-loss", "--accept-part-built")[1], "the salvage")
c.detach("v")
disk = c.attach("v")
must(disk.trim(0, SIZE) == 0, "a trim")
fill(disk, b"y")
time.sleep(12)
must(all(disk.read(at, min(M, SIZE - at)) == b"y" * min(M, SIZE - at) for at in range(0, SIZE, M)), "reading it back")
print(c.cli("volume", "copies", "v")[1])
is_critical = "unreadable blocks" in c.cli("status")[1]
c.snapshot("s", "v")
c.volume("clone", source=("s", "v"))
is_healthy = c.healthy("clone", 15)
must(c.cli("volume", "grow", "v", "--size", "300M")[0] == 0, "the growth")
added = Disk(disk.uri, timeout=30).read(SIZE, 4096)
if is_critical or not is_healthy or added != bytes(4096):
    print(c.cli("status")[1][:1300])
    wrong(
        f"every byte is good, but status is critical: {is_critical}; a new clone is healthy: "
        f"{bool(is_healthy)}; after a growth the added space reads as {added if isinstance(added, int) else 'zeros'}"
    )
