"""A VM that migrates without end, in every way that the documents allow.

Its attachment is turn 0, and each migration's destination is the next turn.
"""

import asyncio
import contextlib

from .guest import Guest
from .payload import SECTOR

HELD_SHARE = 0.3  # Of the moves, those that take the default, and hold the destination's writes.


async def create_and_attach(vm, host, api):
    """Returns the guest of turn 0, on new volumes."""
    for disk in vm.disks:
        volume = await api.require(
            "POST", "/volumes", {"name": disk.name, "size_bytes": disk.sectors * SECTOR})
        vm.recorder.add("created", name=disk.name, id=volume["id"])
        vm.recorder.add("volume", name=disk.name, sectors=disk.sectors)
    attachment = await api.require("POST", "/attachments", {
        "name": vm.name, "host": host, "volumes": [disk.name for disk in vm.disks],
        "front_end": "vhost-user-blk" if vm.load.is_vhost else "nbd"})
    vm.recorder.add("turn", vm=vm.name, turn=0, host=host, style="attach", is_vhost=vm.load.is_vhost)
    return Guest(vm, 0, attachment["exports"])


async def detach_and_delete(vm, api):
    await api.require("DELETE", f"/attachments/{vm.name}")
    for disk in vm.disks:
        await api.require("DELETE", f"/volumes/{disk.name}")


