# L235: a dead guest's write on a block device can still look new

**Open.** A fix narrows it on hosts with libvirt, but doesn't close it.

## How it showed

It is what remained of [L234](L234-a-device-keeps-a-dead-guests-write.md), and was found while fixing that. A second attempt on the same connections applied the first guest's write (P9) if:

- the source wrote nothing after the write reached the agent, or after the kernel sent it again to a restarted one;
- the write and the source's last fell between two of the agent's questions, which were a second apart (a tester of L234's fix found this);
- `switch` or `finish` came within a second of the source's first later write; or
- the migration began at version 18 or 19.

## Cause

In the first case, both agents and every log see just what they see in a good migration: the source's writes, then the destination's, then a yield.

## Fix

A host with devices asks its own libvirt as each held write arrives, and whenever a domain stops.
If the domain that had the disks has stopped, and no other can have them, every write from before the question gets EPERM.
libvirt reports an incoming domain long before it runs, so the next guest's writes are kept. This works at every version.

The logs are also asked as each write arrives. That narrows the second case to a round trip.

| Rejected | Why |
| --- | --- |
| A time limit on held writes | It would fail a good guest's whenever the source is slow to yield |
| An abort by the source, once its libvirt has no migration job | It fences the next attempt too, and a wrong guess stops a good guest for good |
| Failing writes while the incoming domain is paused | A guest can write before libvirt has seen it resume |

## What remains

The cases above remain if the agent doesn't hear of the guest's end before the next guest starts, or the hold is lifted.
That is so without libvirt, or if the agent or libvirt is away meanwhile. It is also so if libvirt fails to destroy a QEMU that waits in the kernel, and the operator runs `finish` all the same.

The agent also takes in only so many writes at once, and the rest wait in the kernel. If the next guest starts before those have all been failed, they look like its own, and land.

## Tests

- `a_devices_writes_fail_once_their_guest_has_ended_and_the_next_guests_do_not`
- `a_devices_write_fails_if_the_source_writes_soon_after_it`
- `a_hold_of_version_18_fails_an_ended_guests_write_and_asks_no_log_anything_new`
- `a_guest_has_ended_only_while_no_domain_can_have_taken_its_place`

`a_dead_guests_write_is_not_applied_though_it_came_after_the_sources_last` has no libvirt, and is expected to fail.

A killed write of 24 MiB, in 192 requests, was tried on a real device with a scripted libvirt. It ran in an emulated guest on an overloaded machine. Each row is one run.

| Build | The next guest started | Requests failed | The dead guest's data |
| --- | --- | --- | --- |
| Without the fix | After 8 s | 0 | Landed |
| With it | At the first failure, with requests in flight | 43 | Landed |
| With it | After 8 s, with requests in flight | 120 | Landed |
| With it | After 8 s, with none in flight | 192 | Did not land |
| With it | Once the killed writer had exited, after 15 s | 192 | Did not land |

The next guest's write succeeded in each. Three more runs with the fix gave no result. Two timed out, and in one `finish` found no majority.
That build lacked the last wait for libvirt's pending events. A real libvirt was not tried with a device.

## Cost

On a host with devices, each batch of held writes costs a read of each log and a question to libvirt.
Once a domain has stopped there, another program's held write to its disks fails too, until a new domain starts.

## What a tester of the fix found

By reading alone, no good guest's write can be failed. The mock of libvirt in the older tests takes `Ended` for `Stayed`, so only the new test tells them apart.
