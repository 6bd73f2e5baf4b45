"""A cluster of real processes, its faults, VMs that record and check their answers, and a judge of waits and errors."""

import asyncio
import collections
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from asyncio import sleep

HERE = os.path.dirname(os.path.abspath(__file__))
now, KIB, MIB, INF = time.monotonic, 1 << 10, 1 << 20, float("inf")
OPS = {0: "read", 1: "write", 3: "flush", 4: "trim", 6: "zero"}


def sh(c):
    subprocess.run(c, shell=True, check=True)


class Setup(Exception):
    pass


def child(target, *args):
    spawn = multiprocessing.get_context("fork")
    ours, theirs = spawn.Pipe()
    spawn.Process(target=target, args=(*args, theirs), daemon=True).start()
    return ours


class World:
    def __init__(s, folder, seed):
        s.folder, s.seed, s.rng, s.t = folder, seed, random.Random(seed), now()
        s.faults, s.broken, s.vms, s.rules, s.down, s.procs, s.drives = [], [], [], {}, {}, {}, {}
        s.views, s.count, s.ending, s.dead, s.delays, s.quiet = (
            collections.defaultdict(list),
            collections.Counter(),
            False,
            set(),
            {},
            False,
        )

    def say(s, text):
        print(f"{now() - s.t:7.2f} {text}", flush=True)

    def broke(s, promise, text):
        s.broken.append((promise, text))
        if sum(p == promise for p, _ in s.broken) < 5:
            s.say(f"BROKEN {promise}: {text}")

    async def up(
        s,
        nodes=3,
        hosts=2,
        cores=1,
        drives=1,
        capacity="1G",
        grace=600,
        racks=3,
        zones=0,
        mtu=65536,
        fuse=False,
        binary=None,
        more=(),
    ):
        s.mtu, s.c = mtu, s.folder + "/c"
        sh(f"ip link set lo mtu {mtu} up && ip rule add pref 100 lookup local && ip rule del pref 0")
        if mtu < 65536:
            sh("ip link set lo gso_max_segs 1")
        s.launcher = subprocess.Popen(
            [
                binary or os.environ["BATON"],
                "up",
                "--dir",
                s.c,
                "--nodes",
                str(nodes),
                "--hosts",
                str(hosts),
                "--racks",
                str(racks),
                "--cores-per-node",
                str(cores),
                "--drives-per-node",
                str(drives),
                "--capacity",
                capacity,
                "--repair-grace",
                str(grace),
            ]
            + ["--zones", str(zones)] * bool(zones)
            + list(more),
            stdout=open(s.folder + "/up.log", "w"),
            stderr=subprocess.STDOUT,
        )
        for _ in range(1200):
            if os.path.exists(s.c + "/cluster.json"):
                break
            await sleep(0.05)
        else:
            raise Setup(open(s.folder + "/up.log").read())
        await sleep(0.1)
        d = json.load(open(s.c + "/cluster.json"))
        s.address, s.token, s.m = d["api"].split("//")[1], d["token"], {p["name"]: p for p in d["processes"]}
        s.nodes, s.hosts = ([n for n, p in s.m.items() if p["role"] == r] for r in ("node", "host"))
        s.tasks = [asyncio.create_task(s.watch())]
        if fuse:
            from . import drive

            await s.kill(*s.nodes)
            for n in s.nodes:
                for f in s.m[n]["drives"]:
                    backing = f"{s.folder}/{n}-{os.path.basename(f)}"
                    os.rename(f, backing)
                    os.mkdir(f)
                    s.drives.setdefault(n, []).append(child(drive.mount, f, backing, f"{s.seed}{n}{f[-1]}"))
                    s.drives[n][-1].recv()
            await s.start(*s.nodes)
            s.tell(s.nodes, {"volatile": True})
            await sleep(3)

    def once(s, method, path, body=None, timeout=25):
        link = http.client.HTTPConnection(s.address, timeout=timeout)
        try:
            link.request(
                method,
                "/v1" + path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + s.token, "Content-Type": "application/json"},
            )
            a = link.getresponse()
            text = a.read()
            return a.status, json.loads(text) if text else {}
        except (OSError, http.client.HTTPException, ValueError) as e:
            return 0, {"message": repr(e)}
        finally:
            link.close()

    async def call(s, method, path, body=None, patience=100):
        t0 = now()
        while True:
            status, a = await asyncio.to_thread(s.once, method, path, body)
            s.count["calls"] += 1
            if status == 500:
                s.broke("internal error", f"{method} {path}: {a}")
            if status not in (0, 429, 503) or now() - t0 > patience:
                return status, a
            await sleep(0.15)

    async def must(s, *a, **k):
        status, x = await s.call(*a, **k)
        if status // 100 != 2:
            raise Setup(f"{a}: {status} {x}")
        return x

    async def cli(s, *words):
        p = await asyncio.create_subprocess_exec(
            os.environ["BATON"], *words, "--dir", s.c, stdout=-1, stderr=subprocess.STDOUT
        )
        out = (await p.communicate())[0].decode()
        return p.returncode, out

    def begin(s, what, who, **more):
        e = dict(what=what, who=who, t0=now(), t1=INF, **more)
        s.faults.append(e)
        s.count["fault " + what] += 1
        if not s.quiet:
            s.say(f"{what} {who} {more or ''}")
        return e

    def end(s, e):
        if e["t1"] == INF:
            e["t1"] = now()
            if not s.quiet:
                s.say(f"   end of {e['what']} {e['who']}")

    @contextlib.contextmanager
    def span(s, *a, **k):
        e = s.begin(*a, **k)
        try:
            yield e
        finally:
            s.end(e)

    def alive(s, n):
        if n in s.procs:
            return s.procs[n].poll() is None
        pid = s.m[n]["pid"]
        try:
            return (
                open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
                or len(os.listdir(f"/proc/{pid}/task")) > 1
            )
        except OSError:
            return False

    async def watch(s):
        while True:
            await sleep(0.3)
            for n, p in s.m.items():
                if n not in s.down and not s.alive(n):
                    s.broke(
                        "crash",
                        f"{n} ended by itself (code {s.procs[n].poll() if n in s.procs else None}): "
                        f"{open(p['log']).read()[-700:]}",
                    )
                    s.down[n] = s.begin("down", n)
                    await sleep(2)
                    await s.start(n)

    def signal(s, n, number):
        if s.alive(n):
            os.kill(s.m[n]["pid"], number)

    async def kill(s, *names, how=9):
        for n in names:
            if n not in s.down:
                s.down[n] = s.begin("down", n)
            s.signal(n, how)
        t0 = now()
        while any(map(s.alive, names)):
            await sleep(0.005)
            if now() - t0 > 20:
                for n in names:
                    s.signal(n, signal.SIGKILL)

    async def start(s, *names):
        for n in names:
            if n in s.down:
                p = s.m[n]
                port = "{:02X}{:02X}{:02X}{:02X}:1CF2".format(*tuple(int(x) for x in reversed(p["address"].split("."))))
                for _ in range(100):
                    if not any(it.split()[1] == port and it.split()[3] == "0A" for it in open("/proc/net/tcp")):
                        break
                    await sleep(0.02)
                s.procs[n] = subprocess.Popen(p["argv"], stdout=open(p["log"], "a"), stderr=subprocess.STDOUT)
                p["pid"] = s.procs[n].pid
                s.end(s.down.pop(n))

    def reboot(s, n):
        shutil.rmtree(s.m[n]["runtime"], ignore_errors=True)
        s.end(s.begin("reboot", n))

    def configure(s, n, key, value):
        path = s.m[n]["argv"][-1]
        text, found = re.subn(rf"^{key} = .*$", f"{key} = {value}", open(path).read(), flags=re.M)
        open(path, "w").write(text if found else f"{key} = {value}\n{text}")

    @contextlib.contextmanager
    def paused(s, n):
        with s.span("paused", n):
            s.signal(n, signal.SIGSTOP)
            try:
                yield
            finally:
                s.signal(n, signal.SIGCONT)

    def filter(s):
        rules = "\n".join(r for g in s.rules.values() for r in g)
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=(
                f"flush ruleset\ntable ip faults {{\nchain in {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
            ),
        )

    @contextlib.contextmanager
    def cut(s, n, others=None, ways="both", loss=100, only="", verdict="drop", what=None):
        others = [o for o in others or s.m if o != n]
        own, theirs = s.m[n]["address"], "{ " + ", ".join(s.m[o]["address"] for o in others) + " }"
        chance = f"numgen random mod 1000 < {int(loss * 10)} " if loss < 100 else ""
        with s.span(
            what or ("cut" if loss == 100 else "lossy"), n, others=others, ways=ways, loss=loss, only=only
        ) as e:
            s.rules[id(e)] = [
                f"ip saddr {a} ip daddr {b} {only} {chance}{verdict}"
                for way, a, b in (("out", own, theirs), ("in", theirs, own))
                if ways in (way, "both")
            ]
            s.filter()
            try:
                yield
            finally:
                del s.rules[id(e)]
                s.filter()

    def tell(s, nodes, order):
        pipes = [p for n in nodes for p in s.drives[n]]
        for p in pipes:
            p.send(order)
        return [p.recv() for p in pipes]

    def post(s, n, path):
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(
                urllib.request.Request(s.m[n]["metrics"].replace("/metrics", path), method="POST"), timeout=2
            ).read()

    @contextlib.asynccontextmanager
    async def slow(s, n, query):
        with s.span("slow drive", n, how=query):
            await asyncio.to_thread(s.post, n, "/faults/disk-delay?" + query)
            try:
                yield
            finally:
                for _ in range(10):
                    if n in s.down or await asyncio.to_thread(s.post, n, "/faults/disk-delay?ms=0"):
                        break

    async def look(s, disk):
        t0 = now()
        status, v = await s.call("GET", "/volumes/" + disk, patience=0)
        if status != 200:
            return None
        v["t0"], v["t"] = t0, now()
        seen = s.views[disk]
        if v["health"] != "unavailable":
            for o in seen[-40:]:
                if o["id"] != v["id"] or o["health"] == "unavailable":
                    continue
                if o["epoch"] == v["epoch"] and o["target"] and v["target"] and o["target"] != v["target"]:
                    s.broke("two targets", f"{o} {v}")
                if o["generation"] == v["generation"] and o["owner"] and v["owner"] and o["owner"] != v["owner"]:
                    s.broke("two owners", f"{o} {v}")
                if o["t"] < t0 and (o["epoch"] > v["epoch"] or o["generation"] > v["generation"]):
                    s.broke("old view", f"{o} {v}")
            zones = {p.get("zone") for p in s.m.values() if p["role"] == "node"}
            key = "zone" if len(zones) >= 3 else "rack"
            if (
                v["health"] == "healthy"
                and not getattr(s, "any_place", 0)
                and len({s.m[r["node"]][key] for r in v["replicas"]}) < 3
            ):
                s.broke("shared zone" if key == "zone" else "shared rack", f"{v}")
        seen.append(v)
        return v

    async def follow(s, disk):
        while True:
            await s.look(disk)
            await sleep(1)

    def target(s, disk):
        return next(v["target"] for v in reversed(s.views[disk]) if v["target"])

    async def heal(s, patience=120):
        t0 = now()
        while True:
            vs = await asyncio.gather(*[s.look(d) for vm in s.vms for d in vm.disks])
            left = [
                v
                for v in vs
                if not v
                or v["health"] != "healthy"
                or any(r["state"] != "current" for r in v["replicas"])
                or len(v["replicas"]) != 3
            ]
            if not left:
                s.count["longest healing"] = max(s.count["longest healing"], round(now() - t0))
                return True
            if now() - t0 > patience:
                s.broke("no repair", f"{len(left)} volumes are not healthy after {patience} s: {left[0]}")
                s.say((await s.cli("status"))[1])
                return False
            await sleep(0.5)

    async def finish(s, heal=120):
        await s.start(*[n for n in s.down if n not in s.dead])
        s.ending = True
        s.say("the load ends")
        for vm in s.vms:
            await vm.set(**{**vm.load, "iops": 20})
        await asyncio.gather(*[vm.halt() for vm in s.vms])
        healthy = await s.heal(heal)
        for f in s.faults:
            if f["who"] not in s.dead:
                s.end(f)
        await asyncio.gather(*[vm.read_back(True) for vm in s.vms])
        for n in s.nodes if healthy else ():
            if n not in s.dead and (await s.call("POST", f"/nodes/{n}/drain", patience=10))[0] // 100 == 2:
                await sleep(0.5)
                await asyncio.gather(*[vm.read_back(n in s.nodes[:3]) for vm in s.vms])
                await s.call("POST", f"/nodes/{n}/undrain", patience=20)

    def in_reach(s, host, disk, t):
        active = [f for f in s.faults if f["t0"] <= t <= f["t1"]]
        away = {f["who"] for f in active if f["what"] in ("down", "paused", "hollow", "sick drive")}
        cuts = {frozenset((f["who"], o)) for f in active if f["what"] == "cut" for o in f["others"]}
        if host in away:
            return False
        views = s.views[disk]
        for v in [v for v in views if v["t"] <= t][-1:] + [v for v in views if v["t"] > t][:1]:
            good = {
                r["node"]
                for r in v["replicas"]
                if r["node"] not in away
                and frozenset((r["node"], host)) not in cuts
                and (r["state"] != "rebuilding" or not (away or cuts))
            }
            if not any(
                all(frozenset(p) not in cuts for p in itertools.combinations(g, 2))
                for g in itertools.combinations(good, max(2, len({r["node"] for r in v["replicas"]}) - 1))
            ):
                return False
        return True

    def stall(s, host, disks, t0, t1):
        edges = sorted({t0, t1} | {t for f in s.faults for t in (f["t0"], f["t1"]) if t0 < t < t1})
        best = run = 0
        for a, b in zip(edges, edges[1:], strict=False):
            run = run + b - a if all(s.in_reach(host, d, (a + b) / 2) for d in disks) else 0
            best = max(best, run)
        return best

    def during(s, what, t0, t1, who=None):
        return any(f["what"] == what and who in (None, f["who"]) and f["t0"] <= t1 and t0 <= f["t1"] for f in s.faults)

    def judge(s):
        worst, over = (0, ""), []
        for vm in s.vms:
            for e in vm.ios:
                turn = vm.turns[e["turn"]]
                host, disk, err = turn.host, turn.disks[e["disk"]], e["err"]
                text = (
                    f"{OPS[e['op']]} of {disk} {e['at']}+{e['n']} by turn {e['turn']} ({turn.kind}) on "
                    f"{host}, {e['t0'] - s.t:.2f} to {e['t1'] - s.t:.2f}, error {err}"
                )
                if err:
                    s.count[f"error {err}"] += 1
                lost = e["t1"] >= turn.doubted
                if err == 28 and e["op"] in (1, 6):
                    if not s.during("no room", e["t0"], e["t1"]):
                        s.broke("needless ENOSPC", text)
                elif err and not (
                    err in (1, -1, -2)
                    and lost
                    or err == -1
                    and s.during("down", e["t0"] - 0.5, e["t1"], host)
                    or err == -2
                ):
                    s.broke("wrong owner" if err == 1 else "needless error", text)
                if e["t1"] - e["t0"] > min(10, worst[0]):
                    stall = s.stall(host, [disk], max(e["t0"], min(turn.held_until, e["t1"])), e["t1"])
                    worst = max(worst, (stall, text))
                    if stall > 10:
                        over.append(
                            (
                                stall,
                                text
                                + (" [former owner]" if lost else "")
                                + (
                                    " [another disk had no majority]"
                                    if s.stall(host, turn.disks, e["t0"], e["t1"]) <= 10
                                    else ""
                                ),
                                err,
                            )
                        )
        for stall, text, err in sorted(over, reverse=True)[:4]:
            s.broke(
                "dropped" if err == -2 else "stall",
                f"{stall:.1f} s with a majority in reach ({len(over)} such): {text}",
            )
        for n, p in s.m.items():
            for line in open(p["log"], errors="replace"):
                if re.search(r"panick|has seen an entry that this target lacks|halt", line):
                    s.broke("crash", f"{n} logged {line[:400]}")
                    break
        s.count["most epochs"] = max([len({v["epoch"] for v in vs}) for vs in s.views.values()], default=0)
        s.say(f"longest stall {worst[0]:.1f} s: {worst[1]}")
        print(
            "FIGURES",
            json.dumps({**s.count, "stall": round(worst[0], 1), "broken": sorted({p for p, _ in s.broken})}),
            flush=True,
        )