class Vm:
    def __init__(self, name, load, disks, hosts, rng, *, api, recorder, tasks, think_s):
        self.name, self.load, self.rng, self.think_s = name, load, rng, think_s
        self.recorder, self.tasks = recorder, tasks
        self.disks = [load.disk(f"{name}-{index}", rng) for index in range(disks)]
        self._api, self.hosts = api, hosts
        self._host, self._last_host, self._to = rng.choice(hosts), None, None
        self._newest_turn = self._owning_turn = 0
        self._exports = self._guest = None
        self.is_moving, self.is_pictured = asyncio.Event(), False

    @property
    def host(self):
        return self._host

    async def boot(self):
        self._guest = await create_and_attach(self, self._host, self._api)
        self._exports = self._guest.exports
        await self._guest.sweep("read")
        await self._guest.sweep("write")

    def start(self):
        self._guest.may_write = True
        self._guest.start()

    async def run(self, stopping):
        self.start()
        while not stopping.is_set():
            await asyncio.sleep(self.rng.choice(self.load.stays_s))
            await self.move()
            if self.rng.random() < 0.1:
                await self.move_twice()
        await self.halt()

    async def halt(self):
        self._guest.stop()
        await self._guest.task

    async def move(self, meanwhile=None):
        """Awaits `meanwhile`, with the migration's id, while that is open and unclaimed."""
        by_calls = (self._switch, self._finish, self._abort, self._race_call)
        is_held = self.rng.random() < HELD_SHARE
        by_writes = ((self._held_live, self._run_twice, self._idle) * 2 if is_held else
                     (self._live, self._both_write, self._race_write, self._race_write))
        await self._migrate(self.rng.choice(by_calls + by_writes), meanwhile, is_held)

    async def move_twice(self, harm=contextlib.nullcontext):
        """A destination is moved on as it sends its first writes, with `harm` done to its host."""
        async def hurry(destination):
            await harms.enter_async_context(harm(self._to))
            destination.may_write = True
            await self._dawdle(0.3)
            return False

        async with contextlib.AsyncExitStack() as harms:
            await self._migrate(hurry)
            await self._migrate(self._finish)

    async def read_back(self):
        await Guest(self, self._owning_turn, self._exports).sweep("read")

    async def _migrate(self, style, meanwhile=None, is_held=False):
        others = [host for host in self.hosts if host != self._host]
        goes_back = self._last_host and self.rng.random() < 0.5
        to = self._last_host if goes_back else self.rng.choice(others)
        self._newest_turn, self._to = self._newest_turn + 1, to
        self.recorder.add("turn", vm=self.name, turn=self._newest_turn, host=to,
                          style=style.__name__.lstrip("_"), held_by=self._host if is_held else None,
                          is_vhost=self.load.is_vhost)
        if style == self._idle:
            await self.halt()
        body = {"id": self._migration(), "attachment": self.name, "to": to}
        begun = await self._call("begin", "POST", "/migrations",
                                 body if is_held else {**body, "hold_writes": False})
        if not begun:
            return
        loser = destination = Guest(self, self._newest_turn, begun["exports"])
        destination.start()
        if meanwhile:
            await meanwhile(self._migration())
        await self._dawdle(0.3)
        self.is_moving.set()
        is_aborted = await style(destination)
        destination.may_write = True
        if not is_aborted:
            await self._step("finish")
            loser, self._guest = self._guest, destination
            self._last_host, self._host = self._host, to
            self._owning_turn, self._exports = self._newest_turn, begun["exports"]
        # The loser lingers, often into the next move, which may be back to its own host.
        asyncio.get_running_loop().call_later(self.rng.uniform(0, 4), loser.lose)
        await self._look()

    # The ways to migrate. Each returns whether it aborted the migration.

    async def _live(self, destination):
        """As QEMU does: the source drains, then the destination writes."""
        self._guest.stop()
        await asyncio.wait([self._guest.task], timeout=2)
        return await self._both_write(destination)

    async def _both_write(self, destination):
        destination.may_write = True
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(destination.has_written.wait(), 30)
        await self._dawdle(0.5)
        return destination.has_written.is_set() and await self._step("abort")  # Too late.

    async def _idle(self, destination: Guest) -> bool:
        """The source has been quiet since before the migration, so its agent lets go unasked."""
        return await self._both_write(destination)

    async def _held_live(self, destination: Guest) -> bool:
        """A busy guest starts by itself, with no libvirt. Its writes wait for the switch."""
        is_busy = await self._source_writes()
        self._guest.stop()
        await asyncio.wait([self._guest.task], timeout=2)
        destination.may_write = is_busy
        await self._dawdle(1)
        return await self._switch(destination)

    async def _run_twice(self, destination: Guest) -> bool:
        """The source goes on beside the destination, which must not take the disks."""
        destination.may_write = await self._source_writes()
        await self._dawdle(2)
        return await self._step("abort")

    async def _source_writes(self) -> bool:
        """Whether a write that it sends from now on succeeds soon."""
        since = self.recorder.now()
        while self._guest.wrote_at <= since and self.recorder.now() < since + 2:
            await asyncio.sleep(0.01)
        return self._guest.wrote_at > since

    async def _switch(self, destination):
        await self._step("switch")
        await self._dawdle(0.1)
        destination.may_write = True
        await self._dawdle(0.5)
        return False

    async def _finish(self, _):
        return False

    async def _abort(self, destination):
        is_aborted = await self._step("abort")
        destination.may_write = True
        await self._step(self.rng.choice(("switch", "finish")))  # Too late.
        return is_aborted

    async def _race_write(self, destination):
        abort = asyncio.create_task(self._late_step("abort", 2 * self.think_s / len(self.disks)))
        destination.may_write = True
        return await abort

    async def _race_call(self, _):
        rival = self.rng.choice(("switch", "finish"))
        is_aborted, _ = await asyncio.gather(
            self._late_step("abort", 0.003), self._late_step(rival, 0.003))
        return is_aborted

    async def _dawdle(self, most_s):
        await asyncio.sleep(most_s * self.rng.random() ** 3)

    async def _late_step(self, step, most_s):
        await self._dawdle(most_s)
        return await self._step(step)

    async def _step(self, step):
        return bool(await self._call(step, "POST", f"/migrations/{self._migration()}/{step}"))

    def _migration(self):
        return f"{self.name}-move-{self._newest_turn}"

    async def _call(self, step, method, path, body=None):
        """Records a call, and returns its answer if it succeeded."""
        start = self.recorder.now()
        status, answer = await self._api.call(method, path, body)
        # A rebuilt catalog has forgotten an abort that took effect. The judge knows if that was so.
        is_ok = 200 <= status < 300 or (step, status) == ("abort", 404)
        self.recorder.add("call", step=step, vm=self.name, turn=self._newest_turn, start=start,
                          end=self.recorder.now(), ok=is_ok, status=status,
                          state=answer.get("state"), code=answer.get("code"),
                          message=answer.get("message"))
        return answer if is_ok else None

    async def _look(self):
        """Records where the API says that the VM's disks are, now that no move is under way."""
        await self._call("look", "GET", f"/migrations/{self._migration()}")
        attachment = await self._api.require("GET", f"/attachments/{self.name}")
        volumes = [await self._api.require("GET", f"/volumes/{disk.name}") for disk in self.disks]
        self.recorder.add("settled", vm=self.name, turn=self._newest_turn, host=attachment["host"],
                          owners=[[volume["owner"], volume["generation"]] for volume in volumes
                                  if volume["health"] != "unavailable"])
