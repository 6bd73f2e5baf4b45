"""A real Baton cluster, with stand-ins for its block devices, since few test machines have the nbd driver.

The driver reaches the API through a relay. That records each call, and for each device that is asked for, it
makes a loop device over nbdfuse. Holds and fences are the agents' own. Real devices are tried in `make test`.
"""

import http.client
import json
import os
import signal
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from .machine import BATON, PATIENCE_S, ROOT, Json, Process, run, wait_until, write

HOSTS = ["h1", "h2"]
# The node plug-ins see this in place of /sys/dev/block. Only an nbd device has a `backend` there.
SYSFS = ROOT / "sys-dev-block"
LOOPS_MAX = 2048


class Storage:
    def __init__(self) -> None:
        folder = ROOT / "baton"
        Process("baton", BATON, "up", "--dir", folder, "--capacity", "2G")
        wait_until("Baton was up", (folder / "cluster.json").exists)
        manifest = json.loads((folder / "cluster.json").read_text())
        self.token, self._api = manifest["token"], urlsplit(manifest["api"]).netloc
        self._members = {it["name"]: it for it in manifest["processes"]}
        for host in HOSTS:
            # As the guide has it, but for `devices`.
            with open(self._config(host), "a") as config:
                config.write(f'kubelet = "{ROOT / host}"\n')
            self.crash(host)
            self.start(host)
        self.calls: list[str] = []
        self.makes_devices = True
        self._devices: dict[Path, Device] = {}
        self._lock = threading.Lock()
        SYSFS.mkdir()
        for number in range(LOOPS_MAX):
            (SYSFS / f"7:{number}").symlink_to(f"/sys/block/loop{number}")
        relay = Relay(("127.0.0.1", 0), lambda *arguments: Call(self, *arguments))
        self.relay_url = f"http://127.0.0.1:{relay.server_port}"
        for work in [relay.serve_forever, self._end_devices]:
            threading.Thread(target=work, daemon=True).start()

    def send(self, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        link = http.client.HTTPConnection(self._api, timeout=PATIENCE_S)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            link.request(method, path, body and json.dumps(body), headers)
            response = link.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except ConnectionError as error:
            return 503, {"code": "unavailable", "message": str(error), "retryable": True}
        finally:
            link.close()

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        def final() -> tuple[int, Json] | None:
            status, answer = self.send(method, f"/v1/{path}", body)
            return None if answer.get("retryable") else (status, answer)

        status, answer = wait_until(f"{method} {path} got a final answer", final)
        assert status < 300, f"{method} {path}: {answer}"
        return answer

    def attachments(self, namespace: str) -> list[Json]:
        return [it for it in self.call("GET", "attachments?limit=1000")["items"] if f".{namespace}." in it["name"]]

    def restart_agent(self, host: str) -> None:
        run(BATON, "host", "restart", "--config", self._config(host))

    def crash(self, member: str) -> None:
        """Only once for each."""
        pid = self._members[member].pop("pid")
        os.kill(pid, signal.SIGKILL)
        wait_until(f"{member} had ended", lambda: len(list(Path(f"/proc/{pid}/task").glob("*"))) <= 1)

    def start(self, member: str) -> None:
        Process(member, *self._members[member]["argv"])

    def _config(self, member: str) -> str:
        argv = self._members[member]["argv"]
        return argv[argv.index("--config") + 1]

    def relay(self, method: str, path: str, body: Json | None) -> tuple[int, Json]:
        self.calls.append(f"{method} {path} {body}")
        if not (body and body.get("device")):
            return self.send(method, path, body)
        status, answer = self.send(method, path, {**body, "device": False})
        if status < 300:
            uri = urlsplit(answer["export"])
            socket = Path(uri.query.removeprefix("socket="))
            link = socket.parent / "devices" / f"{socket.name.split('.')[0]}.{uri.path[1:]}"
            with self._lock:
                if self.makes_devices and link not in self._devices:
                    self._devices[link] = Device(answer["export"], socket, link)
            answer["device"] = str(link)
        return status, answer

    def _end_devices(self) -> None:
        while True:
            with self._lock:
                for link in [link for link, it in self._devices.items() if not it.socket.exists()]:
                    self._devices.pop(link).end()
            time.sleep(0.2)


class Device:
    """As with nbd, its number is free once it has ended and nobody has it open."""

    def __init__(self, export: str, socket: Path, link: Path) -> None:
        self.socket, self._link = socket, link
        folder = ROOT / "fuse" / link.name
        folder.mkdir(parents=True)
        self._fuse = Process("nbdfuse", "nbdfuse", folder / "disk", export)
        wait_until("nbdfuse served", (folder / "disk").exists)
        path = Path(run("losetup", "--find", "--show", "--direct-io=on", folder / "disk"))
        self._held = os.open(path, os.O_RDONLY)
        run("losetup", "--detach", path)
        shown = write(folder.with_name(f"{link.name}.sys") / path.name / "backend", f"{link}\n").parent
        for entry in Path("/sys/block", path.name).iterdir():
            (shown / entry.name).symlink_to(entry)
        (SYSFS / "new").symlink_to(shown)
        (SYSFS / "new").rename(SYSFS / f"7:{os.minor(path.stat().st_rdev)}")
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(path)

    def end(self) -> None:
        self._link.unlink()
        self._fuse.kill()
        os.close(self._held)


class Relay(ThreadingHTTPServer):
    request_queue_size = 1024


class Call(BaseHTTPRequestHandler):
    def __init__(self, storage: Storage, *arguments: object) -> None:
        self._storage = storage
        super().__init__(*arguments)

    def _answer(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, answer = self._storage.relay(self.command, self.path, json.loads(body) if body else None)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    do_GET = do_POST = do_PATCH = do_DELETE = _answer

    def log_message(self, *_: object) -> None:
        pass