class Turn:
    def __init__(t, number, host, kind):
        t.number, t.host, t.kind, t.doubted, t.held_until, t.failed = number, host, kind, INF, 0, False
        t.wrote, t.idle, t.swept = asyncio.Event(), asyncio.Event(), asyncio.Event()


SMALL, MIXED = "4096:80 16384:15 65536:5", "4096:55 8192:10 32768:15 65536:8 131072:6 262144:3 1056768:2"
LARGE, SECTORS = "4096:20 262144:30 1048576:40 4194304:10", "512:30 1536:20 4096:30 9216:15 70000:4 300000:1"


class Vm:
    async def create(
        v,
        w,
        name,
        disks=2,
        size=16 * MIB,
        unit=4096,
        host=None,
        fill=False,
        move=0,
        snap=0,
        revert=0,
        hosts=None,
        clones=0.3,
        keep=3,
        rebase=0,
        follow=True,
        target=None,
        **load,
    ):
        v.rebase, v.of, v.size = rebase, {}, size
        v.w, v.name, v.disks, v.rng, v.hosts = (
            w,
            name,
            [f"{name}-{i}" for i in range(disks)],
            random.Random(f"{w.seed}{name}"),
            hosts or w.hosts,
        )
        v.ios, v.turns, v.acks, v.snaps, v.tails, v.ticks, v.busy, v.revert, v.clones, v.keep = (
            [],
            {},
            collections.deque(),
            [],
            [],
            [],
            asyncio.Lock(),
            revert,
            clones,
            keep,
        )
        v.p = await asyncio.create_subprocess_exec(
            w.guest, str(disks), str(size), str(unit), str(v.rng.getrandbits(40)), stdin=-1, stdout=-1
        )
        v.listener = asyncio.create_task(v.listen())
        w.vms.append(v)
        await v.set(**load)
        for i, d in enumerate(v.disks):
            for k in range(30):  # until one has the target that is wanted
                v.disks[i] = d + f".{k}" * bool(k)
                await w.must("POST", "/volumes", {"name": v.disks[i], "size_bytes": size})
                await w.look(v.disks[i])
                if target in (None, w.target(v.disks[i])):
                    break
        if follow:
            w.tasks.append(asyncio.create_task(v.follow()))
        await v.attach(host or v.rng.choice(v.hosts))
        if fill:
            await v.sweep(v.owner, 1)
        await v.mode(v.owner, 2)
        v.jobs = [asyncio.create_task(v.every(mean, job)) for mean, job in ((move, v.move), (snap, v.snapshot)) if mean]
        return v

    async def follow(v):
        while True:
            await asyncio.gather(*map(v.w.look, v.disks))
            await sleep(1)

    async def set(v, depth=8, iops=100, read=30, trim=3, hot=30, sizes=MIXED):
        v.load = dict(depth=depth, iops=iops, read=read, trim=trim, hot=hot, sizes=sizes)
        await v.tell(f"set {depth} {iops} {read} {trim} {hot} {sizes}")

    async def listen(v):
        w = v.w
        while line := await v.p.stdout.readline():
            e = json.loads(line)
            k = e["k"]
            if k == "done":
                v.acks.popleft().set_result(0)
            elif k == "io":
                v.ios.append(e)
            elif k == "broken":
                w.broke(e["promise"], f"{v.name}: {e['text']} (the run began at {w.t:.3f})")
            elif k == "tick":
                v.ticks.append(e)
                for key in ("reads", "writes", "blanks"):
                    w.count[key] += e[key]
                w.count["MiB written"] += e["bytes"] >> 20
                w.count["load's lateness"] = round(max(w.count["load's lateness"], e["late"]), 2)
            else:
                v.turns[e["turn"]].failed = e.get("failed")
                getattr(v.turns[e["turn"]], k).set()

    async def tell(v, line):
        f = asyncio.get_running_loop().create_future()
        v.acks.append(f)
        v.p.stdin.write(line.encode() + b"\n")
        await asyncio.shield(f)

    async def open(v, host, uris, kind, snap="-"):
        t = v.turns[len(v.turns) + 1] = Turn(len(v.turns) + 1, host, kind)
        t.disks = v.of.get(snap, v.disks)
        await v.tell(f"open {t.number} {snap} {' '.join(uris)}")
        return t

    async def mode(v, t, mode):
        t.idle.clear()
        await v.tell(f"mode {t.number} {mode}")

    async def wait(v, event, patience):
        with contextlib.suppress(asyncio.TimeoutError):
            return await asyncio.wait_for(event.wait(), patience)

    async def sweep(v, t, op=0, patience=120):
        t.swept.clear()
        await v.tell(f"sweep {t.number} {op}")
        return await v.wait(t.swept, patience) and not t.failed

    async def close(v, t, after=0, patience=100):
        await sleep(after)
        await v.mode(t, 0)
        await v.wait(t.idle, patience)
        await v.tell(f"close {t.number}")

    def retire(v, t, after):
        async def go():
            await sleep(after)
            t.idle.clear()
            await v.close(t)

        v.tails.append(asyncio.create_task(go()))

    async def attach(v, host):
        a = await v.w.must("POST", "/attachments", {"name": v.name, "host": host, "volumes": v.disks})
        v.owner = await v.open(host, [a["exports"][d] for d in v.disks], "attachment")
        await v.tell(f"won {v.owner.number}")

    async def every(v, mean, job):
        try:
            while not v.w.ending:
                end = now() + mean * v.rng.uniform(0.2, 1.8)
                while now() < end and not v.w.ending:
                    await sleep(0.05)
                if not v.w.ending:
                    await job()
        except Setup as e:
            v.w.broke("call", f"{v.name}: {e}")

    async def verb(v, t, verb):
        w, t0 = v.w, now()
        status, a = await w.call("POST", f"/migrations/{t.id}/{verb}")
        if (
            now() - t0 > 10
            and verb != "abort"
            and not any(f["who"] == "c1" and f["t0"] < now() and f["t1"] > t0 for f in w.faults)
            and w.stall("c1", v.disks, t0, now()) > 10
        ):
            w.broke("slow call", f"{v.name}: {verb} took from {t0 - w.t:.1f} to {now() - w.t:.1f}: {status}")
        if status != 200 and not (verb == "abort" and status == 409):
            raise Setup(f"{verb} of turn {t.number}: {status} {a}")
        if status == 200:
            await v.tell(f"{'aborted' if verb == 'abort' else 'won'} {t.number}")
        return status == 200

    async def move(v, how=None, to=None):
        w, rng = v.w, v.rng
        async with v.busy:
            src, to = v.owner, to or rng.choice([h for h in v.hosts if h != v.owner.host])
            how = how or rng.choice(
                ["write", "write", "switch", "finish", "abort", "race", "race", "idle", "held", "held abort"]
            )
            if how == "idle":
                await v.mode(src, 1)
                if not await v.wait(src.idle, 60):
                    how = "held"
            held = how in ("idle", "held", "held abort")
            a = await w.call(
                "POST",
                "/migrations",
                {
                    "id": f"{v.name}-m{len(v.turns) + 1}x{rng.getrandbits(20)}",
                    "attachment": v.name,
                    "to": to,
                    "hold_writes": held,
                },
            )
            if a[0] // 100 != 2:
                await v.mode(src, 2)
                if a[0] == 409 and a[1]["code"] == "aborted":
                    return
                raise Setup(f"begin: {a}")
            new = await v.open(to, [a[1]["exports"][d] for d in v.disks], how)
            new.id = a[1]["id"]
            await v.mode(new, 1)
            await sleep(rng.uniform(0.02, 0.5))
            won = True
            if how in ("held", "held abort"):
                now()
                await v.sweep_one(src)
                new.held_until = INF
                await v.mode(new, 2)
                await sleep(rng.uniform(0.05, 0.8))
                if new.wrote.is_set() and v.has_written:
                    w.broke("held write", f"{v.name}: held turn {new.number} wrote")
                if how == "held abort":
                    new.doubted = now()
                    won = not await v.verb(new, "abort")
                new.held_until = now() if not won else INF
            elif how in ("write", "idle"):
                src.doubted = now()
                new.held_until = INF if held else 0
                await v.mode(new, 2)
                await v.wait(new.wrote, 6)
                await sleep(rng.choice([0, 0.1, 1]))
            elif how == "switch":
                src.doubted = now()
                await v.verb(new, "switch")
                await v.mode(new, 2)
                await sleep(rng.uniform(0, 0.3))
            elif how in ("abort", "race"):
                new.doubted = now()
                if how == "race":
                    src.doubted = now()
                    await v.mode(new, 2)
                    await sleep(rng.uniform(0, 0.004))
                won = not await v.verb(new, "abort")
            if won:
                src.doubted, new.doubted = min(src.doubted, now()), INF
                await v.verb(new, "finish")
                new.held_until = min(new.held_until, now())
                await v.mode(new, 2)
                v.owner = new
            else:
                src.doubted = INF
                await v.mode(new, 2)
                await v.mode(src, 2)
            if won:
                await v.mode(src, 2)
            w.count["moves" if won else "aborts"] += 1
            v.retire(src if won else new, rng.uniform(0.1, 1.5))
            for d in v.disks:
                seen = await w.look(d)
                if seen and seen["health"] != "unavailable" and seen["owner"] != v.owner.host:
                    w.broke("wrong owner", f"{d} is {seen['owner']}'s after a move that left it with {v.owner.host}")

    async def sweep_one(v, t):
        """Waits until the source has a write acknowledged that it sent after `begin`."""
        now()
        v.has_written = False
        await v.mode(t, 1)
        await v.wait(t.idle, 30)
        t.wrote.clear()
        await v.tell(f"fresh {t.number}")
        await v.mode(t, 2)
        v.has_written = await v.wait(t.wrote, 30)

    async def view(v, name, clone=False):
        w, host = v.w, v.rng.choice(v.hosts)
        label = f"{name}-v{v.rng.getrandbits(20)}"
        if clone:
            names = [f"{label}-{i}" for i in range(len(v.disks))]
            undo = [f"/attachments/{label}"] + [f"/volumes/{n}" for n in names]
            for d, n in zip(v.of[name], names, strict=False):
                await w.call("POST", "/volumes", {"name": n, "from": {"snapshot": name, "volume": d}})
            status, a = await w.call("POST", "/attachments", {"name": label, "host": host, "volumes": names})
        else:
            names, undo = v.of[name], [f"/snapshots/{name}/exports/{host}"]
            status, a = await w.call("POST", f"/snapshots/{name}/exports", {"host": host})
        ok = False
        if status // 100 == 2:
            t = await v.open(host, [a["exports"][n] for n in names], "clone" if clone else "snapshot", name)
            t.held_until = INF if clone else 0
            ok = await v.sweep(t)
            await v.tell(f"close {t.number}")
            w.count["clones read" if clone else "snapshots read"] += 1
            if not ok:
                w.broke(
                    "bad clone" if clone else "bad snapshot", f"{label} could not be read on {host} (turn {t.number})"
                )
        elif not clone:
            w.broke("bad snapshot", f"{name}: {status} {a}")
        for path in undo:
            await w.call("DELETE", path)
        return ok

    async def snapshot(v):
        w, name = v.w, f"{v.name}-s{v.rng.getrandbits(24)}"
        v.of[name] = v.disks
        await v.tell("snap0 " + name)
        status, a = await w.call("POST", "/snapshots", {"name": name, "volumes": v.disks})
        await v.tell("snap1 " + name)
        if status // 100 != 2:
            if status != 507:
                w.broke("no snapshot", f"{name}: {status} {a}")
            await w.call("DELETE", "/snapshots/" + name)
            return
        w.count["snapshots"] += 1
        if await v.view(name, v.rng.random() < v.clones) or await v.view(name):
            v.snaps.append(name)
        if len(v.snaps) > v.keep:
            old = v.snaps.pop(v.rng.randrange(len(v.snaps)))
            await v.view(old, v.rng.random() < v.clones / 2)
            await w.call("DELETE", "/snapshots/" + old)
            await v.tell("drop " + old)
        if v.snaps and v.rng.random() < v.revert:
            await v.go_back(v.snaps[-1] if v.rng.random() < 0.6 else v.rng.choice(v.snaps))

    async def go_back(v, name):
        w = v.w
        async with v.busy:
            src = v.owner
            src.doubted = now()
            await w.must("DELETE", "/attachments/" + v.name)
            v.retire(src, 0.2)
            await v.tell(f"won {len(v.turns) + 1}")
            if v.of[name] != v.disks or v.rng.random() < v.rebase:
                old, new = v.disks, [f"{v.name}-c{len(v.turns)}-{i}" for i in range(len(v.disks))]
                made = [
                    (await w.call("POST", "/volumes", {"name": n, "from": {"snapshot": name, "volume": d}}))[0] // 100
                    == 2
                    for n, d in zip(new, v.of[name], strict=False)
                ]
                if all(made):
                    for i, n in enumerate(new):
                        await v.tell(f"revert {name} {i}")
                        await w.look(n)
                    v.disks = new
                    w.count["VMs moved to clones"] += 1
                v.tails += [asyncio.create_task(w.call("DELETE", "/volumes/" + d)) for d in (old if all(made) else new)]
            else:
                for i, d in enumerate(v.disks):
                    if v.rng.random() < 0.8:
                        status, a = await w.call("POST", f"/volumes/{d}/revert", {"snapshot": name})
                        if status // 100 == 2:
                            await v.tell(f"revert {name} {i}")
                            w.count["reverts"] += 1
                        elif status != 507:
                            raise Setup(f"revert of {d}: {status} {a}")
            await v.attach(v.rng.choice(v.hosts))
            await v.mode(v.owner, 2)

    async def halt(v):
        await asyncio.gather(*v.jobs)
        await v.mode(v.owner, 0)
        await v.wait(v.owner.idle, 40)
        await asyncio.gather(*v.tails)

    async def read_back(v, snaps):
        if not await v.sweep(v.owner, patience=60):
            v.w.broke("unreadable", f"{v.name} could not be read back")
        v.w.count["read-backs"] += 1
        for name in v.snaps if snaps else ():
            await v.view(name)


