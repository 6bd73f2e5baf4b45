"""The record: one JSON object a line, with times in seconds since the run began.

A `start` is taken before a request is sent and an `end` after its answer is read, so a slow
recorder can hide a wrong order but never invent one. README.md lists the kinds of entry.
"""

import json
import time
from collections import defaultdict
from types import SimpleNamespace


class Recorder:
    def __init__(self, path, **about):
        self._file = open(path, "w")
        self._origin = time.monotonic()
        self.add("run", unix_time=time.time(), **about)

    def now(self):
        return time.monotonic() - self._origin

    def add(self, kind, **fields):
        print(json.dumps({"kind": kind, **fields}, separators=(",", ":")), file=self._file)

    def close(self):
        self._file.close()


def by_kind(entries):
    """Turns entries into {kind: [entry with attributes]}, which is what the judge reads."""
    record = defaultdict(list)
    for entry in entries:
        record[entry["kind"]].append(SimpleNamespace(**entry))
    return record


def load(path):
    with open(path) as lines:
        return by_kind(map(json.loads, lines))


def add_outages(record, path):
    """Adds outages that were caused from outside: lines of `START END [HOST]`, in Unix time."""
    origin = record["run"][0].unix_time
    with open(path) as lines:
        for start, end, *host in filter(None, map(str.split, lines)):
            record["outage"].append(SimpleNamespace(
                start=float(start) - origin, end=float(end) - origin, host=next(iter(host), None)))
