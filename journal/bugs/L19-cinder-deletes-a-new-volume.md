# L19: after an outage, Cinder's clearing up deleted a volume that it had just created

## How it showed

After an outage of 35 s, Cinder showed volumes as available that Baton lacked. With one call a few seconds late, a volume that was in use was disconnected and erased.

The review that made the list found it.

## Cause

Cinder schedules a failed creation again, and only then calls `delete_volume` to clear up. The two ran side by side, and the driver deleted by name.

## Fix

- The driver ignores that call, which it knows by the volume's having no host. An id would not help here, since both attempts mean the same volume.
- Every deletion, revert and extension names the id that it means, and the revision where data is at stake ([L8](L8-late-calls.md)).
- Each connection gets a new name. The driver used to take over one that was still open on the host, which a late call could then end.

## Tests

`Creations` and `LateCalls`, in `openstack/tests/test_outages.py`.

## Cost

A creation that fails for good, or moves to another cluster, may leave an unused volume behind. Each of those calls takes one or two more reads.

## Review

By reading: the driver's deletions, reverts and connections, and what a creation that is scheduled again finds left. Its five tests with the real Cinder were rerun. Nothing was found.
