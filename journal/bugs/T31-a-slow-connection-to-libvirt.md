# T31: over a slow ssh, a guest's writes waited for the whole of post-copy

**Status:** replaced by [asking libvirt](../asking-libvirt.md).

## How it showed

A tester made each connection to libvirt take 2.2 s. The guest's writes waited for 33 s.

## Cause

The watcher of [L33's fix](L33-a-guest-runs-twice.md) gave each `virsh` 2 s, and so never had an answer.

## Fix

That limit doubles, up to 32 s, whenever neither end has answered within it.

## Tests

`a_guest_writes_during_post_copy_though_libvirt_is_slow_to_connect_to` failed without the fix.

## Cost

None. The writes still wait for up to three such connections.

## Review

A tester reran the first case four times: the switch came 3 to 4 s after the guest began to run, against 48 s before. The guest still synced nothing for about 14 s, but did the same with quick connections and a switch after 0.7 s. A write from outside was answered right after the switch, so the guest seems to have been waiting for its memory.
