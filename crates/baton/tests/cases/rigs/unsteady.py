"""A local cluster in namespaces of its own, `baton bench` against it, and ways to make one node unsteady. Needs
root.
"""

import collections
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

BATON = os.path.realpath(os.environ.get("BATON", "target/release/baton"))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def enter(under="/dev/shm"):
    """Runs the script again in its own namespaces, and returns its scratch folder there."""
    if "RIG_DIR" not in os.environ:
        folder = tempfile.mkdtemp(prefix="limits.", dir=os.environ.get("RIG_UNDER", under))
        env = dict(os.environ, RIG_DIR=folder, BATON=BATON, LIBVIRT_DEFAULT_URI="qemu:///system?socket=/nonexistent")
        try:
            line = "unshare --net --pid --fork --kill-child --mount-proc".split()
            code = subprocess.run([*line, sys.executable, *sys.argv], env=env).returncode
            if "RIG_LOGS" in env:
                shutil.copytree(f"{folder}/c/logs", env["RIG_LOGS"], dirs_exist_ok=True)
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    subprocess.run("ip link set lo up", shell=True, check=True)
    return os.environ["RIG_DIR"]


def end(code, line=None):
    if line:
        print(line)
    sys.stdout.flush()
    os._exit(code)


def until(condition, limit_s, what):
    deadline = time.monotonic() + limit_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            end(99, f"set-up failed: {what}")
        time.sleep(0.05)
    return value


def share(values, part):
    return sorted(values)[min(int(len(values) * part), len(values) - 1)] if values else 0


class Cluster:
    def __init__(self, folder, *flags):
        self.folder = folder
        with open(f"{folder}/up.log", "w") as log:
            subprocess.Popen([BATON, "up", "--dir", f"{folder}/c", *map(str, flags)], stdout=log, stderr=log)
        until(lambda: os.path.exists(f"{folder}/c/cluster.json"), 90, "baton up")
        self.info = json.load(open(f"{folder}/c/cluster.json"))
        self.process = {it["name"]: it for it in self.info["processes"]}

    def named(self, role):
        return [name for name, it in self.process.items() if it["role"] == role]

    def kill(self, name):
        os.kill(self.process[name]["pid"], signal.SIGKILL)

    def start(self, name):
        log = open(f"{self.folder}/c/logs/{name}.log", "a")
        self.process[name]["pid"] = subprocess.Popen(self.process[name]["argv"], stdout=log, stderr=log).pid

    def call(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.info['token']}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        return json.load(
            DIRECT.open(urllib.request.Request(f"{self.info['api']}/v1/{path}", data, headers), timeout=30)
        )

    def drain(self, name):
        """Returns whether it has begun. It is refused while a volume is not healthy."""
        try:
            return self.call(f"nodes/{name}/drain", {}) is not None
        except urllib.error.HTTPError:
            return False


class Bench:
    """Plays a workload on the running cluster."""

    def __init__(self, cluster, workload, workers=1, port=7500, program=BATON, prefix=()):
        self.path = f"{cluster.folder}/bench{port}"
        open(self.path + ".toml", "w").write(workload)
        env = dict(
            os.environ,
            BATON_BENCH_SECRET="only-for-this-test",
            BATON_API=cluster.info["api"],
            BATON_TOKEN=cluster.info["token"],
        )
        log, at = open(self.path + ".log", "w"), f"127.0.0.1:{port}"
        line = [
            program,
            "bench",
            self.path + ".toml",
            "--listen",
            at,
            "--workers",
            str(workers),
            "--json",
            self.path + ".json",
        ]
        self.child = subprocess.Popen([*prefix, *line], env=env, stdout=log, stderr=log)
        hosts = [f"{it}={cluster.process[it]['metrics'].split('/')[2]}" for it in cluster.named("host")]
        time.sleep(0.5)
        for nth in range(workers):
            subprocess.Popen(
                [*prefix, program, "bench-worker", at, *hosts[nth::workers]], env=env, stdout=log, stderr=log
            )

    def said(self):
        return open(self.path + ".log").read()

    def wait_for(self, words, limit_s=120):
        until(
            lambda: re.search(words, self.said()) or self.child.poll() is not None and end(99, self.said()),
            limit_s,
            words,
        )

    def report(self, limit_s=150):
        until(lambda: self.child.poll() is not None, limit_s, "the benchmark's end")
        if not os.path.exists(self.path + ".json"):
            end(99, "set-up failed: " + self.said())
        return json.load(open(self.path + ".json"))


def spawn(work, *arguments):
    def run():
        os.nice(-15)
        work(*arguments)

    child = multiprocessing.Process(target=run, daemon=True)
    child.start()
    return child


def spells(run_ms, stop_ms, is_random, seed=1):
    """Pairs of seconds, running and stopped. A random stop is at most 250 ms, so that nobody is taken for lost."""
    dice = random.Random(seed)

    def draw(mean):
        return min(dice.expovariate(1 / mean), 250) if is_random else mean

    while True:
        yield draw(run_ms) / 1000, draw(stop_ms) / 1000


def stutter(pids, spells, for_s):
    """Stops the processes together, again and again, as a machine's neighbours do."""
    until = time.monotonic() + for_s
    for run, stop in spells:
        if time.monotonic() > until:
            return
        time.sleep(run)
        for number, wait in ((signal.SIGSTOP, stop), (signal.SIGCONT, 0)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(wait)


def serve_echo(address, port=7600, commit_ms=0):
    """With `commit_ms` it answers as a log does: one commit at a time, of all that has come."""
    with socket.create_server((address, port)) as server:
        peer = server.accept()[0]
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := peer.recv(1 << 20):
            if commit_ms:
                time.sleep(commit_ms / 1000)
            peer.sendall(data)


def probe_echo(address, port, for_s, results, per_s=100, size=4096):
    """Sends at random times, whether or not earlier ones are back, as the VMs do. Gives each round trip in ms."""
    peer = socket.create_connection((address, port), source_address=("127.0.0.1", 0))
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sent, trips = collections.deque(), []

    def receive():
        got = 0
        while data := peer.recv(1 << 20):
            got += len(data)
            while got >= size:
                got -= size
                trips.append(1000 * (time.monotonic() - sent.popleft()))

    threading.Thread(target=receive, daemon=True).start()
    due, until, data = time.monotonic(), time.monotonic() + for_s, bytes(size)
    while (due := due + random.expovariate(per_s)) < until:
        time.sleep(max(0, due - time.monotonic()))
        sent.append(time.monotonic())
        peer.sendall(data)
    time.sleep(0.5)
    results.put(trips)
