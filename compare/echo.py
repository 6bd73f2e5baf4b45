#!/usr/bin/env python3
"""Times a TCP echo of 4 KiB, to show what the network alone costs beside a benchmark.

Run `serve` on each node, and `probe` on each hypervisor. Each exchange prints a line:
the Unix time at which it began, the server, and its round trip in milliseconds.
"""

import argparse
import asyncio
import contextlib
import random
import time

SIZE = 4096
MEAN_GAP_S = 0.2


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        while True:
            writer.write(await reader.readexactly(SIZE))
            await writer.drain()


async def serve(address: str, port: int) -> None:
    server = await asyncio.start_server(answer, address, port)
    await server.serve_forever()


async def probe(address: str, port: int) -> None:
    """Prints the round trips to one server, until its connection ends."""
    reader, writer = await asyncio.open_connection(address, port)
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        while True:
            await asyncio.sleep(random.expovariate(1 / MEAN_GAP_S))
            began, tick = time.time(), time.monotonic()
            writer.write(random.randbytes(SIZE))
            await reader.readexactly(SIZE)
            print(f"{began:.2f} {address} {(time.monotonic() - tick) * 1000:.2f}", flush=True)


async def main() -> None:
    roles = {"serve": serve, "probe": probe}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=roles)
    parser.add_argument("addresses", nargs="+", help="to listen on, or of the servers")
    parser.add_argument("--port", type=int, default=7600)
    args = parser.parse_args()
    await asyncio.gather(*(roles[args.role](address, args.port) for address in args.addresses))


if __name__ == "__main__":
    asyncio.run(main())
