"""Nova's evacuation and rebuild of a server."""

import os
import sqlite3
import unittest
import uuid
from contextlib import closing
from pathlib import Path

from tests.cloud import Attachment, Cloud
from tests.load import writes


def setUpModule():
    global cloud
    cloud = Cloud(os.environ["BATON"], os.environ["BATON_TEST_LOG"])
    unittest.addModuleCleanup(cloud.close)


def reserve(volume, vm):
    body = {"attachment": {"volume_uuid": volume, "instance_uuid": vm}}
    return cloud.cinder("POST", "attachments", body)["attachment"]["id"]


def connect(reservation, host):
    body = {"attachment": {"connector": {"host": host}}}
    return Attachment(cloud, cloud.cinder("PUT", f"attachments/{reservation}", body))


def set_status(volume, status):
    """Only a call that needs Glance would set this one."""
    with closing(sqlite3.connect(Path(cloud._folder.name, "cinder.sqlite"), timeout=60)) as db, db:
        db.execute("update volumes set status = ? where id = ?", (status, volume))


class Rebuilds(unittest.TestCase):
    def test_a_vm_is_evacuated_though_a_hot_plug_has_left_a_connection(self):
        root, data, vm = cloud.volume(), cloud.volume(), str(uuid.uuid4())
        old = cloud.attach(root, "h1", vm)
        name = cloud.baton("GET", f"volumes/volume-{root}")["attachment"]
        leftover = {"name": "leftover", "attachment": name, "host": "h1"}
        cloud.baton("POST", f"volumes/volume-{data}/connections", leftover)
        reservation = reserve(root, vm)
        old.delete()
        self.assertTrue(writes(connect(reservation, "h2").uri))

    def test_cinder_lets_go_of_a_volume_that_it_has_reimaged(self):
        root, data, vm = cloud.volume(), cloud.volume(), str(uuid.uuid4())
        reserved = {}
        for volume, old in [(it, cloud.attach(it, "h1", vm)) for it in (data, root)]:
            reserved[volume] = reserve(volume, vm)
            old.delete()
        set_status(root, "downloading")
        connector = {"connector": {"host": "h3"}}
        lent = cloud.act(root, "os-initialize_connection", connector)["connection_info"]["data"]["uri"]
        self.assertTrue(writes(lent))
        cloud.act(root, "os-terminate_connection", connector)
        set_status(root, "reserved")
        self.assertFalse(writes(lent))
        self.assertTrue(all(writes(connect(it, "h1").uri) for it in reserved.values()))

    def test_cinder_is_not_told_that_it_may_skip_zeros(self):
        """It would, when it reimages a used volume from a snapshot."""
        pools = cloud.cinder("GET", "scheduler-stats/get_pools?detail=True")["pools"]
        self.assertEqual([it["capabilities"]["sparse_copy_volume"] for it in pools], [False, False])
