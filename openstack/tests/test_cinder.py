"""Cinder's HTTP API drives a real cluster. One VM's checked load runs through all of it."""

import os
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.cloud import CAPACITY_GIB, Cloud, Refused, wait_until
from tests.libvirt import DESTROYED, MIGRATED
from tests.load import Disk, count_on, writes

GIB = 1 << 30


def setUpModule():
    global cloud
    cloud = Cloud(os.environ["BATON"], os.environ["BATON_TEST_LOG"])
    unittest.addModuleCleanup(cloud.close)
    bystander = cloud.attach(cloud.volume(), "h1")
    disk = Disk().run(bystander.uri)
    unittest.addModuleCleanup(
        lambda: unittest.TestCase().assertEqual(disk.pause(), count_on(bystander.uri)))


def in_baton(volume):
    return cloud.baton("GET", f"volumes/volume-{volume}")


def names(collection):
    return [it["name"] for it in cloud.baton("GET", f"{collection}?limit=1000")["items"]]


def attachment_of(vm):
    """Its volumes are of the project in which the tests make them."""
    return f"{vm}.admin"


def leave_behind(volume, vm, host):
    """What remains if Cinder's volume service dies before it has recorded Baton's answer."""
    body = {"name": "leftover", "attachment": attachment_of(vm), "host": host}
    return cloud.baton("POST", f"volumes/volume-{volume}/connections", body)["export"]


class Volumes(unittest.TestCase):
    def test_capacity_is_what_volumes_can_hold(self):
        pool = cloud.cinder("GET", "scheduler-stats/get_pools?detail=true")["pools"][0]
        total, free = (pool["capabilities"][f"{it}_capacity_gb"] for it in ("total", "free"))
        self.assertTrue(0.5 * CAPACITY_GIB < free <= total <= CAPACITY_GIB, pool)

    def test_a_volume_is_created_extended_and_deleted(self):
        volume = cloud.volume()
        cloud.act(volume, "os-extend", {"new_size": 2})
        cloud.wait_for("volume", volume, "available")
        attachment = cloud.attach(volume, "h1")
        self.assertEqual([writes(attachment.uri, at * GIB) for at in (1, 2)], [True, False])
        attachment.delete()
        self.assertFalse(writes(attachment.uri))
        cloud.delete("volume", volume)
        self.assertNotIn(f"volume-{volume}", names("volumes"))

    def test_a_volume_is_extended_while_it_is_written(self):
        volume = cloud.volume()
        attachment = cloud.attach(volume, "h1")
        disk = Disk().run(attachment.uri)
        cloud.act(volume, "os-extend", {"new_size": 2})
        cloud.wait_for("volume", volume, "in-use")
        self.assertTrue(writes(attachment.uri, GIB))
        self.assertEqual(disk.pause(), count_on(attachment.uri))

    def test_snapshots_clones_and_reverts_are_of_one_instant_during_their_call(self):
        volume = cloud.volume()
        attachment = cloud.attach(volume, "h1")
        disk = Disk().run(attachment.uri)
        before = disk.count
        snapshot = cloud.create("snapshot", volume_id=volume, force=True)
        between = disk.count
        copy = cloud.volume(source_volid=volume)
        after = disk.count
        disk.pause()

        restored = cloud.attach(cloud.volume(size=2, snapshot_id=snapshot), "h2")
        in_snapshot = count_on(restored.uri)
        self.assertTrue(before <= in_snapshot <= between + 1)
        self.assertTrue(writes(restored.uri, GIB))
        self.assertTrue(between <= count_on(cloud.attach(copy, "h2").uri) <= after + 1)

        attachment.delete()
        cloud.act(volume, "revert", {"snapshot_id": snapshot})
        cloud.wait_for("volume", volume, "available")
        attachment = cloud.attach(volume, "h1")
        self.assertEqual(count_on(attachment.uri), in_snapshot)

        attachment.delete()
        cloud.delete("snapshot", snapshot)
        cloud.delete("volume", volume)
        self.assertEqual(names("snapshots"), [])
        self.assertEqual(count_on(restored.uri), in_snapshot)

    def test_an_attachment_that_fails_leaves_nothing_behind(self):
        # These agents present no devices, which Baton finds once it has attached the volume.
        volume = cloud.volume(volume_type="devices")
        for host in ("h1", "nowhere"):
            self.assertRaises(Refused, cloud.attach, volume, host)
            self.assertIsNone(in_baton(volume)["attachment"])

    def test_a_leftover_connection_is_in_nobodys_way(self):
        volume = cloud.volume()
        leftover = leave_behind(volume, str(uuid.uuid4()), "h1")
        attachment = cloud.attach(volume, "h1")
        self.assertEqual([writes(leftover), writes(attachment.uri)], [False, True])
        attachment.delete()
        leave_behind(volume, str(uuid.uuid4()), "h2")
        cloud.delete("volume", volume)

    def test_cinder_itself_can_borrow_a_volume_unless_a_vm_has_it(self):
        volume, connector = cloud.volume(), {"connector": {"host": "h3"}}
        lent = cloud.act(volume, "os-initialize_connection", connector)["connection_info"]
        self.assertTrue(writes(lent["data"]["uri"]))
        cloud.act(volume, "os-terminate_connection", connector)
        self.assertIsNone(in_baton(volume)["attachment"])

        attachment = cloud.attach(volume, "h1")
        self.assertRaises(Refused, cloud.act, volume, "os-initialize_connection", connector)
        cloud.act(volume, "os-terminate_connection", connector)
        self.assertTrue(writes(attachment.uri))


