#!/usr/bin/env python3
"""A device has 48 MiB buffered, and is detached. Its helper is killed while it syncs those, and is back at once, as
under systemd. With `absent` it is killed just before the detach, and is back 3 s later. Control: it is not killed."""

import os
import subprocess
import sys
import time

from rigs.machine import BATON, CONTROL, Cluster, Machine, enter, wrong

HELPER = "exec baton host helper --config /host.toml --socket /tmp/helper"


class MachineWithHelper(Machine):
    """Its agent runs as user 999 beside a helper, as docs/ACCESS.md says."""

    def start_helper(self):
        self.helper = self.spawn(HELPER, "/helper.log")
        time.sleep(1.5)

    def start_agent(self):
        self.ok("echo baton-host:x:999:999::/: >/etc/passwd; chmod 755 /; chmod 1777 /tmp; mkdir -p /data")
        self.ok("chown -hR 999:999 /data /credentials /run/baton")
        self.start_helper()
        as_user = "env BATON_HELPER=/tmp/helper start-stop-daemon -S -p /none -c 999:999 -x /bin/baton"
        self.agent = self.spawn(f"exec {as_user} -- host run --config /host.toml", "/agent.log")


cluster = Cluster(enter("6.12"), "--capacity", "500M")
machine = MachineWithHelper(cluster, "h1", mib=768)
cluster.volume("a", 64 << 20)
link = cluster.connect("a", "it", "vm", "h1")
is_absent = "absent" in sys.argv
# Only so that this much stays buffered.
machine.ok("echo 60 >/proc/sys/vm/dirty_background_ratio; echo 80 >/proc/sys/vm/dirty_ratio")
machine.ok("dd if=/dev/urandom of=/rec bs=1M count=48 iflag=fullblock status=none")
machine.spawn(f"exec sleep 9999 <{link}", "/dev/null")  # As kubelet's loop device does.
time.sleep(0.5)
machine.ok(f"dd if=/rec of={link} bs=1M conv=notrunc status=none")
if is_absent:
    machine.ok(f"kill -9 {machine.helper}")
elif not CONTROL:
    machine.spawn(f"until pidof sync; do :; done; kill -9 {machine.helper}; {HELPER}", "/helper.log")
detach = subprocess.Popen([BATON, "attachment", "delete", "vm", "--retry-for=60"])
if is_absent:
    time.sleep(3)
    machine.start_helper()
detach.wait()
link = cluster.connect("a", "again", "vm2", "h1")
if machine.ok(f"dd if={link} bs=1M count=48 iflag=direct status=none | md5sum") != machine.ok("md5sum </rec"):
    wrong("the detach dropped the device's buffered writes, though agent, device and nodes were well")
os._exit(0)
