#!/usr/bin/env python3
"""Beside one small, full node, another returns empty. Writes must wait for its rebuild, which takes a second or two.

Control: that node returns with its disk.
"""

import itertools
import os
import shutil
import threading
import time

from rigs.store import CONTROL, Cluster, G, M, isolate, must, resize, wrong

c = Cluster(isolate(), "--capacity", "600M", "--cores-per-node", 1)
resize(c, n3=200)
disks, errors = [c.volume(f"v{i}", G) and c.attach(f"v{i}") for i in range(3)], []
must(not any(disk.write(at * M, b"f" * M) for disk in disks for at in range(80)), "filling")
time.sleep(3)
must(c.used()["n3"] > 90, "n3 is not full")


def load(disk):
    for at in itertools.count(512 * M, 65536):
        if error := disk.write(at, b"w" * 4096):
            errors.append(error)
        time.sleep(0.1)


for disk in disks:
    threading.Thread(target=load, args=(disk,), daemon=True).start()
time.sleep(1), c.kill("n2")
if not CONTROL:
    shutil.rmtree(c.p["n2"]["data"])
    for drive in c.p["n2"]["drives"]:
        os.makedirs(drive)
time.sleep(2), c.start("n2", reboot=True), time.sleep(15)
if errors:
    wrong(f"{len(errors)} writes got error {errors[0]}, with two nodes under half full")
