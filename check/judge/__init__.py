"""Judges a record. It knows nothing but the record, so a run can be judged again later."""

from . import aims, catalog, data, ownership, service, snapshots, targets
from .turns import Turns


def violations(record):
    """Returns [(promise, evidence)]."""
    turns = Turns(record)
    return [violation for part in (data, ownership, service, targets, snapshots, catalog, aims)
            for violation in part.violations(record, turns)]
