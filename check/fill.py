"""An image that is copied in, and so takes new space all the time.

A node puts such writes straight in fresh units, past its log. None of them may land on data, before
a crash or after it.
"""

import asyncio
import contextlib

from .guest import Guest
from .loads import BULK
from .vm import create_and_attach


class Fill:
    think_s = 0

    def __init__(self, name, mib, host, rng, *, api, recorder, load=BULK):
        self.load = load
        self.name, self.rng, self.recorder, self.tasks = name, rng, recorder, None
        self.disks = [load.disk(f"{name}-{index}", mib // 2, rng) for index in range(2)]
        self.seconds = mib / load.mib_s
        self._api, self._host, self._guest = api, host, None

    async def boot(self):
        self._guest = await create_and_attach(self, self._host, self._api)

    @contextlib.asynccontextmanager
    async def writing(self):
        async with asyncio.TaskGroup() as self.tasks:
            self._guest.may_write = True
            self._guest.start()
            yield
            self._guest.stop()

    async def read_back(self):
        await Guest(self, 0, self._guest.exports).sweep("read")

    async def until_refused(self):
        """Gives up after a while, and leaves it to the judge to say that there was room."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._guest.has_lacked_room.wait(), 60)
