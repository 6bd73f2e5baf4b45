"""KubeVirt's pods, in the orders that lose disks under CSI's own calls. Their processes play the guests."""

import os

from .machine import ROOT, Process, run, wait_until
from .scene import Pod, Scene, Vm, can_put, put


class Launchers(Scene):
    def start(self) -> Vm:
        vm = Vm(self, "vm", "h1", [self.claim("a"), self.claim("b")])
        self.assertTrue(vm.source.running().put("a", "first"))
        return vm

    def hold_a_write(self, vm: Vm, target: Pod) -> None:
        self.assertTrue(vm.source.put("b", "source"))
        Process("stale", "kubectl", "exec", f"--namespace={self.namespace}", target.name, "--",
                "sh", "-c", put("/dev/a", "stale"))
        device = target.device("a").stat().st_rdev
        with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/inflight") as counts:
            wait_until("its write was sent", lambda: os.pread(counts.fileno(), 99, 0).split()[1] != b"0")
        self.assertTrue(vm.migration()["held"])

    def test_an_idle_vm_moves_and_comes_straight_back(self) -> None:
        vm = self.start()
        for node, word in [("h2", "there"), ("h1", "back")]:
            source, target = vm.source, vm.launcher(node).running()
            self.assertTrue(target.put("a", word))
            self.assertFalse(source.put("b", "late"))
            self.assertEqual([self.owner("a"), self.owner("b")], [node, node])
            # Its source runs on, so Kubernetes keeps that node's VolumeAttachments.
            vm.report_arrival(target)
        self.assertTrue(vm.source.has("a", "back"))

    def test_a_retry_has_devices_of_its_own_and_no_dead_write_lands(self) -> None:
        vm = self.start()
        first = vm.launcher("h2").running()
        self.hold_a_write(vm, first)
        attempt = vm.migration()
        # It comes first, so that the VolumeAttachments stay.
        second = vm.launcher("h2")
        second.waits_with("last migration has yet to end")
        vm.report_failure(first)
        second.running()
        self.assertEqual(vm.migration(attempt["id"])["state"], "aborted")
        self.assertNotEqual(vm.migration()["generation"], attempt["generation"])
        self.assertTrue(second.put("b", "second") and second.has("a", "first"))
        self.assertFalse(first.put("a", "late"))

    def test_a_target_with_a_held_write_can_be_deleted(self) -> None:
        vm = self.start()
        target = vm.launcher("h2").running()
        self.hold_a_write(vm, target)
        migration = vm.migration()
        target.delete()
        self.assertEqual(vm.migration(migration["id"])["state"], "aborted")
        self.assertTrue(vm.source.has("a", "first") and vm.source.put("a", "on"))

    def test_a_source_that_has_lost_its_disks_takes_its_memory_to_no_other_target(self) -> None:
        vm = self.start()
        first = vm.launcher("h2").running()
        self.assertTrue(first.put("a", "saved"))
        vm.report_failure(first)
        first.exit()
        second = vm.launcher("h2")
        second.waits_with("restart the VM")
        self.assertEqual(second.phase(), "Pending")
        for pod in [vm.source, second]:
            pod.delete()
        self.assertTrue(Vm(self, "restarted", "h1", ["a", "b"]).source.running().has("a", "saved"))

    def test_a_target_gets_no_disk_that_its_source_lacks(self) -> None:
        vm = self.start()
        target = vm.launcher("h2", ["a", self.claim("new")])
        target.waits_with("Baton says")
        self.assertIsNone(self.owner("new"))
        self.assertTrue(vm.source.put("a", "on"))

    def test_a_disk_is_plugged_in_only_after_a_migration(self) -> None:
        vm = self.start()
        target = vm.launcher("h2").running()
        vm.list_claims(["a", "b", self.claim("c")])
        plug = vm.hot_plug_pod(["c"])
        plug.waits_with("is under way")
        vm.report_failure(target)
        self.assertTrue(plug.running().put("c", "plugged"))

    def test_plugged_disks_outlive_their_pods_until_they_are_unplugged(self) -> None:
        vm = self.start()
        disks = [self.claim("shared"), self.claim("own", "ReadWriteOnce"), self.claim("files", "ReadWriteOnce", "ext4")]
        vm.list_claims(["a", "b", *disks])
        first = vm.hot_plug_pod(disks).running()
        # As KubeVirt's handler gives them to the launcher.
        nodes = {it: ROOT / f"{self.namespace}-{it}" for it in ["shared", "own"]}
        for claim, node in nodes.items():
            os.mknod(node, 0o60600, first.device(claim).stat().st_rdev)
        image = first.folder / f"volumes/kubernetes.io~csi/{self.volume('files')}/mount/disk.img"
        tree = ROOT / f"{self.namespace}-files"
        tree.mkdir()
        image.touch()
        # Kubelet does not unstage a file system of which it sees another mount.
        run("mount", "--bind", image.parent, tree)
        held = self.enterContext((tree / "disk.img").open())
        run("umount", "--lazy", tree)

        def assert_usable(word: str) -> None:
            for path in [*nodes.values(), f"/proc/{os.getpid()}/fd/{held.fileno()}"]:
                self.assertTrue(can_put(path, word), path)

        second = vm.hot_plug_pod(disks, unused=tuple(disks)).running()
        first.delete()
        assert_usable("replaced")
        second.delete()
        wait_until("the VolumeAttachments went", lambda: not any(map(self.is_requested, disks)))
        # The attacher has heard of that by the time it serves a later pod.
        Pod(self, "later", "h1", [self.claim("other")]).running()
        assert_usable("evicted")
        third = vm.hot_plug_pod(disks).running()
        self.assertTrue(third.has("shared", "evicted") and third.has("own", "evicted"))
        assert_usable("again")

        held.close()
        vm.list_claims(["a", "b"])
        third.delete()
        wait_until("they were detached", lambda: not any(map(self.owner, disks)))
        Pod(self, "stranger", "h1", [self.claim(f"new{it}") for it in range(3)]).running()
        self.assertFalse(any(can_put(node, "unplugged") for node in nodes.values()))
        self.assertTrue(vm.source.put("a", "on"))
