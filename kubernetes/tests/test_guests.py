"""Real guests that write without a pause, and whose launchers' libvirts alone say whether they have left."""

import socket
from concurrent.futures import ThreadPoolExecutor

from .guests import DISKS, Libvirt, Relay, count_on_disks
from .machine import ROOT, wait_until
from .scene import RUNTIME, Scene, Vm


class Guests(Scene):
    def setUp(self) -> None:
        super().setUp()
        self.vm = Vm(self, "vm", "h1", [self.claim(it) for it in DISKS])
        self.source = Libvirt(self.vm.source)
        self.source.boot()

    def prepare(self, node: str, is_root: bool = False) -> Libvirt:
        target = Libvirt(self.vm.launcher(node), is_root)
        self.source.counts_on()
        self.migration = self.vm.migration()
        self.assertTrue(self.migration["held"])
        return target

    def move(self, node: str) -> None:
        target = self.prepare(node)
        ran = self.source.migrate(target)
        self.assertEqual(ran.returncode, 0, ran.stderr)
        self.conclude(target)

    def conclude(self, target: Libvirt) -> None:
        target.counts_on()
        self.assertEqual(self.vm.migration(self.migration["id"])["state"], "switched")
        self.vm.report_arrival(target.pod)
        self.source.exit()
        self.vm.wait_for(self.migration, "finished")
        self.source = target
        target.counts_on()

    def assert_a_restart_has(self, synced: int) -> None:
        for pod in self.kubernetes.all("pods", self.namespace):
            self.kubernetes.delete("pods", pod["metadata"]["name"], self.namespace)
        found = count_on_disks(Vm(self, "restarted", "h2", DISKS).source.running())
        self.assertIn(found, [synced, synced + 1])

    def test_a_guest_moves_there_and_back_by_its_libvirts_word(self) -> None:
        self.move("h2")
        self.move("h1")

    def test_a_cancelled_migration_is_aborted_and_the_next_succeeds(self) -> None:
        target = self.prepare("h2")
        with ThreadPoolExecutor() as pool:
            migrating = pool.submit(self.source.migrate, target, "--bandwidth=1")
            wait_until("its memory was being copied", self.source.is_copying)
            self.source.virsh("domjobabort", "vm")
        self.assertNotEqual(migrating.result().returncode, 0)
        self.vm.report_failure(target.pod)
        self.vm.wait_for(self.migration, "aborted")
        self.source.virsh("migrate-setspeed", "vm", 1000)
        self.move("h2")

    def test_a_guest_writes_during_post_copy(self) -> None:
        target = self.prepare("h2", is_root=True)
        with ThreadPoolExecutor() as pool:
            pool.submit(self.source.migrate, target, "--postcopy", "--bandwidth=1", "--postcopy-bandwidth=1")
            wait_until("its memory was being copied", self.source.is_copying)
            self.source.virsh("migrate-postcopy", "vm")
            target.counts_on()
            self.assertEqual(target.state(), "running (post-copy)")
            self.source.virsh("migrate-setspeed", "vm", 1000, "--postcopy")
        self.conclude(target)
        # That launcher's libvirt is root's.
        self.move("h1")

    def test_a_guest_moves_though_a_storage_node_and_every_controller_die_meanwhile(self) -> None:
        target = self.prepare("h2")
        bystanders = [*self.driver.controllers.values(), *self.driver.plug_ins.values()]
        with ThreadPoolExecutor() as pool:
            migrating = pool.submit(self.source.migrate, target, "--bandwidth=1")
            wait_until("its memory was being copied", self.source.is_copying)
            node = self.storage.call("GET", f"volumes/{self.volume('a')}")["target"]
            self.storage.crash(node)
            self.addCleanup(self.storage.start, node)
            self.storage.crash("c1")
            for process in bystanders:
                process.kill()
            self.source.virsh("migrate-setspeed", "vm", 1000)
        self.assertEqual(migrating.result().returncode, 0)
        target.counts_on()
        self.storage.start("c1")
        for process in bystanders:
            process.start()
        self.conclude(target)

    def test_a_migration_whose_last_answer_is_lost_overwrites_nothing(self) -> None:
        target = self.prepare("h2")
        self.assertNotEqual(self.source.migrate(target, through=Relay(target).path).returncode, 0)
        self.assertTrue(target.state().startswith("running"), "it does not run twice")
        # KubeVirt believes the target, and pays the source no more heed.
        self.vm.report_arrival(target.pod)
        self.source.counts_on()
        self.source.virsh("destroy", "vm")
        self.source.exit()
        target.pod.waits_with("Restart the VM")
        self.assertTrue(self.vm.migration()["held"])
        self.assert_a_restart_has(self.source.synced())

    def test_a_departure_counts_though_a_restarted_agent_hears_of_it_late(self) -> None:
        target, relay = self.prepare("h2"), Relay(self.source)
        relay.path.rename(self.source.launchers_socket)
        self.storage.restart_agent("h1")
        wait_until("the new agent had found the guest", lambda: relay.has_told_of_vm)
        with relay.gate:
            self.assertEqual(self.source.migrate(target, "--undefinesource").returncode, 0)
            self.assertTrue(self.vm.migration()["held"])
        self.conclude(target)

    def test_a_departure_that_its_agent_has_missed_loses_nothing(self) -> None:
        target = self.prepare("h2")
        self.source.launchers_socket.unlink()
        self.storage.restart_agent("h1")
        self.assertEqual(self.source.migrate(target).returncode, 0)
        self.vm.report_arrival(target.pod)
        self.source.exit()
        target.pod.waits_with("Restart the VM")
        self.assert_a_restart_has(self.source.synced())

    def test_neighbours_neither_delay_a_departure_nor_borrow_it(self) -> None:
        hung, linked = (Vm(self, it, "h1", [self.claim(it)]) for it in ["hung", "linked"])
        listener = self.enterContext(socket.socket(socket.AF_UNIX))
        listener.bind(str(ROOT / "hung"))
        listener.listen()
        (ROOT / "hung").rename(hung.source.running().folder / RUNTIME / "virtqemud-sock")
        self.enterContext(listener.accept()[0])
        (linked.source.running().folder / RUNTIME / "virtqemud-sock").symlink_to(self.source.launchers_socket)
        for vm in [hung, linked]:
            vm.launcher("h2").running()
            self.assertTrue(vm.source.put(vm.name, "written"))
        self.move("h2")
        self.assertEqual([vm.migration()["held"] for vm in [hung, linked]], [True, True])
