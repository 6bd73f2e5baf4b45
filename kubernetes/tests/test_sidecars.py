"""Claims that the official sidecars serve. See `driver.py` for how to give those."""

import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from .driver import SIDECARS
from .machine import Json, wait_until
from .scene import MIB, Pod, Scene

SNAPSHOTS = "snapshot.storage.k8s.io"


@unittest.skipUnless(SIDECARS, "CSI_SIDECARS is not set")
class Provisioned(Scene):
    def request(self, name: str, mode: str, mib: int, access: str = "ReadWriteOnce", **more: object) -> str:
        self.is_block[name] = mode == "Block"
        spec = {"accessModes": [access], "volumeMode": mode, "storageClassName": "baton", **_size(mib), **more}
        self.kubernetes.create("persistentvolumeclaims", {"metadata": {"name": name}, "spec": spec}, self.namespace)
        return name

    def change(self, claim: str, spec: Json) -> None:
        self.kubernetes.patch("persistentvolumeclaims", claim, {"spec": spec}, self.namespace)

    def in_baton(self, claim: str) -> Json:
        return self.storage.call("GET", f"volumes/{self.volume(claim)}")

    def names(self, collection: str) -> set[str]:
        return {it["name"] for it in self.storage.call("GET", f"{collection}?limit=1000")["items"]}


class Sidecars(Provisioned):
    def test_claims_are_made_snapshotted_restored_cloned_and_deleted(self) -> None:
        pod = Pod(self, "pod", "h1", [self.request("files", "Filesystem", 64)]).running()
        self.assertTrue(pod.can("echo first >/files/it && sync"))
        spec = {"volumeSnapshotClassName": "baton", "source": {"persistentVolumeClaimName": "files"}}
        body = {"apiVersion": f"{SNAPSHOTS}/v1", "kind": "VolumeSnapshot", "metadata": {"name": "s"}, "spec": spec}
        self.kubernetes.create("volumesnapshots", body, self.namespace)
        wait_until("the snapshot was ready", lambda: self.kubernetes.get("volumesnapshots", "s", self.namespace)
                   .get("status", {}).get("readyToUse"))
        self.assertTrue(pod.can("echo second >/files/it && sync"))
        snapshot = {"apiGroup": SNAPSHOTS, "kind": "VolumeSnapshot", "name": "s"}
        self.request("restored", "Filesystem", 64, dataSource=snapshot)
        self.request("cloned", "Filesystem", 64, dataSource={"kind": "PersistentVolumeClaim", "name": "files"})
        reader = Pod(self, "reader", "h2", ["restored", "cloned"]).running()
        self.assertTrue(reader.can("grep -q first /restored/it && grep -q second /cloned/it"))

        volumes = {self.volume(it) for it in self.is_block}
        self.assertEqual((volumes - self.names("volumes"), len(self.names("snapshots"))), (set(), 1))
        for kind, names in [("pods", ["pod", "reader"]), ("volumesnapshots", ["s"]),
                            ("persistentvolumeclaims", self.is_block)]:
            for name in names:
                self.kubernetes.delete(kind, name, self.namespace)
        wait_until("all had gone", lambda: not (volumes & self.names("volumes") or self.names("snapshots")))

    def test_claims_grow_and_are_limited(self) -> None:
        xfs = {"csi.storage.k8s.io/fstype": "xfs", "iops": "500"}
        self.kubernetes.create("storageclasses", {"metadata": {"name": "xfs"}, "provisioner": "baton.csi",
                                                  "allowVolumeExpansion": True, "parameters": xfs})
        self.kubernetes.create("volumeattributesclasses", {"metadata": {"name": "slow"}, "driverName": "baton.csi",
                                                           "parameters": {"bytesPerSecond": "1000000"}})
        pod = Pod(self, "pod", "h1", [self.request("disk", "Block", 64, "ReadWriteMany")]).running()
        self.change("disk", {**_size(128), "volumeAttributesClassName": "slow"})
        wait_until("it had grown", lambda: self.status("disk")["capacity"]["storage"] == "128Mi")
        wait_until("it was limited", lambda: self.status("disk").get("currentVolumeAttributesClassName"))
        self.assertEqual(self.in_baton("disk")["size_bytes"], 128 * MIB)
        self.assertEqual(self.in_baton("disk")["limits"], {"iops": None, "bytes_per_s": 1000000})
        self.assertTrue(pod.put("disk", "on"))

        # The stand-in for a device can't grow, so this one is detached meanwhile.
        Pod(self, "before", "h1", [self.request("files", "Filesystem", 320, storageClassName="xfs")]).running().delete()
        wait_until("it was detached", lambda: not self.owner("files"))
        self.assertEqual(self.in_baton("files")["limits"]["iops"], 500)
        self.change("files", _size(640))
        wait_until("the volume had grown", lambda: self.in_baton("files")["size_bytes"] == 640 * MIB)
        after = Pod(self, "after", "h2", ["files"]).running()
        wait_until("the claim had grown", lambda: self.status("files")["capacity"]["storage"] == "640Mi")
        self.assertTrue(after.can("[ $(stat -f -c %b /files) -gt 128000 ]"))

    def test_a_shared_file_system_is_refused_with_the_reason(self) -> None:
        self.request("shared", "Filesystem", 64, "ReadWriteMany")
        wait_until("it was told why", lambda: "volumeMode: Block" in str(self.kubernetes.all("events", self.namespace)))


class Benchmark(Provisioned):
    def test_200_claims_bind_and_attach(self) -> None:
        """It prints its times, and judges none. Making devices and starting pods are not counted."""
        self.storage.makes_devices = False
        self.addCleanup(setattr, self.storage, "makes_devices", True)
        began = time.monotonic()
        with ThreadPoolExecutor(16) as pool:
            claims = list(pool.map(lambda it: self.request(f"c{it}", "Block", 1024), range(200)))
            list(pool.map(lambda it: Pod(self, f"p{it}", f"h{it % 2 + 1}", [claims[it]]), range(200)))
        for what, kind, namespace, is_done in [
            ("bound", "persistentvolumeclaims", self.namespace, lambda it: it["phase"] == "Bound"),
            ("attached", "volumeattachments", "", lambda it: it["attached"]),
        ]:
            while sum(is_done(it["status"]) for it in self.kubernetes.all(kind, namespace)) < 200:
                self.assertLess(time.monotonic() - began, 600, f"they were never {what}")
                time.sleep(0.5)
            print(f"200 {what} after {time.monotonic() - began:.1f} s", file=sys.stderr)
        self.assertEqual(len(self.attachments()), 200)


def _size(mib: int) -> Json:
    return {"resources": {"requests": {"storage": f"{mib}Mi"}}}
