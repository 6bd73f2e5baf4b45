"""A test's own namespace, with its claims, its pods, and the objects that KubeVirt would make."""

import itertools
import re
import unittest
from pathlib import Path

from .control_plane import IMAGE
from .driver import driver
from .machine import ROOT, Json, try_run, wait_until

MIB = 1 << 20
RUNTIME = "volumes/kubernetes.io~empty-dir/libvirt-runtime"
_numbers = itertools.count()


class Pod:
    """It has each block claim at /dev/CLAIM, and each other at /CLAIM. It runs until it is told to exit."""

    def __init__(self, scene: "Scene", name: str, node: str, claims: list[str], metadata: Json | None = None,
                 unused: tuple[str, ...] = ()) -> None:
        self.scene, self.name, self.node = scene, name, node
        used = [it for it in claims if it not in unused]
        container = {
            "name": "it", "image": IMAGE, "imagePullPolicy": "Never",
            "command": ["sh", "-c", "until [ -e /libvirt/exit ]; do sleep 0.3; done"],
            "volumeDevices": [{"name": it, "devicePath": f"/dev/{it}"} for it in used if scene.is_block[it]],
            "volumeMounts": [{"name": it, "mountPath": f"/{it}"} for it in used if not scene.is_block[it]]
            + [{"name": "libvirt-runtime", "mountPath": "/libvirt"}],
        }
        volumes = [{"name": it, "persistentVolumeClaim": {"claimName": it}} for it in claims]
        spec = {"nodeSelector": {"kubernetes.io/hostname": node}, "restartPolicy": "Never", "containers": [container],
                "hostNetwork": True, "volumes": [*volumes, {"name": "libvirt-runtime", "emptyDir": {}}]}
        body = {"metadata": {"name": name, **(metadata or {})}, "spec": spec}
        self.uid = scene.kubernetes.create("pods", body, scene.namespace)["metadata"]["uid"]
        self.folder = ROOT / node / "pods" / self.uid

    def shown(self) -> Json | None:
        return self.scene.kubernetes.get("pods", self.name, self.scene.namespace)

    def phase(self) -> str:
        return self.shown()["status"]["phase"]

    def running(self) -> "Pod":
        wait_until(f"{self.name} ran", lambda: self.phase() == "Running")
        return self

    def waits_with(self, words: str) -> None:
        def reasons() -> str:
            events = self.scene.kubernetes.all("events", self.scene.namespace)
            return " ".join(it["message"] for it in events if it["involvedObject"].get("uid") == self.uid)

        wait_until(f"{self.name} was told {words!r}", lambda: words in reasons())

    def can(self, script: str) -> bool:
        ran = try_run("kubectl", "exec", f"--namespace={self.scene.namespace}", self.name, "--", "sh", "-c", script)
        assert ran.returncode == 0 or "command terminated" in ran.stderr, ran.stderr
        return ran.returncode == 0

    def put(self, claim: str, word: str) -> bool:
        return self.can(put(f"/dev/{claim}", word))

    def has(self, claim: str, word: str) -> bool:
        return self.can(f"dd if=/dev/{claim} bs=4k count=1 iflag=direct status=none | grep -qx {word}")

    def device(self, claim: str) -> Path:
        """Where the plug-in has published it."""
        published = ROOT / self.node / "plugins/kubernetes.io/csi/volumeDevices/publish"
        return published / self.scene.volume(claim) / self.uid

    def exit(self) -> None:
        (self.folder / RUNTIME / "exit").touch()
        wait_until(f"{self.name} ended", lambda: self.phase() == "Succeeded")

    def delete(self) -> None:
        self.scene.kubernetes.delete("pods", self.name, self.scene.namespace)
        wait_until(f"{self.name} went", lambda: not self.shown())


