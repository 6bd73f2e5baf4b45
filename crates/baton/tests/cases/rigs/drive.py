"""A drive as a FUSE folder: it has a bandwidth and a flush time, and forgets unflushed writes at a power cut."""

import collections
import ctypes
import errno
import heapq
import itertools
import os
import random
import select
import struct
import time

libc = ctypes.CDLL(None, use_errno=True)
KINDS = {15: "read", 16: "write", 20: "flush"}
UNCACHED = 1 | 1 << 6  # no page cache, and writes to one file may overlap in time


class Drive:
    def __init__(self, backing, seed):
        self.paths, self.numbers, self.files = {1: backing}, {backing: 1}, {}
        self.ids = itertools.count(2)
        self.op = self.rate = self.flush = self.drain = self.free = self.moved = 0
        self.volatile = False
        self.fail, self.hang, self.flip = {}, (), 0
        self.counts = collections.Counter()
        self.unflushed = {}  # node -> [(offset, old bytes, new bytes, durable)]
        self.rng = random.Random(seed)

    @staticmethod
    def attributes(s):
        return struct.pack(
            "<6Q10I",
            s.st_ino,
            s.st_size,
            s.st_blocks,
            0,
            0,
            0,
            0,
            0,
            0,
            s.st_mode,
            s.st_nlink,
            s.st_uid,
            s.st_gid,
            0,
            4096,
            0,
        )

    def entry(self, path):
        s = os.lstat(path)
        if path not in self.numbers:
            self.numbers[path] = next(self.ids)
            self.paths[self.numbers[path]] = path
        return struct.pack("<4Q2I", self.numbers[path], 0, 0, 1, 0, 0) + self.attributes(s)

    def file(self, node):
        if node not in self.files:
            self.files[node] = os.open(self.paths[node], os.O_RDWR)
        return self.files[node]

    def busy(self, length):
        self.moved += length
        if self.rate:
            self.free = max(self.free, time.monotonic()) + length / self.rate + self.op
        return max(self.free, time.monotonic()) if self.rate or self.flush else 0

    def power_cut(self):
        """Each 4 KiB of each unflushed write is kept or not, by chance."""
        dropped, keep = 0, self.rng.choice([0, 0, 0.5, 0.9])
        for node, writes in self.unflushed.items():
            for offset, old, _, _ in reversed(writes):
                os.pwrite(self.file(node), old, offset)
            for offset, _, new, durable in writes:
                for i in range(0, len(new), 4096):
                    if durable[0] or self.rng.random() < keep:
                        os.pwrite(self.file(node), new[i : i + 4096], offset + i)
                    else:
                        dropped += 1
        self.unflushed = {}
        return dropped

    def flushed(self, node, writes):
        for write in writes:
            write[3][0] = True
        left = self.unflushed.get(node, [])
        del left[: next((i for i, w in enumerate(left) if not w[3][0]), len(left))]

    def serve(self, op, node, body):
        """Returns the answer, when it is due, and the writes that are durable by then."""

        def child(at=0):
            return os.path.join(self.paths[node], bytes(body[at:]).split(b"\0")[0].decode())

        failing = self.rng.random() < self.fail.get(KINDS.get(op), 0)
        if failing and (op != 16 or self.rng.random() < 0.5):
            raise OSError(errno.EIO, "sick")
        if op == 15:
            _, offset, length = struct.unpack_from("<QQI", body)
            data = bytearray(os.pread(self.file(node), length, offset))
            if data and self.rng.random() < self.flip:
                data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
            return data, self.busy(length), ()
        if op == 16:
            _, offset, length, _, _, flags = struct.unpack_from("<QQIIQI", body)
            data, writes = body[40 : 40 + length], []
            if self.volatile:
                writes = [
                    (offset, os.pread(self.file(node), length, offset).ljust(length, b"\0"), bytes(data), [False])
                ]
                self.unflushed.setdefault(node, []).extend(writes)
            os.pwrite(self.file(node), data, offset)
            if failing:  # a write that fails may still have landed
                raise OSError(errno.EIO, "sick")
            durable = flags & os.O_DSYNC
            self.counts["durable writes" if durable else "writes"] += 1
            return (
                struct.pack("<II", length, 0),
                self.busy(length) + (self.flush if durable else 0),
                writes if durable else (),
            )
        if op == 20:
            self.counts["flushes"] += 1
            return b"", (self.busy(0) or time.monotonic()) + self.flush + self.drain, list(self.unflushed.get(node, ()))
        answer = b""
        if op == 26:  # INIT: asynchronous reads and direct I/O, big writes, 1 MiB a request
            answer = struct.pack(
                "<4I2H2I2H8I", 7, 31, 0, 1 | 1 << 5 | 1 << 15 | 1 << 22, 1024, 1024, 1 << 20, 1, 256, 0, *[0] * 8
            )
        elif op == 1:
            answer = self.entry(child())
        elif op in (3, 4):
            if op == 4 and struct.unpack_from("<I", body)[0] & 8:
                os.ftruncate(self.file(node), struct.unpack_from("<Q", body, 16)[0])
            answer = struct.pack("<QII", 1, 0, 0) + self.attributes(os.lstat(self.paths[node]))
        elif op == 10:
            os.unlink(child())
            self.numbers.pop(child(), None)
        elif op in (14, 27):
            answer = struct.pack("<QII", 0, UNCACHED if op == 14 else 0, 0)
        elif op == 35:
            os.close(os.open(child(16), os.O_CREAT | os.O_RDWR, 0o600))
            answer = self.entry(child(16)) + struct.pack("<QII", 0, UNCACHED, 0)
        elif op == 17:
            s = os.statvfs(self.paths[1])
            answer = struct.pack(
                "<5Q10I", s.f_blocks, s.f_bfree, s.f_bavail, s.f_files, s.f_ffree, s.f_bsize, 255, s.f_frsize, *[0] * 7
            )
        elif op == 28:
            start = struct.unpack_from("<QQ", body)[1]
            for i, name in list(enumerate(sorted(os.listdir(self.paths[node]))))[start : start + 40]:
                item = struct.pack("<QQII", i + 2, i + 1, len(name), 0) + name.encode()
                answer += item + b"\0" * (-len(item) % 8)
        elif op == 43:
            _, offset, length, mode = struct.unpack_from("<QQQI", body)
            if libc.fallocate(self.file(node), mode, ctypes.c_int64(offset), ctypes.c_int64(length)):
                raise OSError(ctypes.get_errno(), "fallocate")
        elif op not in (18, 25, 29, 30, 34):
            raise OSError(errno.ENOSYS, "not needed")
        return answer, 0, ()


