# H156: a guest stayed paused if both processes of `volume grow` were killed

## How it showed

It is what the fix of [H95](H95-a-killed-grow-leaves-a-guest-paused.md) left, and that fix's author found it. SIGKILL to the command's whole cgroup left the guest paused, even after a second run.

## Cause

Only the command and its child knew who had paused the guest. A second run could not tell the pause from an operator's.

## Fix

QEMU itself keeps a note, the object `baton-pause`, from before the pause until after it. Every run ends a pause that has the note.
Once the guest has stopped, the note gets a digest of its registers and its counts of requests. If they differ later, the guest has run since, and the pause is somebody else's.

| Option | Why not |
| --- | --- |
| A pause that ends by itself | QEMU has none. |
| The agent owns the pause | It has only a read-only connection to libvirt, and none to a bare QEMU. |
| A note in the domain's metadata | A bare QEMU has none. |

## Tests

`a_second_growth_resumes_a_guest_whose_first_had_both_its_processes_killed`, and `a_second_growth_leaves_a_guest_that_an_operator_has_resumed_and_paused_since`.

## Cost

The pause is three calls of the monitor longer. The guest waits for the second run.
If the kill came before the digest was written, or the guest has since run without changing it, the next run ends whatever pause it finds.

## What a tester of the fix found

Under real libvirt, both processes were killed at 10 moments. Each repeat left the guest running at its new size, and an operator's later pause was kept.
