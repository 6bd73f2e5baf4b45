"""Sectors that say which write made them, and for which place."""

import struct
from itertools import groupby

SECTOR = 512
ZEROS = 0
GARBAGE = -1

_STAMP = struct.Struct("<QQ")
_REPEATS = SECTOR // _STAMP.size
_BLANK = bytes(SECTOR)


def _sector(write_id, number):
    return _STAMP.pack(write_id, number) * _REPEATS


def make(write_id, first, count):
    return b"".join([_sector(write_id, number) for number in range(first, first + count)])


def _writer(data, number):
    if data == _BLANK:
        return ZEROS
    write_id, _ = _STAMP.unpack_from(data)
    return write_id if write_id and data == _sector(write_id, number) else GARBAGE


def identify(data, first):
    """Returns runs of [write id, ZEROS or GARBAGE, sectors]. Every byte is compared."""
    writers = [_writer(data[at:at + SECTOR], first + at // SECTOR)
               for at in range(0, len(data), SECTOR)]
    return [[writer, len(list(run))] for writer, run in groupby(writers)]
