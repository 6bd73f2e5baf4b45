"""Ordinary pods."""

import signal
from unittest.mock import patch

from .machine import run, wait_until
from .scene import Pod, Scene, Vm, can_put

OUT_OF_SERVICE = {"key": "node.kubernetes.io/out-of-service", "effect": "NoExecute"}


class Pods(Scene):
    def test_a_file_system_is_shared_on_one_node_and_then_follows_its_pod(self) -> None:
        claims = [self.claim("ext4", "ReadWriteOnce", "ext4"), self.claim("xfs", "ReadWriteOnce", "xfs", mib=320)]
        first, second = (Pod(self, name, "h1", claims).running() for name in ["first", "second"])
        self.assertTrue(first.can("echo kept | tee /ext4/file /xfs/file && grep -q '/xfs xfs' /proc/mounts"))
        first.delete()
        check = "grep -q kept /ext4/file && grep -q kept /xfs/file"
        self.assertTrue(second.can(check))
        third = Pod(self, "third", "h2", claims)
        second.delete()
        self.assertTrue(third.running().can(check))

    def test_a_pod_that_waits_for_a_controller_is_told_so(self) -> None:
        claims = [self.claim("a", "ReadWriteOnce")]
        down = 503, {"code": "unavailable", "message": "it is down", "retryable": True}
        with patch.object(self.storage, "send", return_value=down):
            pod = Pod(self, "first", "h1", claims)
            pod.waits_with("controllers can't be asked")
        pod.running()

    def test_a_read_write_once_pod_claim_goes_to_one_pod_after_the_other(self) -> None:
        claims = [self.claim("a", "ReadWriteOncePod")]
        first, second = Pod(self, "first", "h1", claims).running(), Pod(self, "second", "h1", claims)
        second.waits_with("ReadWriteOncePod")
        # It does not sync, and kubelet keeps the device open.
        self.assertTrue(first.can("yes buffered | dd of=/dev/a bs=4k count=1 iflag=fullblock conv=notrunc"))
        first.delete()
        self.assertTrue(second.running().has("a", "buffered"))

    def test_a_second_node_waits_for_a_shared_claim(self) -> None:
        claims = [self.claim("a")]
        first, second = Pod(self, "first", "h1", claims).running(), Pod(self, "second", "h2", claims)
        second.waits_with("in use by another node or VM")
        self.assertTrue(first.put("a", "first"))
        self.assertEqual(second.phase(), "Pending")
        first.exit()
        self.assertTrue(second.running().has("a", "first"))

    def test_a_vm_follows_its_importer_on_one_node_and_a_second_vm_waits(self) -> None:
        claims = [self.claim("a"), self.claim("b", "ReadWriteOnce")]
        importer = Pod(self, "importer", "h1", claims).running()
        first = Vm(self, "first", "h1", claims).source
        first.waits_with("in use by another node or VM")
        self.assertTrue(importer.put("a", "image") and importer.put("b", "image"))
        importer.exit()
        self.assertTrue(first.running().has("a", "image") and first.has("b", "image"))
        second = Vm(self, "second", "h1", ["b"]).source
        second.waits_with("in use by another node or VM")
        self.assertTrue(first.put("b", "first"))
        first.exit()
        self.assertTrue(second.running().has("b", "first"))

    def test_a_node_that_is_out_of_service_is_fenced(self) -> None:
        pod = Pod(self, "pod", "h1", [self.claim("a", "ReadWriteOnce")]).running()
        launcher = Vm(self, "vm", "h1", [self.claim("b")]).source.running()
        self.assertTrue(pod.put("a", "before") and launcher.put("b", "before"))
        self._freeze_h1()
        self.assertTrue(can_put(pod.device("a"), "still") and can_put(launcher.device("b"), "still"))
        self._put_h1_out_of_service()
        heirs = Pod(self, "heir", "h2", ["a"]), Vm(self, "again", "h2", ["b"]).source
        for zombie, heir, claim in zip([pod, launcher], heirs, "ab", strict=True):
            heir.running()
            self.assertFalse(can_put(zombie.device(claim), "zombie"))
            self.assertTrue(heir.has(claim, "still") and heir.put(claim, "after"))

    def test_a_file_system_returns_to_a_fenced_node_that_has_yet_to_unstage_it(self) -> None:
        claims = [self.claim("ext4", "ReadWriteOnce", "ext4"), self.claim("xfs", "ReadWriteOnce", "xfs", mib=320)]
        self.assertTrue(Pod(self, "first", "h1", claims).running().can("echo first | tee /ext4/it /xfs/it"))
        self._freeze_h1()
        self._put_h1_out_of_service()
        heir = Pod(self, "heir", "h2", claims).running()
        self.assertTrue(heir.can("echo heir | tee -a /ext4/it /xfs/it"))
        heir.delete()
        self.kubernetes.patch("nodes", "h1", {"spec": {"taints": None}})
        third = Pod(self, "third", "h1", claims)
        self.kubernetes.kubelets["h1"].signal(signal.SIGCONT)
        self.assertTrue(third.running().can("grep -q heir /ext4/it && grep -q heir /xfs/it"))
        self.assertTrue(third.can("echo third | tee /ext4/it /xfs/it && sync /ext4/it /xfs/it"))

    def test_a_file_system_that_has_shut_down_is_let_go(self) -> None:
        """As a fenced one does at its next write (H852)."""
        claims = [self.claim("xfs", "ReadWriteOncePod", "xfs", mib=320)]
        first = Pod(self, "first", "h1", claims).running()
        self.assertTrue(first.can("echo kept >/xfs/it && sync /xfs/it"))
        run("xfs_io", "-x", "-c", "shutdown", first.folder / f"volumes/kubernetes.io~csi/{self.volume('xfs')}/mount")
        self.assertFalse(first.can("stat /xfs"))
        first.delete()
        self.assertTrue(Pod(self, "second", "h1", claims).running().can("grep -q kept /xfs/it"))

    def test_io_goes_on_while_the_plug_ins_are_dead_and_their_successors_catch_up(self) -> None:
        claims = [self.claim("a"), self.claim("files", "ReadWriteOnce", "ext4")]
        stays = Pod(self, "stays", "h1", claims).running()
        leaves = Vm(self, "vm", "h2", [self.claim("b")]).source.running()
        [before], leader = [it for it in self.attachments() if self.volume("a") in it["volumes"]], self.driver.leader()
        everyone = [*self.driver.controllers.values(), self.driver.plug_ins["h1"]]
        for process in everyone:
            process.kill()
        self.assertTrue(stays.put("a", "unaided") and stays.can("echo unaided >/files/it && sync /files/it"))
        leaves.delete()
        wait_until("nothing told of its disk", lambda: not self.is_requested("b"))
        comes = Pod(self, "comes", "h1", claims)
        for process in everyone:
            if process is not self.driver.controllers[leader]:
                process.start()
        self.addCleanup(self.driver.controllers[leader].start)
        self.assertTrue(comes.running().has("a", "unaided") and comes.can("grep -q unaided /files/it"))
        wait_until("the other disk was detached", lambda: not self.owner("b"))
        self.assertNotEqual(self.driver.leader(), leader)
        self.assertIn(before, self.attachments())

    def _freeze_h1(self) -> None:
        kubelet = self.kubernetes.kubelets["h1"]
        self.addCleanup(wait_until, "the node was back", lambda: self.kubernetes.is_ready("h1"))
        self.addCleanup(kubelet.signal, signal.SIGCONT)
        self.addCleanup(self.kubernetes.patch, "nodes", "h1", {"spec": {"taints": None}})
        kubelet.signal(signal.SIGSTOP)
        wait_until("the node was missed", lambda: not self.kubernetes.is_ready("h1"))

    def _put_h1_out_of_service(self) -> None:
        taints = self.kubernetes.get("nodes", "h1")["spec"].get("taints", [])
        self.kubernetes.patch("nodes", "h1", {"spec": {"taints": [*taints, OUT_OF_SERVICE]}})