def mount(folder, backing, seed, orders):
    """Takes orders: a dict of settings, or "cut". Each is answered."""
    fuse = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
    if libc.mount(b"drive", folder.encode(), b"fuse", 0, f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode()):
        raise OSError(ctypes.get_errno(), "mount")
    drive, later, buffer = Drive(backing, seed), [], bytearray((1 << 20) + 8192)
    powered, held = True, []
    orders.send("up")

    def reply(unique, node, answer, durable, error=0):
        if not powered:
            answer, error = b"", errno.EIO
        elif durable:
            drive.flushed(node, durable)
        try:
            os.writev(fuse, [struct.pack("<IiQ", 16 + len(answer), -error, unique), answer])
        except FileNotFoundError:
            pass

    def take(request):
        _, op, unique, node = struct.unpack_from("<IIQQ", request)
        if op in (2, 36, 42):
            return
        if powered and KINDS.get(op) in drive.hang:
            return held.append(bytes(request))
        try:
            if not powered:
                raise OSError(errno.EIO, "no power")
            answer, due, durable = drive.serve(op, node, memoryview(request)[40:])
        except OSError as error:
            return reply(unique, node, b"", (), error.errno)
        if due:
            heapq.heappush(later, (due, unique, node, answer, durable))
            drive.counts["most at once"] = max(drive.counts["most at once"], len(later))
        else:
            reply(unique, node, answer, durable)

    while True:
        while later and later[0][0] <= time.monotonic():
            reply(*heapq.heappop(later)[1:])
        ready = select.select([fuse, orders], [], [], max(0, later[0][0] - time.monotonic()) if later else 1)[0]
        if orders in ready:
            order = orders.recv()
            if order == "off":
                powered = False
                orders.send(drive.power_cut())
            elif order == "on":
                powered = True
                orders.send(0)
            else:
                vars(drive).update(order)
                orders.send((drive.moved, drive.counts))
                drive.counts = collections.Counter()
            waiting, held = held, []
            for request in waiting:
                take(request)
        for _ in range(32 if fuse in ready else 0):
            try:
                n = os.readv(fuse, [buffer])
            except (BlockingIOError, FileNotFoundError):
                break
            take(memoryview(buffer)[:n])
