"""The record: one JSON object a line, with times in seconds since the run began.

A `start` is taken before a request is sent and an `end` after its answer is read, so a slow
recorder can hide a wrong order but never invent one. README.md lists the kinds of entry.
"""

import contextlib
import json
import time
from collections import defaultdict
from functools import partial
from types import SimpleNamespace


class Recorder:
    def __init__(self, path, origin=None, **about):
        self._path, self._file = path, open(path, "w")
        self._origin = origin or time.monotonic()
        self.add("run", unix_time=time.time() - self.now(), **about)

    def part(self, name):
        """Returns what opens a record for another process, beside this one and on its clock."""
        return partial(Recorder, self._path.with_suffix(f".{name}.jsonl"), self._origin)

    def now(self):
        return time.monotonic() - self._origin

    def add(self, kind, **fields):
        print(json.dumps({"kind": kind, **fields}, separators=(",", ":")), file=self._file)

    @contextlib.contextmanager
    def spell(self, kind, **fields):
        start = self.now()
        yield
        self.add(kind, start=start, end=self.now(), **fields)

    def flush(self):
        self._file.flush()

    def close(self):
        self._file.close()


def by_kind(entries):
    """Turns entries into {kind: [entry with attributes]}, which is what the judge reads."""
    record = defaultdict(list)
    for entry in entries:
        record[entry["kind"]].append(SimpleNamespace(**entry))
    return record


def parts(path):
    return [path, *sorted(path.parent.glob(f"{path.stem}.*.jsonl"))]


def load(path):
    with open(path) as lines:
        return by_kind(map(json.loads, lines))


def load_all_but_io(path):
    with open(path) as lines:
        return by_kind(json.loads(line) for line in lines if not line.startswith('{"kind":"io"'))


def add_spells(record, kind, path):
    """Adds times of trouble that was caused from outside: `START END [HOST]`, in Unix time."""
    origin = record["run"][0].unix_time
    with open(path) as lines:
        for start, end, *host in filter(None, map(str.split, lines)):
            record[kind].append(SimpleNamespace(
                start=float(start) - origin, end=float(end) - origin, host=next(iter(host), None)))
