"""A VM's I/O, in which every block that is read must be the last that was written there."""

import asyncio
import threading

from check import nbd, payload
from tests.cloud import wait_until

BLOCKS = 256
SECTORS = 8
BLOCK_BYTES = SECTORS * payload.SECTOR


def request(uri, op, offset, length, data=b""):
    """Makes one request, and returns (result, data)."""
    async def once():
        if not (connection := await nbd.connect(uri)):
            return "closed", b""
        try:
            return await connection.request(op, offset, length, data)
        finally:
            connection.close()

    return asyncio.run(once())


def writes(uri, offset=BLOCKS * BLOCK_BYTES):
    return request(uri, "write", offset, BLOCK_BYTES, bytes(BLOCK_BYTES))[0] == "ok"


def count_on(uri):
    """How many of a Disk's writes are there. They must be its first, with none missing."""
    result, data = request(uri, "read", 0, BLOCKS * BLOCK_BYTES)
    assert result == "ok", f"{uri}: {result}"
    count = max(writer for writer, _ in payload.identify(data, 0))
    assert data == b"".join(_block(count, block) for block in range(BLOCKS)), f"{uri} is wrong"
    return count


def _block(count, block):
    """Write n goes to block n % BLOCKS, and the first is 1."""
    last = count - (count - block) % BLOCKS
    return payload.make(last, block * SECTORS, SECTORS) if last > 0 else bytes(BLOCK_BYTES)


class Disk:
    """It is written to between `run` and `pause`, wherever its VM is. No request may fail."""

    def __init__(self):
        self.count = 0
        self._failure = None

    def run(self, uri):
        self._stop = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._load(uri)], daemon=True)
        self._thread.start()
        self.wait_for_writes()
        return self

    def wait_for_writes(self):
        goal = self.count + 10
        wait_until("the load made progress", lambda: self._failure or self.count >= goal)
        assert not self._failure, self._failure

    def pause(self):
        self.wait_for_writes()
        self._stop.set()
        self._thread.join()
        assert not self._failure, self._failure
        return self.count

    async def _load(self, uri):
        if not (connection := await nbd.connect(uri)):
            self._failure = f"{uri} is closed"
            return
        while not self._stop.is_set() and not self._failure:
            self._failure = await self._step(connection)
            await asyncio.sleep(0.002)
        connection.close()

    async def _step(self, connection):
        block = (self.count + 1) % BLOCKS
        at = block * BLOCK_BYTES
        result, found = await connection.request("read", at, BLOCK_BYTES)
        if (result, found) != ("ok", _block(self.count, block)):
            return f"block {block} is wrong after {self.count} writes ({result})"
        result, _ = await connection.request("write", at, BLOCK_BYTES, _block(self.count + 1, block))
        if result != "ok":
            return f"write {self.count + 1} got {result}"
        self.count += 1
        return None
