#!/usr/bin/env python3
"""As read_only_pod_reads_stale.sh, but on a real nbd device, with this script making kubelet's calls and its loop
devices. With `control`, the reader's volume is not read-only.
"""

import base64
import json

from rigs.machine import CONTROL, Cluster, Machine, enter, until, wrong


def varint(n):
    return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + varint(n // 128)


def field(tag, it):
    return varint(tag * 8 + 2) + varint(len(it)) + (it.encode() if isinstance(it, str) else it)


def number(tag, n):
    return varint(tag * 8) + varint(n)


def entry(tag, key, value):
    return field(tag, field(1, key) + field(2, value))


cluster = Cluster(enter())
machine = Machine(cluster, "h1", cpus=1)
cluster.volume("a", 64 << 20)
grant = json.dumps({"device": cluster.connect("a", "it", "pods", "h1")})
machine.spawn("exec baton csi node --socket /csi.sock --name h1", "/csi.log")
until(lambda: machine.run("test -S /csi.sock")[0] == 0, "the plug-in listened")
for pod, is_read_only in [("writer", 0), ("reader", int(not CONTROL))]:
    call = (
        field(1, "a")
        + entry(2, pod, grant)
        + field(4, f"/{pod}")
        + field(5, field(1, "") + field(3, number(1, 7)))
        + number(6, is_read_only)
        + entry(8, "csi.storage.k8s.io/pod.uid", pod)
    )
    framed = base64.b64encode(bytes(1) + len(call).to_bytes(4, "big") + call).decode()
    said = machine.ok(f"""mkdir /var/lib/kubelet/pods/{pod}; echo {framed} | base64 -d >/call
        curl -s --http2-prior-knowledge --unix-socket /csi.sock -H 'content-type: application/grpc' \
            --data-binary @/call -D - -o /dev/null \
            http://localhost/csi.v1.Node/NodePublishVolume""")
    if is_read_only and "grpc-status: 9" in said and "stale" in said:
        print("the read-only pod is refused, and told why")
        raise SystemExit
    assert "grpc-status: 0" in said, said
    machine.ok(f"/usr/bin/losetup --find /{pod}")
stale = []
for word in ["first", "second", "third"]:
    machine.ok(f"yes {word} | dd of=/writer bs=4k count=1 iflag=fullblock oflag=direct conv=notrunc,fsync; sleep 2")
    seen = machine.ok("dd if=/reader bs=4k count=1 status=none | head -n 1")
    print(f"saved {word}, and the other pod reads {seen}")
    stale += [seen] if seen != word else []
if stale:
    wrong(f"the read-only pod read {stale} after later writes had been acknowledged")
