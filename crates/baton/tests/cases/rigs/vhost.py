"""A scripted vhost-user-blk guest, with four queues of 128."""

import mmap
import os
import select
import socket
import struct
import time

QUEUES, DEPTH = 4, 128
IN, OUT, DISCARD = 0, 1, 11
# The guest's memory has 64 KiB for each ring, and then a slot for each request.
RING, AVAILABLE, USED, SLOTS, SLOT, MAPPED_AT = 65536, 4096, 8192, 1 << 20, (1 << 20) + 4096, 1 << 40
HEADER, STATUS, DATA = 64, 128, 4096  # Within a slot, after its descriptors.
GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_NUM, SET_ADDR, SET_KICK, SET_CALL, SET_ENABLE = 1, 2, 5, 8, 9, 12, 13, 18


class Request:
    def __init__(self):
        self.sent, self.answered, self.status = time.monotonic(), None, None

    def waited(self):
        return round((self.answered or time.monotonic()) - self.sent, 1)


def attachment(name, host="h1"):
    """The body of a request that attaches the volume of that name."""
    return {"name": name, "host": host, "volumes": [name], "front_end": "vhost-user-blk"}


class Guest:
    def __init__(self, path):
        size, file = SLOTS + QUEUES * DEPTH * SLOT, os.memfd_create("guest")
        os.ftruncate(file, size)
        self.memory = mmap.mmap(file, size)
        self.words = memoryview(self.memory).cast("H")
        self.interrupt, *self.kicks = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(1 + QUEUES)]
        self.free = [list(range(DEPTH))[::-1] for _ in range(QUEUES)]
        self.flying, self.sent, self.answered = {}, [0] * QUEUES, [0] * QUEUES
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(30)
        self.socket.connect(path)
        self.call(GET_FEATURES)
        self.call(SET_FEATURES, 1 << 32 | 1 << 30 | 1 << 28)
        self.call(SET_MEM_TABLE, 1, 0, size, MAPPED_AT, 0, files=[file])
        for queue in range(QUEUES):
            ring = MAPPED_AT + queue * RING
            self.call(SET_CALL, queue, files=[self.interrupt])
            self.call(SET_NUM, queue | DEPTH << 32)
            self.call(SET_ADDR, queue, ring, ring + USED, ring + AVAILABLE, 0)
            self.call(SET_KICK, queue, files=[self.kicks[queue]])
            self.call(SET_ENABLE, queue | 1 << 32)

    def call(self, kind, *words, files=()):
        socket.send_fds(self.socket, [struct.pack(f"<III{len(words)}Q", kind, 9, 8 * len(words), *words)], files)
        self.socket.recv(struct.unpack("<III", self.socket.recv(12, socket.MSG_WAITALL))[2], socket.MSG_WAITALL)

    def send(self, queue, kind, offset, what):
        """`what` is a write's data, or else a length."""
        head, ring = self.free[queue].pop(), queue * RING
        slot = SLOTS + (queue * DEPTH + head) * SLOT
        request = self.flying[queue, head] = Request()
        data = b"" if kind == IN else what if kind == OUT else struct.pack("<QII", offset // 512, what // 512, 0)
        struct.pack_into("<QQ", self.memory, slot + HEADER, kind, 0 if kind == DISCARD else offset // 512)
        self.memory[slot + STATUS] = 255
        self.memory[slot + DATA : slot + DATA + len(data)] = data
        chain = [(HEADER, 16, 1), (DATA, what, 3) if kind == IN else (DATA, len(data), 1), (STATUS, 1, 2)]
        for i, (at, length, flags) in enumerate(chain):
            struct.pack_into("<QIHH", self.memory, slot + 16 * i, slot + at, length, flags, i + 1)
        struct.pack_into("<QIHH", self.memory, ring + 16 * head, slot, 48, 4, 0)
        self.words[(ring + AVAILABLE) // 2 + 2 + self.sent[queue] % DEPTH] = head
        self.sent[queue] += 1
        self.words[(ring + AVAILABLE) // 2 + 1] = self.sent[queue] & 0xFFFF
        os.eventfd_write(self.kicks[queue], 1)
        return request

    def poll(self, seconds=0.05):
        if select.select([self.interrupt], [], [], seconds)[0]:
            os.eventfd_read(self.interrupt)
        for queue in range(QUEUES):
            used = (queue * RING + USED) // 2
            while self.words[used + 1] != self.answered[queue] & 0xFFFF:
                head = self.words[used + 2 + 4 * (self.answered[queue] % DEPTH)]
                self.answered[queue] += 1
                self.free[queue].append(head)
                request, slot = self.flying.pop((queue, head)), SLOTS + (queue * DEPTH + head) * SLOT
                request.status, request.answered = self.memory[slot + STATUS], time.monotonic()

    def do(self, queue, kind, offset, what, seconds=60):
        request = self.send(queue, kind, offset, what)
        while request.answered is None and request.waited() < seconds:
            self.poll()
        return request
