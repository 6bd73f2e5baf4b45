"""A detach ends its own attachment's connection, and no other, whatever else has gone wrong."""

import contextlib
import os
import sqlite3
import subprocess
import tempfile
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cloud import Attachment, Cloud, Refused, wait_until
from tests.load import writes
from tests.test_outages import SLOW_S, RelayedCloud


def execute(cloud: Cloud, statement: str) -> None:
    with contextlib.closing(sqlite3.connect(Path(cloud._folder.name, "cinder.sqlite"), timeout=60)) as db, db:
        db.execute(statement)


def forget_names(cloud: Cloud) -> None:
    """Makes the records as the driver of 0.2.0 left them."""
    execute(cloud, "update volume_attachment set connector = json_remove(connector, '$.baton_connections')")


def reserve(cloud: Cloud, volume: str, vm: str) -> None:
    cloud.cinder("POST", "attachments", {"attachment": {"volume_uuid": volume, "instance_uuid": vm}})


def run_libvirts_hook(uri: str) -> None:
    """As libvirt does once the guest with that disk has migrated."""
    xml = f"<domain><devices><disk><source socket='{uri.split('socket=')[1]}'/></disk></devices></domain>"
    with tempfile.NamedTemporaryFile("w") as log:
        print("2026-05-01 10:00:00.000+0000: shutting down, reason=migrated", file=log, flush=True)
        subprocess.run([os.environ["BATON"], "host", "note-departure", log.name], input=xml, text=True, check=True)


class Detaches(unittest.TestCase):
    cloud: RelayedCloud

    @classmethod
    def setUpClass(cls) -> None:
        cls.cloud = RelayedCloud(os.environ["BATON"], os.environ["BATON_TEST_LOG"])
        cls.addClassCleanup(cls.cloud.close)

    def setUp(self) -> None:
        self.volume, self.vm = self.cloud.volume(), str(uuid.uuid4())
        self.attachment = self.cloud.attach(self.volume, "h1", self.vm)

    def overtake_a_detach(self) -> None:
        caught, go = threading.Event(), threading.Event()
        self.cloud.relay.before_gets = [lambda: (caught.set(), go.wait(SLOW_S))]
        with ThreadPoolExecutor() as threads:
            threads.submit(self.attachment.delete)
            wait_until("the first call was held", caught.is_set)
            self.attachment.delete()
            following = self.cloud.attach(self.volume, "h1")
            go.set()
        self.assertTrue(writes(following.uri), "a server has lost a volume that is in-use")

    def test_a_slow_detach_spares_the_next_attachment(self) -> None:
        self.overtake_a_detach()

    def test_a_slow_detach_of_an_old_record_spares_the_next_attachment(self) -> None:
        forget_names(self.cloud)
        self.overtake_a_detach()

    def upgrade_driver(self) -> None:
        forget_names(self.cloud)
        self.cloud.restart_cinder()

    def attach_again(self) -> Attachment:
        return self.cloud.attach_destination(self.volume, "h1", self.vm)

    def detach_at_once_with(self, second: Attachment) -> None:
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda it: it.delete(), [self.attachment, second]))
        self.assertFalse(writes(self.attachment.uri), "a detached volume can be written")

    def test_two_detaches_at_once_leave_no_writer(self) -> None:
        self.detach_at_once_with(self.attach_again())

    def test_two_detaches_of_old_records_at_once_leave_no_writer(self) -> None:
        second = self.attach_again()
        self.upgrade_driver()
        self.detach_at_once_with(second)

    def test_the_last_detach_leaves_no_writer_though_cinder_has_yet_to_delete_the_other_records(self) -> None:
        other = self.cloud.volume()
        old = [self.attachment, self.attach_again()]
        mixed = [self.cloud.attach(other, "h1", self.vm)]
        self.upgrade_driver()
        mixed.append(self.cloud.attach_destination(other, "h1", self.vm))
        # Each deletion fails in the database, after the driver has answered.
        execute(self.cloud, """create trigger late before update of deleted on volume_attachment
                               begin select raise(ignore); end""")
        self.addCleanup(execute, self.cloud, "drop trigger late")
        for first, last in (old, mixed):
            for _ in range(2):
                self.assertRaises(Refused, first.delete)
            self.assertTrue(writes(last.uri), "a repeat has ended another attachment")
            self.assertRaises(Refused, last.delete)
            self.assertFalse(writes(last.uri), "a detached volume can be written")

    def test_either_of_two_attachments_on_a_host_keeps_the_volume(self) -> None:
        forget_names(self.cloud)
        self.cloud.attach_destination(self.volume, "h1", self.vm).delete()
        self.assertTrue(writes(self.attachment.uri))
        second = self.cloud.attach_destination(self.volume, "h1", self.vm)
        self.attachment.delete()
        self.assertTrue(writes(second.uri))
        second.delete()
        self.assertFalse(writes(second.uri))

    def test_cinders_own_use_leaves_no_migration_though_a_reservation_is_stale(self) -> None:
        reserve(self.cloud, self.volume, self.vm)
        for verb in ("os-initialize_connection", "os-terminate_connection"):
            self.cloud.act(self.volume, verb, {"connector": {"host": "h3"}})
        self.assertIsNone(self.cloud.baton("GET", f"attachments/{self.vm}.admin")["migration"])
        self.assertTrue(writes(self.attachment.uri))

    def test_a_leftover_on_another_host_does_not_keep_a_server_from_moving(self) -> None:
        leftover = {"name": "leftover", "attachment": f"{self.vm}.admin", "host": "h2"}
        self.cloud.baton("POST", f"volumes/volume-{self.volume}/connections", leftover)
        self.assertTrue(writes(self.attachment.uri))
        reserve(self.cloud, self.volume, self.vm)
        self.attachment.delete()
        self.assertIsNone(self.cloud.baton("GET", f"volumes/volume-{self.volume}")["attachment"])

    def test_a_source_that_has_died_in_a_migration_is_detached(self) -> None:
        self.cloud.attach_destination(self.volume, "h2", self.vm)
        self.assertTrue(writes(self.attachment.uri))
        self.cloud.kill("h1")
        self.addCleanup(self.cloud.revive, "h1")
        self.attachment.delete()

    def test_a_source_is_detached_though_its_libvirt_cannot_say_that_the_guest_has_left(self) -> None:
        destination = self.cloud.attach_destination(self.volume, "h2", self.vm)
        self.assertTrue(writes(self.attachment.uri))
        run_libvirts_hook(self.attachment.uri)
        self.attachment.delete()
        self.assertTrue(writes(destination.uri))


