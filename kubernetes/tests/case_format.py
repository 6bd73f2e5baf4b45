"""The node's plug-in is killed while it formats a new claim, as by an upgrade, and the pod is replaced before it is
back.
"""

import os
import time
from pathlib import Path

from .machine import wait_until
from .scene import Pod, Scene

CONTROL = os.environ.get("MODE") == "control"


class Format(Scene):
    def test_it(self):
        self.claim("f", "ReadWriteOnce", "ext4", mib=100000)

        def limit(**it):
            return self.storage.call("PATCH", f"volumes/{self.volume('f')}", {"limits": it})

        limit(iops=20)
        plug_in = self.driver.plug_ins["h1"]
        Pod(self, "first", "h1", ["f"])
        wait_until("it formatted", lambda: "formatting" in plug_in.log.read_text())
        time.sleep(3)
        if not CONTROL:
            # Its container's other processes end with it.
            children = [
                int(pid)
                for it in Path(f"/proc/{plug_in._child.pid}/task").glob("*/children")
                for pid in it.read_text().split()
            ]
            self.assertTrue(children)
            plug_in.kill()
            for pid in children:
                os.kill(pid, 9)
        self.kubernetes.delete("pods", "first", self.namespace, 0)
        limit()
        time.sleep(3)
        if not CONTROL:
            plug_in.start()
        second, end = Pod(self, "second", "h2", ["f"]), time.monotonic() + 60
        while second.phase() != "Running" and time.monotonic() < end:
            time.sleep(0.5)
        if second.phase() != "Running":
            said = [it for it in self.driver.plug_ins["h2"].log.read_text().splitlines() if "mount has failed" in it]
            self.assertTrue(said)
            self.fail(f"WRONG: the claim can't be mounted any more: {said[-1][28:200]}")
