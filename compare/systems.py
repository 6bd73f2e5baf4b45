"""The systems under comparison.

Each is a context manager that starts from nothing in a folder, and leaves nothing running. It
yields one or more ways in, by name: for each volume, the fio options that reach it.
"""

import json
import os
import subprocess
import time
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

HERE = Path(__file__).parent
VOLUMES = [f"v{n}" for n in range(8)]


@contextmanager
def baton(folder, options):
    """Three nodes of two cores, with every setting at its default."""
    up = [options.baton, "up", "--dir", folder, "--nodes", "3", "--cores-per-node", "2"]
    with running([*up, "--hosts", str(options.hosts)], until=folder / "cluster.json"):
        cluster = json.loads((folder / "cluster.json").read_text())
        volumes = []
        for n, name in enumerate(VOLUMES):
            post(cluster, "volumes", name=name, size_bytes=options.volume_mib << 20)
            host = f"h{n % options.hosts + 1}"
            attachment = post(cluster, "attachments", name=name, host=host, volumes=[name])
            volumes.append({"ioengine": "nbd", "uri": attachment["exports"][name]})
        yield {"baton": volumes}


@contextmanager
def ceph(folder, options):
    """Three OSDs, free to use every core and to cache every volume.

    It is reached through NBD, as Baton is, and also by librbd inside fio, which saves it a hop.
    """
    script, conf = HERE / "ceph-up.sh", folder / "cluster" / "ceph.conf"
    osd_gib = 2 + -(-len(VOLUMES) * options.volume_mib // 1024)
    os.environ.update(CEPH_CONF=str(conf), CEPH_OSD_GIB=str(osd_gib))
    with ExitStack() as stack:
        stack.callback(subprocess.run, [script, "down", conf.parent])
        quietly([script, "up", conf.parent])
        through_nbd, native = [], []
        for name in VOLUMES:
            # With an object map, qemu-nbd would look up each read's holes first, which is slow.
            features = "--image-feature=layering,exclusive-lock"
            quietly(["rbd", "create", features, f"--size={options.volume_mib}M", name])
            socket = folder / f"{name}.sock"
            serve = ["qemu-nbd", "--persistent", "--format=raw", "--cache=none", "--socket", socket]
            stack.enter_context(running([*serve, f"rbd:rbd/{name}"], until=socket))
            through_nbd.append({"ioengine": "nbd", "uri": f"nbd+unix:///?socket={socket}"})
            native.append({"ioengine": "rbd", "pool": "rbd", "rbdname": name})
        yield {"ceph-librbd": native, "ceph-nbd": through_nbd}


@contextmanager
def disk(folder, _options):
    """One copy in a file, each write flushed: no network and no software."""
    direct = {"ioengine": "libaio", "direct": 1, "sync": "dsync"}
    yield {"disk": [{**direct, "filename": folder / name} for name in VOLUMES]}


SYSTEMS = {"baton": baton, "ceph": ceph, "disk": disk}


@contextmanager
def running(command, until):
    """Keeps a server running, from the moment that it has made the file `until`."""
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            deadline = time.monotonic() + 120
            while not until.exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"{command[0]} did not start")
                time.sleep(0.05)
            yield
        finally:
            process.terminate()


def quietly(command):
    """Runs a command, and shows what it printed only if it fails."""
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} failed:\n{result.stdout}{result.stderr}")


def post(cluster, collection, **body):
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
    url = f"{cluster['api']}/v1/{collection}"
    no_proxy = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with no_proxy.open(urllib.request.Request(url, json.dumps(body).encode(), headers)) as answer:
        return json.load(answer)
