# H342: a source that hung in the blackout kept the guest paused at its destination

It was a lead from a tester of libvirt.

## How it showed

`virsh migrate` had succeeded, and the script's next call to the source never returned. So it never resumed the guest (O11).

## Cause

libvirt's keepalive starts only once a daemon has answered, and the script set no limit of its own.

## Fix

Every call but `migrate` ends after 30 s, and counts as one that could not connect. The source gets 2 s for the call in the blackout. The script then goes on if the destination's domain has this migration's sockets.

If the source hangs before `migrate` has succeeded, the guest still stays paused, since the source may yet resume its own copy.

## Tests

`a_guest_runs_on_arrival_though_that_agent_has_restarted_and_its_source_hangs`.

## Cost

None.

## What a tester of the fix found

With the source's libvirtd stopped just after `migrate`, the move ended in 3 s with the guest writing.
