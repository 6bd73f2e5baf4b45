"""A real QEMU with one NBD disk and no reconnect-delay, driven through its monitor."""

import json
import socket
import subprocess
import time
import urllib.parse


class Qemu:
    def __init__(self, folder, uri):
        p = urllib.parse.urlparse(uri)
        path = urllib.parse.parse_qs(p.query)["socket"][0]
        self.out = folder + "/qemu.log"
        self.p = subprocess.Popen(
            [
                "stdbuf",
                "-oL",
                "qemu-system-x86_64",
                "-accel",
                "tcg",
                "-S",
                "-m",
                "32",
                "-nodefaults",
                "-display",
                "none",
                "-blockdev",
                f"driver=nbd,node-name=d,server.type=unix,server.path={path},export={p.path[1:]}",
                "-device",
                "virtio-blk-pci,drive=d,id=v",
                "-qmp",
                f"unix:{folder}/qmp,server,nowait",
            ],
            stdout=open(self.out, "w"),
            stderr=subprocess.STDOUT,
        )
        self.s = socket.socket(socket.AF_UNIX)
        for _ in range(200):
            if not self.s.connect_ex(folder + "/qmp"):
                break
            time.sleep(0.1)
        self.s.settimeout(20)
        self.f = self.s.makefile("rw")
        self.f.readline()
        self.ask("qmp_capabilities")

    def ask(self, command, **arguments):
        self.f.write(json.dumps({"execute": command, "arguments": arguments}) + "\n")
        self.f.flush()
        while "event" in (a := json.loads(self.f.readline())):
            pass
        return a

    def io(self, text):
        return self.ask("human-monitor-command", **{"command-line": f'qemu-io -d v/virtio-backend "{text}"'})

    def said(self):
        return open(self.out).read()
