"""Stands in for every host's libvirt, as far as an agent asks it. It knows only guests that have ended."""

import contextlib
import socket
import socketserver
import struct
import threading
import uuid
from pathlib import Path

PROGRAM = 0x20008086
GET_XML, GET_STATE, LIST_DOMAINS, LIFECYCLE_EVENT = 14, 212, 273, 318
REPLY, MESSAGE = 1, 2
STOPPED = 5
# Each as the detail of an event, and as the reason for a state.
MIGRATED, DESTROYED = (3, 4), (1, 2)


def _words(*words: int) -> bytes:
    return struct.pack(f">{len(words)}I", *words)


def _string(text: str) -> bytes:
    return _words(len(text)) + text.encode() + bytes(-len(text) % 4)


class Libvirt(socketserver.ThreadingUnixStreamServer):
    daemon_threads = True

    def __init__(self, path: Path) -> None:
        super().__init__(str(path), socketserver.BaseRequestHandler)
        self.uri = f"qemu:///system?socket={path}"
        self._lock = threading.Lock()
        self._agents: list[socket.socket] = []
        self._domains: dict[bytes, dict[int, bytes]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def end(self, exports: list[str], how: tuple[int, int]) -> None:
        """The guest that had these disks has ended on their host."""
        disks = "".join(f"<disk><host socket='{it.partition('socket=')[2]}'/></disk>" for it in exports)
        xml = f"<domain><devices>{disks}</devices></domain>"
        domain, (detail, reason) = _string("") + uuid.uuid4().bytes + _words(0), how
        with self._lock:
            self._domains[domain] = {GET_XML: _string(xml), GET_STATE: _words(STOPPED, reason)}
            for agent in self._agents:
                _send(agent, LIFECYCLE_EVENT, MESSAGE, _words(0) + domain + _words(STOPPED, detail))

    def finish_request(self, request: object, _: object) -> None:
        assert isinstance(request, socket.socket)
        with contextlib.suppress(OSError), request.makefile("rb") as calls:
            while header := calls.read(28):
                length, _, _, procedure, *_ = struct.unpack(">7I", header)
                domain = calls.read(length - 28)[:-4]
                with self._lock:
                    answer = self._domains.get(domain, {}).get(procedure, _words(0))
                    if procedure == LIST_DOMAINS:
                        answer = _words(len(self._domains)) + b"".join(self._domains)
                        self._agents.append(request)
                    _send(request, procedure, REPLY, answer)


def _send(agent: socket.socket, procedure: int, kind: int, body: bytes) -> None:
    with contextlib.suppress(OSError):
        agent.sendall(_words(28 + len(body), PROGRAM, 1, procedure, kind, 0, 0) + body)
