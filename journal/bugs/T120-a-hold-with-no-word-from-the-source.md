# T120: without libvirt, or with a dead source, a destination's writes wait for a call

## How it showed

**Open for a dead source that has not written. The rest is [a limit](../../docs/LIMITS.md#waiting).** A review of admitted limits found it. With the default hold they wait for `switch` or `finish`, and so for a controller and its catalog (B7, A5, C9).

## Cause

Nothing can say that the guest has left.

## Fix

None is safe if the source has written since `begin`. In one history the guest wrote and then migrated. In the other it migrated, was resumed at the source by mistake, and wrote. The logs are the same, and the second's held writes would overwrite acknowledged ones ([L33](L33-a-guest-runs-twice.md)).

A dead source that has not written could be fenced by the destination, one disk at a time. But a destination could then take a disk from a living source though the migration is aborted, which is [K22](K22-a-destination-takes-a-disk.md).

A caller that keeps the destination paused says `hold_writes: false`, and waits for nothing. Both recipes do.

## Tests

`a_busy_source_with_no_libvirt_never_yields`. `a_destination_needs_no_call_though_its_idle_source_is_dead` is expected to fail.

## What a reviewer found

The argument holds for a source that has written. For a dead one that has not, it needs several disks: with one, the volume's own log could take the claim if nothing has been written since the beginning. That fix has not been tried.

## Other evidence, for a source that has written

The destination's copy is stale if the source has written since that copy was cut. Nothing that Baton or the destination sees dates the cut.

| Evidence | Why it proves nothing |
| --- | --- |
| The source's last write came before the destination's first | The source resumes as soon as it loses the answer to `Finish`. The destination may be slow to start for any time, so the source can write and end first. |
| It came before the destination's libvirt said that all memory had arrived | The same: the rest of the stream may lie in a socket's buffer. |
| The source's client has hung up | So has a guest that went on, wrote and was destroyed. |
| The two wrote different blocks | The stale guest's cache and journal still lack the source's writes, and its later writes would overwrite them. |

## Why the dead and idle source is still open

A source that seems dead may be cut off, and its guest about to write. So the destination needs one step that takes the disks only if none has been written, and each disk has a log of its own.

- To fence the source first, and then use [H184](H184-a-fenced-source-and-no-controller.md)'s rule, breaks P5: an abort in between leaves a living source with no disks.
- A conditional claim is safe for one disk. Nearly every VM of the target fleet has more.
- A general cure freezes each unwritten disk, so that its source must withdraw the offer at the lead before it writes there. That is a new refusal of a numbered write, and a new state at both ends. It was not built.