class LostNodes(unittest.TestCase):
    def setUp(self) -> None:
        self.cloud = Cloud(os.environ["BATON"], os.environ["BATON_TEST_LOG"], nodes=6)
        self.addCleanup(self.cloud.close)
        self.volume, self.vm = self.cloud.volume(), str(uuid.uuid4())
        self.attachment = self.cloud.attach(self.volume, "h1", self.vm)

    def nodes(self, volume: str) -> set[str]:
        return {it["node"] for it in self.cloud.baton("GET", f"volumes/volume-{volume}")["replicas"]}

    def salvage_and_detach(self) -> None:
        kept, *lost = self.nodes(self.volume)
        for node in lost:
            self.cloud.kill(node)

        def is_salvaged() -> bool:
            with contextlib.suppress(Refused):
                body = {"node": kept, "accept_data_loss": True}
                return bool(self.cloud.baton("POST", f"volumes/volume-{self.volume}/salvage", body))
            return False

        wait_until("it was salvaged", is_salvaged)
        self.attachment.delete()
        self.assertEqual(self.cloud.baton("GET", "attachments")["items"], [])

    def test_a_salvaged_volume_is_detached(self) -> None:
        self.salvage_and_detach()

    def test_a_salvaged_volume_with_an_old_record_is_detached(self) -> None:
        forget_names(self.cloud)
        self.salvage_and_detach()

    def test_a_repeated_detach_of_an_old_record_waits_for_its_fence(self) -> None:
        forget_names(self.cloud)
        [connection] = self.cloud.baton("GET", f"attachments/{self.vm}.admin")["connections"]
        for node in sorted(self.nodes(self.volume))[:2]:
            self.cloud.kill(node)
        path = "volumes/{volume}/connections/{name}".format(**connection)
        self.assertRaises(Refused, self.cloud.baton, "DELETE", path)
        self.assertRaises(Refused, self.attachment.delete)

    def move_after_giving_up_a_volume(self, was_plugged: bool) -> None:
        own = self.nodes(self.volume)
        other = next(it for it in (self.cloud.volume() for _ in range(40)) if len(self.nodes(it) - own) >= 2)
        # As the driver does, without its patience.
        path = f"volumes/volume-{other}/connections"
        body = {"name": "failed", "attachment": f"{self.vm}.admin", "host": "h1"}
        if was_plugged:
            self.cloud.baton("POST", path, body)
        lost = sorted(self.nodes(other) - own)[:2]
        for node in lost:
            self.cloud.kill(node)
        self.assertRaises(Refused, self.cloud.baton, "POST", path, body)
        self.assertRaises(Refused, self.cloud.baton, "DELETE", f"{path}/failed")
        self.attachment.delete()
        self.assertTrue(writes(self.cloud.attach(self.volume, "h2", self.vm).uri))
        for node in lost:
            self.cloud.revive(node)
        wait_until("it had left", lambda: len(self.cloud.baton("GET", "attachments")["items"]) == 1)
        self.assertTrue(writes(self.cloud.attach(other, "h2", self.vm).uri))

    def test_a_server_moves_though_a_hot_plug_of_an_unavailable_volume_has_failed(self) -> None:
        self.move_after_giving_up_a_volume(was_plugged=False)

    def test_a_server_moves_though_an_unavailable_volume_is_being_unplugged(self) -> None:
        self.move_after_giving_up_a_volume(was_plugged=True)
