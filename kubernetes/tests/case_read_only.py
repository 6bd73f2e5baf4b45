"""Two pods on one node share a block claim. One has it read-only."""

import os
import time

from .machine import run, wait_until
from .scene import Pod, Scene

CONTROL = os.environ.get("MODE") == "control"


class Reader(Pod):
    def __init__(self, scene, name, node, claim, read_only):
        create = scene.kubernetes.create

        def changed(kind, body, namespace=""):
            body["spec"]["volumes"][0]["persistentVolumeClaim"]["readOnly"] = read_only
            return create(kind, body, namespace)

        scene.kubernetes.create = changed
        try:
            super().__init__(scene, name, node, [claim])
        finally:
            del scene.kubernetes.create

    def sees(self, flags=""):
        return run(
            "kubectl",
            "exec",
            f"--namespace={self.scene.namespace}",
            self.name,
            "--",
            "sh",
            "-c",
            f"dd if=/dev/a bs=4k count=1 {flags} status=none | head -n 1",
        )


class ReadOnly(Scene):
    def test_it(self):
        self.claim("a", "ReadWriteOnce")
        writer = Pod(self, "writer", "h1", ["a"]).running()

        def save(word):
            return self.assertTrue(
                writer.can(f"yes {word} | dd of=/dev/a bs=4k count=1 iflag=fullblock conv=notrunc,fsync status=none")
            )

        save("first")
        reader = Reader(self, "reader", "h1", "a", not CONTROL)
        wait_until("it ran, or was told why not", lambda: reader.phase() == "Running" or "stale" in reader.told())
        if reader.phase() != "Running":
            return self.assertFalse(CONTROL)
        self.assertEqual(reader.sees(), "first")
        stale = []
        for word, pause in [("second", 0), ("third", 5), ("fourth", 15)]:
            save(word)
            time.sleep(pause)
            seen = reader.sees()
            print(
                f"saved {word}; {pause} s later a new process of the other pod reads {seen}, "
                f"and with O_DIRECT {reader.sees('iflag=direct')}",
                flush=True,
            )
            stale += [seen] if seen != word else []
        if stale:
            self.fail(f"WRONG: the read-only pod read {stale} after later writes had been acknowledged")
