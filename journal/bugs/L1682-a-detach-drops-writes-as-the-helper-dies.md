# L1682: a detach drops a device's buffered writes at once if the helper dies or is down

## Status

Open. It came with the fix of [K995](K995-a-hosts-tenants-are-not-kept-apart.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A device that was kept open had 48 MiB buffered, and was detached with no `--force`. The helper was killed during its sync, or was down for 3 s. The detach succeeded, in the first case after 1.5 s, and the data was gone. The command and the history did warn that writes may be lost.

## Cause

`sync_aside` (`host/src/devices/keeper.rs`) takes a helper that does not answer for a failed sync. The export is then fenced while the kernel is still writing.

## Fix

None was built. The call should be repeated, within the detach's own bounds.

## Tests

The case [`detach_drops_writes_as_the_helper_dies`](../../crates/baton/tests/cases/detach_drops_writes_as_the_helper_dies.py) is expected to fail.
