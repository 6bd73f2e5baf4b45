"""What the driver makes of answers that are not final. The test plays the API."""

import json
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace
from unittest import mock

from cinder import objects
from cinder.volume import configuration
from oslo_config import cfg

objects.register_all()

from baton_cinder.client import BatonError  # noqa: E402
from baton_cinder.driver import OPTIONS, BatonDriver  # noqa: E402

GIB = 1 << 30
UNAVAILABLE = 503, {"code": "unavailable", "message": "no answer", "retryable": True}
DENIED = 401, {"code": "unauthorized", "message": "no such token", "retryable": False}
GONE = 404, {"code": "not_found", "message": "no such volume", "retryable": False}
NO_ROOM = 507, {"code": "no_room", "message": "the nodes are full", "retryable": False}


class Answers(unittest.TestCase):
    def driver(self, answers: list[tuple[int, dict]], patience_s: int) -> BatonDriver:
        class Api(BaseHTTPRequestHandler):
            def answer(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body = answers.pop(0)
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            do_GET = do_PATCH = answer

        server = HTTPServer(("127.0.0.1", 0), Api)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        options = {"baton_api": [f"http://127.0.0.1:{server.server_port}"], "baton_patience_s": patience_s}
        for name, value in options.items():
            cfg.CONF.set_override(name, value, configuration.SHARED_CONF_GROUP)
        return BatonDriver(configuration=configuration.Configuration(OPTIONS, config_group="baton"))

    def test_an_extension_is_not_called_failed_while_it_may_yet_happen(self) -> None:
        """W291"""
        small, grown = ((200, {"id": 1, "size_bytes": it * GIB, "growing_to_bytes": None}) for it in (1, 2))
        for second_look in small, UNAVAILABLE:
            answers = [small, UNAVAILABLE, second_look, grown]
            self.driver(answers, patience_s=0).extend_volume(SimpleNamespace(name="disk"), 2)
            self.assertEqual(answers, [])

    def test_a_refusal_settles_nothing_about_an_earlier_unanswered_extension(self) -> None:
        """W346"""
        small, grown = ((200, {"id": 1, "size_bytes": it * GIB, "growing_to_bytes": None}) for it in (1, 2))
        for patience_s, between in (600, [DENIED, DENIED]), (0, [DENIED] * 3), (0, [small, NO_ROOM, small]):
            with self.subTest(between):
                answers = [small, UNAVAILABLE, *between, grown]
                self.driver(answers, patience_s).extend_volume(SimpleNamespace(name="disk"), 2)
                self.assertEqual(answers, [])

    def test_an_extension_fails_once_it_cannot_happen(self) -> None:
        small = 200, {"id": 1, "size_bytes": GIB, "growing_to_bytes": None}
        for rest in [DENIED, DENIED], [NO_ROOM, small], [UNAVAILABLE, GONE, GONE]:
            driver = self.driver([small, *rest], patience_s=600)
            self.assertRaises(BatonError, driver.extend_volume, SimpleNamespace(name="disk"), 2)

    def test_capacity_is_not_taken_from_a_controller_that_waits_for_reports(self) -> None:
        """W293"""
        node = {"mode": "active", "capacity_bytes": 3 * GIB, "used_bytes": 0}
        answers = [(200, {"waiting_for_reports": not up, "nodes": [{**node, "up": up}]}) for up in (False, True)]
        stats = self.driver(answers, patience_s=600).get_volume_stats(refresh=True)
        self.assertEqual(stats["free_capacity_gb"], 1)

    def test_no_server_is_connected_while_an_image_is_written(self) -> None:
        """W1121"""
        driver = self.driver([(200, {"id": 1, "size_bytes": GIB})], patience_s=0)
        volume = SimpleNamespace(name="v", size=1)

        def attach_meanwhile(*_args: object, **_kwargs: object) -> None:
            with ThreadPoolExecutor() as nova:
                nova.submit(driver.initialize_connection, volume, {"host": "h1"}).result()

        with mock.patch("cinder.volume.driver.BaseVD._copy_image_data_to_volume", attach_meanwhile):
            with self.assertRaisesRegex(BatonError, "still writing"):
                driver.copy_image_to_volume(None, volume, None, "image")
