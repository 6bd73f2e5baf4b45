"""A VM in a process of its own, with a record of its own: one Python can't send a heavy load."""

import asyncio
import logging
import multiprocessing
import random
import signal
import traceback

from .snapshots import Album
from .vm import Vm


class VmApart:
    """It stands in for a Vm, and takes the same arguments. A serial one has an album too."""

    def __init__(self, name, *args, recorder, tasks, **more):
        self.disks = Vm(name, *args, recorder=None, tasks=None, **more).disks
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        context.Process(target=_main, daemon=True,
                        args=(theirs, recorder.part(name), name, args, more)).start()

    async def boot(self):
        await self._ask("boot")

    async def run(self, stopping):
        self._pipe.send("run")
        await stopping.wait()
        await self._ask("stop")

    async def read_back(self):
        await self._ask("read_back")

    async def clear(self):
        await self._ask("clear")

    async def _ask(self, step):
        self._pipe.send(step)
        await _receive(self._pipe)


def end_all():
    for process in multiprocessing.active_children():
        process.terminate()
        process.join()


async def _receive(pipe):
    while not pipe.poll():
        await asyncio.sleep(0.05)
    return pipe.recv()


def _main(pipe, open_recorder, *about):
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    recorder = open_recorder()
    try:
        asyncio.run(_serve(pipe, recorder, *about))
    except (asyncio.CancelledError, EOFError):  # The run is over.
        pass
    except Exception:
        recorder.add("cut_short", error=traceback.format_exc())
    finally:
        recorder.close()


async def _serve(pipe, recorder, name, args, more):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    stopping = asyncio.Event()
    vm = Vm(name, *args, recorder=recorder, tasks=None, **more)
    album = Album(vm, vm.hosts, random.Random(name), more["api"])

    def done():
        recorder.flush()
        pipe.send(None)

    async with asyncio.TaskGroup() as vm.tasks:
        await _receive(pipe)
        await vm.boot()
        done()
        await _receive(pipe)
        vm.tasks.create_task(vm.run(stopping))
        if vm.load.is_serial:
            vm.tasks.create_task(album.run(stopping))
        await _receive(pipe)
        stopping.set()
    while True:
        done()
        if await _receive(pipe) == "clear":
            await album.clear()
        else:
            await asyncio.gather(vm.read_back(), album.read_back())
