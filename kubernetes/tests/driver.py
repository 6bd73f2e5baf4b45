"""The driver, from its Helm chart. Its containers run as processes, with the chart's arguments and rights.

With CSI_SIDECARS set to a folder, the official sidecars run too. That has their programs under their usual
names, `snapshot-controller`, and the three CRDs of snapshots in `crd/`.
"""

import functools
import os
import sys
from pathlib import Path

from .control_plane import AUTHORITY, PORT, ControlPlane, write_kubeconfig
from .machine import BATON, ROOT, Process, run, wait_until, write
from .storage import HOSTS, SYSFS, Storage

NAMESPACE = "baton"
SIDECARS = os.environ.get("CSI_SIDECARS")
VM_DEFINITION = {
    "apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition",
    "metadata": {"name": "virtualmachineinstances.kubevirt.io"},
    "spec": {
        "group": "kubevirt.io", "scope": "Namespaced",
        "names": {"plural": "virtualmachineinstances", "kind": "VirtualMachineInstance"},
        "versions": [{"name": "v1", "served": True, "storage": True, "schema": {
            "openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}}],
    },
}


class Driver:
    def __init__(self) -> None:
        self.storage, self.kubernetes = Storage(), ControlPlane()
        if SIDECARS:
            run("kubectl", "create", "-f", f"{SIDECARS}/crd")
            run("kubectl", "wait", "--for=condition=Established", "crd", "--all")
            Process("snapshot-controller", f"{SIDECARS}/snapshot-controller", f"--kubeconfig={ROOT}/kubeconfig")
        values = ["--set=image=none", f"--set=baton.api={{{self.storage.relay_url}}}"]
        values += [f"--set=node.kubelet={ROOT}/HOST"]
        values += [f"--set={part}.nodeSelector.runs=nowhere" for part in ["controller", "node"]]
        run("helm", "lint", "--strict", "chart", *values)
        run("helm", "install", "baton", "chart", f"--namespace={NAMESPACE}", "--create-namespace", *values)
        token = run("kubectl", "create", "token", "baton-csi-controller", f"--namespace={NAMESPACE}", "--duration=24h")
        for name, content in [("token", token), ("ca.crt", AUTHORITY.read_text()), ("namespace", NAMESPACE)]:
            write(ROOT / "account" / name, content)
        write(ROOT / "secret/token", self.storage.token)
        self.controllers = {name: self._start_controller(name) for name in ["first", "second"]}
        self.plug_ins = {host: self._start_plug_in(host) for host in HOSTS}
        self.sidecars = [self._start_sidecar(it, token) for it in ["provisioner", "resizer", "snapshotter"] if SIDECARS]
        wait_until("the plug-ins were registered", lambda: all(map(self._is_registered, HOSTS)))
        wait_until("an attacher ran", self.leader)
        # KubeVirt may be installed after the driver.
        self.kubernetes.create("customresourcedefinitions", VM_DEFINITION)
        run("kubectl", "wait", "--for=condition=Established", "crd", "--all")

    def leader(self) -> str | None:
        lease = self.kubernetes.get("leases", "baton-attacher", NAMESPACE)
        return lease and lease["spec"]["holderIdentity"]

    def _is_registered(self, host: str) -> bool:
        return bool((self.kubernetes.get("csinodes", host) or {}).get("spec", {}).get("drivers"))

    def _start_controller(self, name: str) -> Process:
        arguments = self._arguments("deployments", "controller", "baton", ROOT / name)
        return Process(f"controller-{name}", BATON, *arguments, f"--identity={name}", "--kubernetes-host=127.0.0.1",
                       f"--kubernetes-port={PORT}", f"--service-account={ROOT}/account")

    def _start_sidecar(self, name: str, token: str) -> Process:
        arguments = self._arguments("deployments", "controller", name, ROOT / "first")
        return Process(name, f"{SIDECARS}/csi-{name}", *arguments, f"--leader-election-namespace={NAMESPACE}",
                       f"--kubeconfig={write_kubeconfig('sidecars-kubeconfig', token)}")

    def _start_plug_in(self, host: str) -> Process:
        folder, registry = ROOT / host / "plugins/baton.csi", ROOT / host / "plugins_registry"
        show_backends = f'mount --bind {SYSFS} /sys/dev/block && exec "$@"'
        plug_in = Process(f"plug-in-{host}", "unshare", "--mount", "--propagation=unchanged", "sh", "-c", show_backends,
                          "-", BATON, *self._arguments("daemonsets", "node", "baton", folder, host),
                          f"--state={ROOT}/state-{host}")
        wait_until("the plug-in listened", (folder / "csi.sock").exists)
        if SIDECARS:
            Process(f"registrar-{host}", f"{SIDECARS}/csi-node-driver-registrar",
                    *self._arguments("daemonsets", "node", "registrar", folder, host),
                    f"--plugin-registration-path={registry}")
        else:
            Process(f"registrar-{host}", sys.executable, Path(__file__).with_name("registrar.py"),
                    registry / "baton.sock", folder / "csi.sock")
        return plug_in

    def _arguments(self, kind: str, part: str, container: str, socket_folder: Path, host: str = "") -> list[str]:
        socket_folder.mkdir(parents=True, exist_ok=True)
        pod = self.kubernetes.get(kind, f"baton-csi-{part}", NAMESPACE)["spec"]["template"]["spec"]
        [arguments] = [it["args"] for it in pod["containers"] if it["name"] == container]
        places = {"=/csi/": f"={socket_folder}/", "=/baton/": f"={ROOT}/secret/", "$(NODE_NAME)": host,
                  f"{ROOT}/HOST": f"{ROOT}/{host}"}
        for inside, here in places.items():
            arguments = [it.replace(inside, here) for it in arguments]
        return arguments


@functools.cache
def driver() -> Driver:
    return Driver()
