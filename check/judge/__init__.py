"""Judges a record. It knows nothing but the record, so a run can be judged again later."""

from . import aims, data, ownership, service
from .turns import Turns


def violations(record):
    """Returns [(promise, evidence)]."""
    turns = Turns(record)
    return [violation for part in (data, ownership, service, aims)
            for violation in part.violations(record, turns)]
