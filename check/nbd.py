"""A small NBD client: fixed newstyle, simple replies, many requests in flight; and block status."""

import asyncio
import contextlib
import errno
import itertools
import struct
from urllib.parse import parse_qs, unquote, urlsplit

COMMANDS = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6}

_OPTION_GO, _REPLY_ACK, _REPLY_ERROR = 7, 1, 1 << 31
_REQUEST, _REQUEST_MAGIC = struct.Struct(">IHHQQI"), 0x25609513
_REPLY, _REPLY_MAGIC = struct.Struct(">IIQ"), 0x67446698
_OPTION_REPLY = struct.Struct(">QIII")
_FUA = 1
_OPTION_STRUCTURED, _OPTION_CONTEXT, _REPLY_CONTEXT, _BLOCK_STATUS = 8, 10, 4, 7
_CHUNK, _CHUNK_MAGIC, _CHUNK_STATUS, _DONE = struct.Struct(">IHHQI"), 0x668E33EF, 5, 1


async def connect(uri):
    """Returns a Connection, or None if the export isn't there."""
    try:
        reader, writer, name = await _open(uri)
    except OSError:
        return None
    try:
        await _greet(reader, writer)
        if _REPLY_ACK in await _ask(reader, writer, _OPTION_GO, name + bytes(2)):
            return Connection(reader, writer)
    except (OSError, EOFError):
        pass
    writer.close()
    return None


async def flagged(uri, context, size, patience_s):
    """Returns (result, the [start, end] in bytes of each extent that has the context's flag)."""
    try:
        reader, writer, name = await _open(uri)
        with contextlib.closing(writer):
            async with asyncio.timeout(patience_s):
                await _greet(reader, writer)
                await _ask(reader, writer, _OPTION_STRUCTURED, b"")
                query = name + struct.pack(">I", 1) + _string(context)
                contexts = await _ask(reader, writer, _OPTION_CONTEXT, query)
                is_there = _REPLY_ACK in await _ask(reader, writer, _OPTION_GO, name + bytes(2))
                if not is_there or _REPLY_ACK not in contexts:
                    return "closed", []
                if _REPLY_CONTEXT not in contexts:
                    return "no such context", []
                return await _map(reader, writer, size)
    except TimeoutError:
        return "unanswered", []
    except (OSError, EOFError):
        return "closed", []


async def _map(reader, writer, size):
    at, extents = 0, []
    while at < size:
        writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, _BLOCK_STATUS, at, at, size - at))
        flags = 0
        while not flags & _DONE:
            magic, flags, kind, _, length = _CHUNK.unpack(await reader.readexactly(_CHUNK.size))
            if magic != _CHUNK_MAGIC:
                return "garbled", []
            body = await reader.readexactly(length)
            if kind not in (0, _CHUNK_STATUS):
                return f"error {body.hex()}", []
            for count, state in struct.iter_unpack(">II", body[4:]):
                extents += [[at, at + count]] * (state & 1)
                at += count
    return "ok", extents


def _string(text):
    return struct.pack(">I", len(text)) + text.encode()


async def _open(uri):
    parts = urlsplit(uri)
    reader, writer = await asyncio.open_unix_connection(
        parse_qs(parts.query)["socket"][0], limit=1 << 22)
    return reader, writer, _string(unquote(parts.path[1:]))


async def _greet(reader, writer):
    await reader.readexactly(18)
    writer.write(struct.pack(">I", 3))


async def _ask(reader, writer, option, data):
    """Returns the kinds of the replies."""
    writer.write(struct.pack(">8sII", b"IHAVEOPT", option, len(data)) + data)
    replies = []
    while True:
        _, _, reply, length = _OPTION_REPLY.unpack(await reader.readexactly(_OPTION_REPLY.size))
        await reader.readexactly(length)
        replies.append(reply)
        if reply == _REPLY_ACK or reply & _REPLY_ERROR:
            return replies


class Connection:
    def __init__(self, reader, writer):
        self.is_open = True
        self._writer = writer
        self._cookies = itertools.count()
        self._waiting = {}
        self._receiver = asyncio.create_task(self._receive(reader))

    async def request(self, op, offset, length, data=b"", fua=False):
        """Returns (result, data). The result is "ok", "closed", "garbled" or an errno's name."""
        if not self.is_open:
            return "closed", b""
        cookie, answer = next(self._cookies), asyncio.get_running_loop().create_future()
        self._waiting[cookie] = answer, length if op == "read" else 0
        flags = _FUA if fua else 0
        self._writer.write(
            _REQUEST.pack(_REQUEST_MAGIC, flags, COMMANDS[op], cookie, offset, length) + data)
        return await asyncio.shield(answer)

    def close(self, result="closed"):
        self.is_open = False
        self._writer.close()
        self._receiver.cancel()
        for answer, _ in self._waiting.values():
            answer.set_result((result, b""))
        self._waiting.clear()

    async def _receive(self, reader):
        try:
            while True:
                magic, error, cookie = _REPLY.unpack(await reader.readexactly(_REPLY.size))
                if magic != _REPLY_MAGIC or cookie not in self._waiting:
                    return self.close("garbled")
                answer, length = self._waiting[cookie]
                data = b"" if error else await reader.readexactly(length)
                if self._waiting.pop(cookie, None):
                    result = errno.errorcode.get(error, f"error {error}") if error else "ok"
                    answer.set_result((result, data))
        except (OSError, EOFError):
            self.close()
