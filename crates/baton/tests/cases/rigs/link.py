"""One machine's link, as a relay behind a TUN device with a set rate in each direction."""

import collections
import contextlib
import fcntl
import os
import select
import socket
import struct
import time
from pathlib import Path

from .load import sh


def relay(address, mtu, rate, orders):
    """Its queues hold 200 ms at `rate` bytes a second."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"link0", 0x1001))  # TUNSETIFF, with IFF_TUN and IFF_NO_PI.
    for key, value in ("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0"):
        for device in "all", "link0":
            Path(f"/proc/sys/net/ipv4/conf/{device}/{key}").write_text(value)
    sh(f"ip link set link0 mtu {mtu} txqueuelen 10000 up && ip route add default dev link0 table 7")
    sh(f"ip rule add pref 10 iif lo from {address} lookup 7 && ip rule add pref 11 iif lo to {address} lookup 7")
    orders.send("up")
    own, queues, free_at = socket.inet_aton(address), [collections.deque(), collections.deque()], [0, 0]
    while True:
        now = time.monotonic()
        for queue in queues:
            while queue and queue[0][0] <= now:
                os.write(tun, queue.popleft()[1])
        select.select([tun], [], [], min([it[0][0] - now for it in queues if it] + [0.1]))
        with contextlib.suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(tun, 65536)
                now, way = time.monotonic(), int(packet[12:16] != own)
                if free_at[way] - now <= 0.2:
                    free_at[way] = max(free_at[way], now) + len(packet) / rate
                    queues[way].append((free_at[way], packet))
