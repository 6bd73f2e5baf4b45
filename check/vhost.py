"""A small vhost-user-blk front end: one split ring with indirect descriptors, as Linux uses."""

import asyncio
import contextlib
import mmap
import os
import socket
import struct
from collections.abc import Sequence

from .payload import SECTOR

Answer = tuple[str, bytes]

_SET_OWNER, _GET_FEATURES, _SET_FEATURES, _SET_MEM_TABLE = 3, 1, 2, 5
_SET_NUM, _SET_ADDR, _SET_BASE, _SET_KICK, _SET_CALL = 8, 9, 10, 12, 13
_FEATURES = 1 << 32 | 1 << 28 | 1 << 14 | 1 << 13  # Version 1, indirect descriptors, zeroing and discard.
_KINDS = {"read": 0, "write": 1, "trim": 11, "zero": 13}
_STATUSES = {0: "ok", 1: "EIO", 2: "ENOTSUP"}
_NEXT, _WRITABLE, _INDIRECT = 1, 2, 4
_DESCRIPTOR, _HEADER = struct.Struct("<QIHH"), struct.Struct("<III")

# The guest's memory has the ring, and then a slot for each of its descriptors. Only what is used takes room.
_RING_SIZE, _SEGMENT_BYTES, _SEGMENTS = 16, 256 << 10, 126
_AVAILABLE, _USED, _SLOTS, _MAPPED_AT = 4096, 8192, 12288, 1 << 40
_REQUEST, _STATUS, _DATA = 2048, 2064, 4096  # Within a slot, after its table of descriptors.
_SLOT_BYTES = _DATA + _SEGMENTS * _SEGMENT_BYTES
_MEMORY_BYTES = _SLOTS + _RING_SIZE * _SLOT_BYTES


async def connect(path: str) -> "Connection | None":
    """Returns None if the export isn't there."""
    connection = Connection()
    with contextlib.ExitStack() as undo, contextlib.suppress(OSError):
        undo.callback(connection.close)
        await connection.start(path)
        undo.pop_all()
        return connection
    return None


class Connection:
    """It is used as an NBD connection is."""

    def __init__(self) -> None:
        self.is_open = True
        self._loop, self._socket = asyncio.get_running_loop(), socket.socket(socket.AF_UNIX)
        self._file, self._kick, self._call = os.memfd_create("guest"), os.eventfd(0), os.eventfd(0)
        os.ftruncate(self._file, _MEMORY_BYTES)
        self._memory = mmap.mmap(self._file, _MEMORY_BYTES)
        self._words = memoryview(self._memory).cast("H")  # Each is read or written at once.
        self._free, self._sent, self._answered = list(range(_RING_SIZE)), 0, 0
        self._waiting: dict[int, tuple[asyncio.Future[Answer], int]] = {}

    async def start(self, path: str) -> None:
        self._socket.setblocking(False)
        await self._loop.sock_connect(self._socket, path)
        self._send(_SET_OWNER)
        self._send(_SET_FEATURES, struct.pack("<Q", _FEATURES))
        self._send(_SET_MEM_TABLE, struct.pack("<IIQQQQ", 1, 0, 0, _MEMORY_BYTES, _MAPPED_AT, 0), [self._file])
        self._send(_SET_NUM, struct.pack("<II", 0, _RING_SIZE))
        self._send(_SET_BASE, bytes(8))
        self._send(_SET_ADDR, struct.pack("<8xQQQ8x", _MAPPED_AT, _MAPPED_AT + _USED, _MAPPED_AT + _AVAILABLE))
        self._send(_SET_CALL, bytes(8), [self._call])
        self._send(_SET_KICK, bytes(8), [self._kick])
        self._send(_GET_FEATURES)  # Its reply shows that the others have been taken.
        left = _HEADER.size + 8
        while left:
            if not (piece := await self._loop.sock_recv(self._socket, left)):
                raise ConnectionResetError
            left -= len(piece)
        self._loop.add_reader(self._socket, self.close)
        self._loop.add_reader(self._call, self._reap)

    async def request(self, op: str, offset: int, length: int, data: bytes = b"", fua: bool = False) -> Answer:
        """The device has no cache, so every write is as if it had `fua`."""
        if not self.is_open:
            return "closed", b""
        head, read_bytes = self._free.pop(), length if op == "read" else 0
        slot = _SLOTS + head * _SLOT_BYTES
        if op in ("trim", "zero"):
            data = struct.pack("<QII", offset // SECTOR, length // SECTOR, op == "zero")
        struct.pack_into("<I4xQB", self._memory, slot + _REQUEST, _KINDS[op], offset // SECTOR, 255)
        self._memory[slot + _DATA : slot + _DATA + len(data)] = data
        size, flags = (read_bytes, _NEXT | _WRITABLE) if read_bytes else (len(data), _NEXT)
        chain = [
            (_REQUEST, 16, _NEXT),
            *((_DATA + at, min(size - at, _SEGMENT_BYTES), flags) for at in range(0, size, _SEGMENT_BYTES)),
            (_STATUS, 1, _WRITABLE),
        ]
        for index, (at, count, flags) in enumerate(chain):
            _DESCRIPTOR.pack_into(self._memory, slot + index * _DESCRIPTOR.size, slot + at, count, flags, index + 1)
        _DESCRIPTOR.pack_into(self._memory, head * _DESCRIPTOR.size, slot, len(chain) * _DESCRIPTOR.size, _INDIRECT, 0)
        answer: asyncio.Future[Answer] = self._loop.create_future()
        self._waiting[head] = answer, read_bytes
        self._words[_AVAILABLE // 2 + 2 + self._sent % _RING_SIZE] = head
        self._sent += 1
        self._words[_AVAILABLE // 2 + 1] = self._sent & 0xFFFF
        os.eventfd_write(self._kick, 1)
        return await asyncio.shield(answer)

    def close(self, result: str = "closed") -> None:
        if not self.is_open:
            return
        self.is_open = False
        self._loop.remove_reader(self._socket)
        self._loop.remove_reader(self._call)
        self._socket.close()
        self._words.release()
        self._memory.close()
        for file in self._file, self._kick, self._call:
            os.close(file)
        for answer, _ in self._waiting.values():
            answer.set_result((result, b""))

    def _send(self, kind: int, body: bytes = b"", files: Sequence[int] = ()) -> None:
        socket.send_fds(self._socket, [_HEADER.pack(kind, 1, len(body)) + body], files)

    def _reap(self) -> None:
        os.eventfd_read(self._call)
        while self._answered & 0xFFFF != self._words[_USED // 2 + 1]:
            (head,) = struct.unpack_from("<I", self._memory, _USED + 4 + 8 * (self._answered % _RING_SIZE))
            if head not in self._waiting:
                return self.close("garbled")
            (answer, length), slot = self._waiting.pop(head), _SLOTS + head * _SLOT_BYTES
            result = _STATUSES.get(self._memory[slot + _STATUS], "garbled")
            answer.set_result((result, self._memory[slot + _DATA : slot + _DATA + length]))
            self._answered += 1
            self._free.append(head)
