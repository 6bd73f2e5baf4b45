# H156: a guest stays paused if both processes of `volume grow` are killed

This bug is open. It is what the fix of [H95](H95-a-killed-grow-leaves-a-guest-paused.md) leaves, and that fix's author found it.

## Cause

Only the command and its child know who paused the guest. SIGKILL to their whole cgroup ends both. So does the loss of their machine, if libvirt is on another.
The guest also stays paused if libvirt can't be reached when the pause is to end; the command then fails. A second run can't tell the pause from an operator's, and leaves it.

## Options

QEMU has no pause that ends by itself. The agent could own the pause, but it has only a read-only connection to libvirt, and none to a bare QEMU.
A note in the domain's metadata would serve a second run, which is no less work than `virsh resume`.

## Test

`a_second_growth_resumes_a_guest_whose_first_had_both_its_processes_killed` is expected to fail.
