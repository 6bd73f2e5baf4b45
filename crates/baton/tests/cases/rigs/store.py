"""A cluster in namespaces of its own, a small NBD client, and ways to damage its drives."""

import http.client
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.parse

K, M, G = 1 << 10, 1 << 20, 1 << 30
BATON = os.path.realpath(os.environ.get("BATON", "target/release/baton"))
CONTROL = "control" in sys.argv[1:]
T0 = time.monotonic()
ZERO = bytes(M)


def say(*words):
    print(f"[{time.monotonic() - T0:7.2f}]", *words, flush=True)


def wrong(text):
    print("WRONG:", text, flush=True)
    os._exit(1)


def must(holds, text):
    if not holds:
        print("set-up failed:", text, flush=True)
        os._exit(99)
    return holds


def isolate():
    """Runs the script again in new namespaces, and returns its folder."""
    if "D" not in os.environ:
        folder = tempfile.mkdtemp(prefix="store.", dir="/dev/shm")
        try:
            code = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--ipc",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    *sys.argv,
                ],
                env={**os.environ, "D": folder, "BATON": BATON},
            ).returncode
            if keep := os.environ.get("KEEP"):
                os.makedirs(keep, exist_ok=True)
                subprocess.run(f"find {folder} -maxdepth 3 -name '*.log' -exec cp {{}} {keep} \\;", shell=True)
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return os.environ["D"]


class Cluster:
    def __init__(self, folder, *flags, program=BATON):
        self.folder, self.dir, self.program = folder, folder + "/c", program
        self.up = subprocess.Popen(
            [program, "up", "--dir", self.dir, *map(str, flags)],
            stdout=open(folder + "/up.log", "a"),
            stderr=subprocess.STDOUT,
        )
        for _ in range(900):
            if os.path.exists(self.dir + "/cluster.json"):
                break
            time.sleep(0.1)
        must(os.path.exists(self.dir + "/cluster.json"), "baton up: " + open(folder + "/up.log").read()[-500:])
        time.sleep(0.1)
        self.info = json.load(open(self.dir + "/cluster.json"))
        self.p = {p["name"]: p for p in self.info["processes"]}
        self.nodes = [n for n, p in self.p.items() if p["role"] == "node"]
        self.children = {}

    def call(self, method, path, body=None, timeout=60):
        link = http.client.HTTPConnection(urllib.parse.urlparse(self.info["api"]).netloc, timeout=timeout)
        try:
            link.request(
                method,
                "/v1/" + path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + self.info["token"], "Content-Type": "application/json"},
            )
            reply = link.getresponse()
            return reply.status, json.loads(reply.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            return 503, {"message": repr(error)}
        finally:
            link.close()

    def patient(self, method, path, body=None, patience=120):
        end = time.monotonic() + patience
        while True:
            status, answer = self.call(method, path, body)
            if status not in (429, 503) or time.monotonic() > end:
                return status, answer
            time.sleep(0.1)

    def ok(self, method, path, body=None):
        status, answer = self.patient(method, path, body)
        must(status < 300, f"{method} {path} {body}: {status} {answer}")
        return answer

    def cli(self, *words, timeout=60):
        try:
            done = subprocess.run(
                [self.program, *map(str, words)],
                capture_output=True,
                text=True,
                timeout=timeout,
                env={**os.environ, "BATON_API": self.info["api"], "BATON_TOKEN": self.info["token"]},
            )
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def alive(self, name):
        if name in self.children:
            return self.children[name].poll() is None
        try:
            return open(f"/proc/{self.p[name]['pid']}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def signal(self, name, number):
        if self.alive(name):
            os.kill(self.p[name]["pid"], number)

    def kill(self, *names, number=9):
        for name in names:
            self.signal(name, number)
        for name in names:
            for _ in range(3000):
                if not self.alive(name):
                    break
                time.sleep(0.01)
        time.sleep(0.05)

    def start(self, *names, reboot=False, program=None):
        for name in names:
            p = self.p[name]
            if reboot and p.get("runtime"):
                shutil.rmtree(p["runtime"], ignore_errors=True)
            self.children[name] = subprocess.Popen(
                [program or p["argv"][0], *p["argv"][1:]],
                stdout=open(f"{self.folder}/{name}-again.log", "a"),
                stderr=subprocess.STDOUT,
            )
            p["pid"] = self.children[name].pid

    def used(self):
        return {
            n["name"]: round(100 * n["used_bytes"] / max(1, n["capacity_bytes"]), 1)
            for n in self.call("GET", "status")[1].get("nodes", [])
        }

    def volume(self, name, size=None, source=None):
        return self.ok(
            "POST",
            "volumes",
            {
                "name": name,
                **({"size_bytes": size} if size else {}),
                **({"from": {"snapshot": source[0], "volume": source[1]}} if source else {}),
            },
        )

    def attach(self, name, host="h1"):
        return Disk(self.ok("POST", "attachments", {"name": name, "host": host, "volumes": [name]})["exports"][name])

    def detach(self, name):
        self.ok("DELETE", "attachments/" + name)

    def snapshot(self, name, volume):
        return self.ok("POST", "snapshots", {"name": name, "volumes": [volume]})

    def healthy(self, name, patience=60):
        end = time.monotonic() + patience
        while time.monotonic() < end:
            v = self.call("GET", "volumes/" + name)[1]
            if (
                v.get("health") == "healthy"
                and all(r["state"] == "current" for r in v["replicas"])
                and not v.get("filling")
            ):
                return v
            time.sleep(0.2)


READ, WRITE, TRIM, ZEROES = 0, 1, 4, 6


class Disk:
    def __init__(self, uri, context=None, timeout=120):
        self.uri, parts = uri, urllib.parse.urlparse(uri)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
        self.socket.connect(urllib.parse.parse_qs(parts.query)["socket"][0])
        self.stream = self.socket.makefile("rb", 1 << 18)
        self.take(18)
        self.socket.sendall(struct.pack(">I", 3))

        def sized(text):
            return struct.pack(">I", len(text)) + text.encode()

        name = sized(parts.path[1:])
        for option, body in ([(8, b""), (10, name + struct.pack(">I", 1) + sized(context))] if context else []) + [
            (7, name + b"\0\0")
        ]:
            self.socket.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(body)) + body)
            kind = 0
            while kind != 1:
                _, _, kind, length = struct.unpack(">QIII", self.take(20))
                info = self.take(length)
                if kind >> 31:
                    raise ConnectionError(f"refused: {info}")
                if kind == 3 and info[:2] == b"\0\0":
                    self.size = struct.unpack_from(">Q", info, 2)[0]
        self.longest = 0

    def take(self, n):
        got = self.stream.read(n)
        if len(got) < n:
            raise ConnectionError("closed")
        return got

    def close(self):
        self.stream.close()
        self.socket.close()

    def batch(self, requests, depth=32):
        """Each request is (command, offset, length or data[, flags]). Returns (error, data) for each."""
        answers, sent, got, began, load = [None] * len(requests), 0, 0, {}, 0

        def weight(r):
            return r[2] if r[0] == READ else 0

        while got < len(requests):
            out = []
            while sent < len(requests) and sent - got < depth and (sent == got or load < 8 * M):
                command, offset, what, *flags = requests[sent]
                out += [
                    struct.pack(
                        ">IHHQQI",
                        0x25609513,
                        sum(flags),
                        command,
                        sent,
                        offset,
                        len(what) if command == WRITE else what,
                    ),
                    what if command == WRITE else b"",
                ]
                began[sent] = time.monotonic()
                load += weight(requests[sent])
                sent += 1
            if out:
                self.socket.sendall(b"".join(out))
            for _ in range(max(1, (sent - got) // 2)):
                _, error, cookie = struct.unpack(">IIQ", self.take(16))
                answers[cookie] = (
                    error,
                    self.take(requests[cookie][2]) if requests[cookie][0] == READ and not error else None,
                )
                self.longest = max(self.longest, time.monotonic() - began.pop(cookie))
                load -= weight(requests[cookie])
                got += 1
        return answers

    def write(self, offset, data):
        return self.batch([(WRITE, offset, data)])[0][0]

    def trim(self, offset, length):
        return self.batch([(TRIM, offset, length)])[0][0]

    def read(self, offset, length):
        error, data = self.batch([(READ, offset, length)])[0]
        return error or data

    def status(self, offset, length):
        """Yields (offset, length, flags), on a connection with a context."""
        end = offset + length
        while offset < end:
            self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 7, 1, offset, min(end - offset, 2 * G)))
            done, runs = False, []
            while not done:
                _, done, kind, _, size = struct.unpack(">IHHQI", self.take(20))
                body = self.take(size)
                if kind >> 15:
                    raise ValueError(f"block status at {offset} got error {body}")
                runs += struct.iter_unpack(">II", body[4:])
            for size, flags in runs:
                if offset < end:
                    yield offset, min(size, end - offset), flags
                offset += size


