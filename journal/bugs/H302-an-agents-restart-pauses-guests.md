# H302: under libvirt before 9.2, an agent's restart pauses guests

## How it showed

**Open.** A review of admitted limits found it. A guest that does I/O stays paused until `virsh resume` has been repeated (O1). Nothing is lost.

## Cause

Such a libvirt drops `<reconnect delay>`, so QEMU fails a request when its connection ends.

## Fix

None was built. The agent has only a read-only connection to libvirt, and can't resume a guest. A connection would survive only in another process, whose own restart would do the same. Block devices and libvirt 9.2 avoid it.

## Tests

`a_guest_is_not_paused_by_a_restart_of_its_agent`, which is expected to fail with Debian 12's libvirt.