def main(scenario, seed=1, limit=900):
    """Runs it in namespaces of its own, and returns the promises that it broke."""
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="record", dir=os.environ.get("RIG_DIR", "/dev/shm"))
        try:
            guest = os.environ.get("RIG_GUEST") or folder + "/guest"
            if (
                not os.path.exists(guest)
                and subprocess.run(["rustc", "-O", "--edition", "2021", HERE + "/guest.rs", "-o", guest]).returncode
            ):
                sys.exit(99)
            sys.exit(
                subprocess.run(
                    [
                        "unshare",
                        "--net",
                        "--ipc",
                        "--mount",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "--mount-proc",
                        sys.executable,
                    ]
                    + sys.argv,
                    env=dict(
                        os.environ,
                        RIG_FOLDER=folder,
                        RIG_GUEST=guest,
                        BATON=os.path.abspath(os.environ.get("BATON", "target/release/baton")),
                    ),
                ).returncode
            )
        finally:
            shutil.rmtree(folder, ignore_errors=True)

    async def inside():
        asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(96))
        w = World(os.environ["RIG_FOLDER"], seed)
        w.guest = os.environ["RIG_GUEST"]
        code = 0
        try:
            await asyncio.wait_for(scenario(w), limit)
        except BaseException:
            traceback.print_exc()
            code = 99
        if hasattr(w, "m"):
            for vm in w.vms:
                for t in list(vm.turns):
                    await vm.tell(f"close {t}")
            await sleep(1.1)
            w.judge()
            if (keep := os.environ.get("RIG_KEEP")) and (w.broken or code or os.environ.get("RIG_ALWAYS")):
                shutil.rmtree(keep, ignore_errors=True)
                shutil.copytree(w.c + "/logs", keep)
                json.dump(
                    dict(
                        t=w.t,
                        wall=time.time() - now(),
                        faults=w.faults,
                        views=w.views,
                        vms={v.name: dict(ios=v.ios, ticks=v.ticks) for v in w.vms},
                    ),
                    open(keep + "/record.json", "w"),
                )
        if w.broken:
            print("WRONG: " + "; ".join(sorted({p for p, _ in w.broken})) + ": " + w.broken[0][1][:400])
            code = 1
        sys.stdout.flush()
        os._exit(code)

    asyncio.new_event_loop().run_until_complete(inside())