def content(writer, offset, length):
    first = offset // 512
    return b"".join([struct.pack("<QQ", writer, s) * 32 for s in range(first, first + length // 512)])


def slow_drives(c, ms, nodes=None):
    """Each operation of these nodes' drives takes that much longer."""
    for name in nodes or c.nodes:
        link = http.client.HTTPConnection(urllib.parse.urlparse(c.p[name]["metrics"]).netloc, timeout=5)
        link.request("POST", f"/faults/disk-delay?ms={ms}")
        must(link.getresponse().status == 200, "slowing a drive")


def configure(c, name, **keys):
    path = c.p[name]["argv"][-1]
    lines = [it for it in open(path) if it.split(" =")[0] not in keys]
    open(path, "w").write("".join([f"{k} = {v}\n" for k, v in keys.items()] + lines))


def resize(c, **mib):
    """Restarts those nodes with other capacities."""
    for name, size in mib.items():
        c.kill(name), configure(c, name, capacity=size * M), c.start(name)
    time.sleep(4)


def timed(work, *arguments):
    """Returns how many seconds it took."""
    began = time.monotonic()
    work(*arguments)
    return time.monotonic() - began


def stored_blocks(c, name, halves="homes"):
    """Yields the file, offset and bytes of each block of the node's drives that is not zeros, but for their headers."""
    import glob

    for path in [f for drive in c.p[name]["drives"] for f in sorted(glob.glob(f"{drive}/{halves}-*"))]:
        with open(path, "rb", buffering=0) as file:
            at = 4 * M if path.endswith("homes-0") else 0
            while True:
                try:
                    at = os.lseek(file.fileno(), at, os.SEEK_DATA)
                except OSError:
                    break
                data = os.pread(file.fileno(), M, at)
                for i in range(0, len(data), 4096):
                    if data[i : i + 4096] != ZERO[:4096]:
                        yield path, at + i, data[i : i + 4096]
                at += len(data)


def rot(path, offset):
    """Flips one bit."""
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset + 9)[0] ^ 1]), offset + 9)