class Migrations(unittest.TestCase):
    """Each begins with a VM that is writing to three disks on h1."""

    def setUp(self):
        self.vm = str(uuid.uuid4())
        self.volumes = [cloud.volume() for _ in range(3)]
        self.source = [cloud.attach(volume, "h1", self.vm) for volume in self.volumes]
        self.disks = [Disk().run(attachment.uri) for attachment in self.source]

    def arrive(self, host, volumes=None):
        return [cloud.attach_destination(it, host, self.vm) for it in volumes or self.volumes]

    def pause(self):
        return [disk.pause() for disk in self.disks]

    def leave(self) -> None:
        self.pause()
        cloud.libvirt.end([it.uri for it in self.source], MIGRATED)

    def resume(self, attachments):
        for disk, attachment in zip(self.disks, attachments, strict=True):
            disk.run(attachment.uri)

    def assert_settled_on(self, host, attachments):
        self.assertEqual(self.pause(), [count_on(it.uri) for it in attachments])
        self.assertEqual([in_baton(it)["owner"] for it in self.volumes], [host] * len(self.volumes))
        vm = cloud.baton("GET", f"attachments/{attachment_of(self.vm)}")
        self.assertIsNone(vm["migration"])
        self.assertEqual([it["host"] for it in vm["connections"]], [host] * len(self.volumes))

    def test_the_first_write_to_one_disk_fences_the_source_from_all(self):
        destination = self.arrive("h2")
        self.leave()
        self.assertTrue(writes(destination[1].uri))
        self.assertFalse(any(writes(it.uri) for it in self.source))
        self.resume(destination)
        for attachment in self.source:
            attachment.delete()
        self.assert_settled_on("h2", destination)

    def test_a_write_may_come_before_the_other_disks_arrive(self):
        destination = self.arrive("h2", self.volumes[:1])
        self.leave()
        self.assertTrue(writes(destination[0].uri))
        self.assertFalse(any(writes(it.uri) for it in self.source))
        destination += self.arrive("h2", self.volumes[1:])
        self.resume(destination)
        for attachment in self.source:
            attachment.delete()
        self.assert_settled_on("h2", destination)

    def test_an_idle_vm_moves_there_and_back_with_all_of_its_calls_at_once(self):
        here = self.source
        with ThreadPoolExecutor() as threads:
            for host in ("h2", "h1"):
                there = list(threads.map(lambda it: self.arrive(host, [it])[0], self.volumes))
                self.pause()
                cloud.libvirt.end([it.uri for it in here], MIGRATED)
                list(threads.map(lambda it: it.delete(), here))
                self.assertFalse(any(writes(it.uri) for it in here))
                self.resume(here := there)
        self.assert_settled_on("h1", here)

    def test_a_rollback_leaves_the_source_undisturbed(self):
        for volumes in (self.volumes, self.volumes[1:2]):
            destination = self.arrive("h2", volumes)
            destination[0].delete()
            self.assertFalse(any(writes(it.uri) for it in destination))
            for attachment in destination[1:]:
                attachment.delete()
        self.assert_settled_on("h1", self.source)

    def test_a_vm_that_runs_at_both_ends_loses_nothing(self) -> None:
        destination = self.arrive("h2")
        self.disks[2].wait_for_writes()
        with ThreadPoolExecutor() as threads:
            stale = threads.submit(writes, destination[1].uri, 0)
            self.assertRaises(TimeoutError, stale.result, 2)
            for attachment in destination:
                attachment.delete()
            self.assertFalse(stale.result())
        self.assert_settled_on("h1", self.source)

    def test_a_source_that_went_on_and_then_ended_is_not_taken_for_one_that_moved(self) -> None:
        volume, vm = cloud.volume(), str(uuid.uuid4())
        source = cloud.attach(volume, "h1", vm)
        cloud.attach_destination(volume, "h2", vm)
        self.assertTrue(writes(source.uri))
        cloud.libvirt.end([source.uri], DESTROYED)
        self.assertRaises(Refused, source.delete)
        self.assertEqual(in_baton(volume)["owner"], "h1")
        self.assert_settled_on("h1", self.source)

    def test_after_a_rollback_that_came_too_late_the_source_needs_new_attachments(self):
        destination = self.arrive("h2")
        self.leave()
        self.resume(destination)
        self.pause()
        for attachment in destination:
            attachment.delete()
        self.assertFalse(any(writes(it.uri) for it in self.source))
        refreshed = []
        for volume, attachment in zip(self.volumes, self.source):
            attachment.delete()
            refreshed.append(cloud.attach(volume, "h1", self.vm))
        self.resume(refreshed)
        self.assert_settled_on("h1", refreshed)

    def test_a_migration_that_cinder_never_heard_of_makes_way_for_the_next(self):
        leftover = leave_behind(self.volumes[2], self.vm, "h3")
        destination = self.arrive("h2")
        self.assertFalse(writes(leftover))
        self.leave()
        self.resume(destination)
        for attachment in self.source:
            attachment.delete()
        self.assert_settled_on("h2", destination)

    def test_the_first_disk_can_be_unplugged_after_a_move(self):
        destination = self.arrive("h2")
        self.leave()
        for attachment in self.source:
            attachment.delete()
        del self.disks[0], self.volumes[0]
        self.resume(destination[1:])
        destination[0].delete()
        self.assertFalse(writes(destination[0].uri))
        self.assert_settled_on("h2", destination[1:])

    def test_a_vm_is_evacuated_from_a_dead_host(self):
        doomed = self.arrive("h3")
        self.leave()
        for attachment in self.source:
            attachment.delete()
        self.resume(doomed)
        self.pause()
        cloud.kill("h3")
        for attachment in doomed:
            attachment.delete()
        rescued = [cloud.attach(volume, "h2", self.vm) for volume in self.volumes]
        self.resume(rescued)
        cloud.revive("h3")
        wait_until("h3 was back", lambda: cloud.baton("GET", "hosts/h3")["up"])
        self.assertFalse(any(writes(it.uri) for it in doomed))
        self.assert_settled_on("h2", rescued)

    def test_a_migration_goes_through_the_loss_of_a_node_and_of_the_controller(self):
        destination = self.arrive("h2", self.volumes[:1])
        node = in_baton(self.volumes[0])["target"]
        cloud.kill(node)
        cloud.kill("c1")
        with ThreadPoolExecutor() as threads:
            rest = threads.submit(self.arrive, "h2", self.volumes[1:])
            self.leave()
            cloud.revive("c1")
            destination += rest.result()
        self.resume(destination)
        for attachment in self.source:
            attachment.delete()
        cloud.revive(node)
        self.assert_settled_on("h2", destination)
        wait_until("all was well", lambda: cloud.baton("GET", "status")["degraded"]["count"] == 0)
