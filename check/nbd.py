"""A small NBD client: fixed newstyle, simple replies, many requests in flight."""

import asyncio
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


async def connect(uri):
    """Returns a Connection, or None if the export isn't there."""
    parts = urlsplit(uri)
    name = unquote(parts.path[1:]).encode()
    try:
        reader, writer = await asyncio.open_unix_connection(
            parse_qs(parts.query)["socket"][0], limit=1 << 22)
    except OSError:
        return None
    try:
        if await _negotiate(reader, writer, name):
            return Connection(reader, writer)
    except (OSError, EOFError):
        pass
    writer.close()
    return None


async def _negotiate(reader, writer, name):
    await reader.readexactly(18)
    option = struct.pack(">I", len(name)) + name + struct.pack(">H", 0)
    writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", _OPTION_GO, len(option)) + option)
    while True:
        _, _, reply, length = _OPTION_REPLY.unpack(await reader.readexactly(_OPTION_REPLY.size))
        await reader.readexactly(length)
        if reply == _REPLY_ACK or reply & _REPLY_ERROR:
            return reply == _REPLY_ACK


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
