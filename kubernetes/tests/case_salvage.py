"""A VM runs on after its volume was salvaged, since the lost nodes have returned. Then it migrates."""

import os
import time

from .machine import BATON, ROOT, run
from .scene import Scene, Vm

CONTROL = os.environ.get("MODE") == "control"


class Salvage(Scene):
    def test_it(self):
        vm = Vm(self, "vm", "h1", [self.claim("a")])
        self.assertTrue(vm.source.running().put("a", "before"))
        lost = [it["node"] for it in self.storage.call("GET", f"volumes/{self.volume('a')}")["replicas"]][:2]
        for node in lost:
            self.storage.crash(node)
        time.sleep(8)
        if not CONTROL:
            run(
                BATON,
                "volume",
                "salvage",
                self.volume("a"),
                "--accept-data-loss",
                "--retry-for=60",
                f"--dir={ROOT}/baton",
            )
        for node in lost:
            self.storage.start(node)
        self.assertTrue(vm.source.put("a", "after") and vm.source.has("a", "after"))
        # The attacher looks at Baton once a minute.
        time.sleep(0 if CONTROL else 62)
        print("the VM's attachment has", vm.attachment()["volumes"], flush=True)
        target = vm.launcher("h2")
        end = time.monotonic() + 30
        while target.phase() != "Running" and time.monotonic() < end:
            time.sleep(0.5)
        if target.phase() != "Running":
            return print("the target waits")
        is_current, can_write = target.has("a", "after"), target.has("a", "before") and target.put("a", "there")
        if not is_current:
            self.fail(
                f"WRONG: the target lacks a write that was acknowledged after the salvage; it can write: {can_write}"
            )
