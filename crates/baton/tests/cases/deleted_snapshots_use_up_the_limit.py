#!/usr/bin/env python3
"""With one node of three down, a volume is cloned as Cinder and Kubernetes do it: snapshot, clone, delete the snapshot.
Control: no node is down.
"""

import time

from rigs.store import CONTROL, Cluster, M, isolate, must, wrong

c = Cluster(isolate(), "--capacity", "1G")
c.volume("image", 8 * M)
disk = c.attach("image")
must(disk.write(0, b"x" * M) == 0, "a write")
disk.close()
c.detach("image")
if not CONTROL:
    c.kill("n3")
    time.sleep(3)
for n in range(140):
    status, answer = c.patient("POST", "snapshots", {"name": f"for-{n}", "volumes": ["image"]})
    if status == 409:
        time.sleep(45)
        status, answer = c.patient("POST", "snapshots", {"name": f"for-{n}", "volumes": ["image"]})
    if status != 200:
        print(c.cli("status")[1][:1500])
        wrong(
            f"a volume with {len(c.ok('GET', 'snapshots')['items'])} snapshots gets {status} for one, after {n} "
            f"clones and 45 s: {answer['message']}"
        )
    c.volume(f"vm-{n}", source=(f"for-{n}", "image"))
    c.ok("DELETE", f"snapshots/for-{n}")
    time.sleep(0.1)
