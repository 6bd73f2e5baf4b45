"""Where a VM's disks go, on a cluster that has a choice."""

import os
import unittest
import uuid

from tests.cloud import Cloud, wait_until
from tests.load import Disk, count_on


class Placement(unittest.TestCase):
    def test_a_new_disk_joins_the_nodes_of_its_vms_first(self) -> None:
        cloud = Cloud(os.environ["BATON"], os.environ["BATON_TEST_LOG"], nodes=6)
        self.addCleanup(cloud.close)

        def nodes(volume: str) -> set[str]:
            return {it["node"] for it in cloud.baton("GET", f"volumes/volume-{volume}")["replicas"]}

        vm, root, data = str(uuid.uuid4()), cloud.volume(), cloud.volume()
        first = nodes(root)
        self.assertNotEqual(nodes(data), first)
        cloud.attach(root, "h1", vm)
        uri = cloud.attach(data, "h1", vm).uri
        disk = Disk().run(uri)
        wait_until("the disks were together", lambda: nodes(data) == first)
        self.assertEqual(disk.pause(), count_on(uri))
        self.assertEqual(nodes(root), first)