class Vm:
    """A VirtualMachineInstance, with the fields that the attacher reads. Its first launcher is `source`."""

    def __init__(self, scene: "Scene", name: str, node: str, claims: list[str]) -> None:
        self.scene, self.name, self._claims, self._pods = scene, name, claims, itertools.count()
        body = {"apiVersion": "kubevirt.io/v1", "kind": "VirtualMachineInstance", "metadata": {"name": name}}
        self.uid = scene.kubernetes.create("virtualmachineinstances", body, scene.namespace)["metadata"]["uid"]
        self.list_claims(claims)
        self.source = self.launcher(node)
        self.report(nodeName=node)

    def launcher(self, node: str, claims: list[str] | None = None) -> Pod:
        owner = _owner("kubevirt.io/v1", "VirtualMachineInstance", self.name, self.uid)
        return Pod(self.scene, f"{self.name}-{next(self._pods)}", node, claims or self._claims, owner)

    def hot_plug_pod(self, claims: list[str], unused: tuple[str, ...] = ()) -> Pod:
        metadata = {**_owner("v1", "Pod", self.source.name, self.source.uid), "labels": {"kubevirt.io": "hotplug-disk"}}
        return Pod(self.scene, f"hp-{next(self._pods)}", self.source.node, claims, metadata, unused)

    def list_claims(self, claims: list[str]) -> None:
        volumes = [{"name": it, "persistentVolumeClaim": {"claimName": it}} for it in claims]
        self._patch({"spec": {"volumes": volumes}})

    def report(self, **status: object) -> None:
        self._patch({"status": status})

    def report_arrival(self, target: Pod) -> None:
        self.report(nodeName=target.node, migrationState={"targetPod": target.name, "completed": True, "failed": False})
        self.source = target

    def report_failure(self, target: Pod) -> None:
        self.report(migrationState={"targetPod": target.name, "completed": True, "failed": True})

    def attachment(self) -> Json:
        [found] = [it for it in self.scene.attachments() if it["name"].endswith(self.uid)]
        return found

    def migration(self, id: str | None = None) -> Json:
        return self.scene.storage.call("GET", f"migrations/{id or self.attachment()['migration']}")

    def wait_for(self, migration: Json, state: str) -> None:
        wait_until(f"the migration was {state}", lambda: self.migration(migration["id"])["state"] == state)

    def _patch(self, body: Json) -> None:
        self.scene.kubernetes.patch("virtualmachineinstances", self.name, body, self.scene.namespace)


class Scene(unittest.TestCase):
    def setUp(self) -> None:
        self.driver, self.namespace = driver(), f"test{next(_numbers)}"
        self.kubernetes, self.storage = self.driver.kubernetes, self.driver.storage
        self.is_block: dict[str, bool] = {}
        self.kubernetes.create("namespaces", {"metadata": {"name": self.namespace}})
        self.addCleanup(self._check_what_always_holds)

    def claim(self, name: str, access: str = "ReadWriteMany", file_system: str = "", mib: int = 64) -> str:
        """Makes its volume by hand."""
        handle, size = f"{self.namespace}-{name}", {"storage": f"{mib}Mi"}
        self.storage.call("POST", "volumes", {"name": handle, "size_bytes": mib * MIB})
        self.is_block[name] = not file_system
        both = {"accessModes": [access], "volumeMode": "Filesystem" if file_system else "Block", "storageClassName": ""}
        csi = {"driver": "baton.csi", "volumeHandle": handle, "fsType": file_system}
        for kind, spec, namespace in [
            ("persistentvolumes", {"capacity": size, "csi": csi}, ""),
            ("persistentvolumeclaims", {"resources": {"requests": size}, "volumeName": handle}, self.namespace),
        ]:
            body = {"metadata": {"name": name if namespace else handle}, "spec": {**both, **spec}}
            self.kubernetes.create(kind, body, namespace)
        return name

    def volume(self, claim: str) -> str:
        return self.kubernetes.get("persistentvolumeclaims", claim, self.namespace)["spec"].get("volumeName", "")

    def owner(self, claim: str) -> str | None:
        return self.storage.call("GET", f"volumes/{self.volume(claim)}")["owner"]

    def attachments(self) -> list[Json]:
        return self.storage.attachments(self.namespace)

    def is_requested(self, claim: str) -> bool:
        requests = self.kubernetes.all("volumeattachments")
        return self.volume(claim) in [it["spec"]["source"]["persistentVolumeName"] for it in requests]

    def _check_what_always_holds(self) -> None:
        for pod in self.kubernetes.all("pods", self.namespace):
            self.kubernetes.delete("pods", pod["metadata"]["name"], self.namespace)
        wait_until("the pods went", lambda: not self.kubernetes.all("pods", self.namespace))
        wait_until("their attachments went", lambda: not self.attachments())
        wait_until("their pins went", lambda: not list(ROOT.glob("state-*/pins/*")))
        self.assertEqual([it for it in self.storage.calls if re.search("/switch|/finish|hold_writes", it)], [])
        for process in [*self.driver.controllers.values(), *self.driver.sidecars]:
            self.assertEqual(re.findall(".*(?:is forbidden|panicked).*", process.log.read_text()), [])


def put(device: object, word: str) -> str:
    """A shell command that writes the word to the device's first block."""
    return f"yes {word} | dd of={device} bs=4k count=1 iflag=fullblock oflag=direct conv=notrunc status=none"


def can_put(device: Path | str, word: str) -> bool:
    return try_run("sh", "-c", put(device, word)).returncode == 0


def _owner(api_version: str, kind: str, name: str, uid: str) -> Json:
    owner = {"apiVersion": api_version, "kind": kind, "name": name, "uid": uid, "controller": True}
    return {"ownerReferences": [owner]}
