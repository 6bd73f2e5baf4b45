# L235: a dead guest's write on a block device can still look new

**Fixed** wherever Baton decides. `switch` and `finish` remain the caller's word: see the end.

## How it showed

It is what remained of [L234](L234-a-device-keeps-a-dead-guests-write.md), and was found while fixing that. A second attempt on the same connections applied the first guest's write (P9) if:

- the source wrote nothing after the write reached the agent, or after the kernel sent it again to a restarted one;
- the write and the source's last fell between two of the agent's questions; or
- `switch` or `finish` came within a second of the source's first later write.

## Cause

The kernel's client outlives its guest, and does not say whose a request is. In the first case, both agents and every log see just what they see in a good migration: the source's writes, then the destination's, then a yield.

## Fix

One device, one guest.

- When libvirt says that a domain with a held generation's disks has stopped, the agent hangs up on that generation's devices, disconnects them, and makes new ones under the same links. That also ends what waits in the kernel.
- Before any hold on devices is lifted, the agent takes in all of libvirt's earlier events.
- The yield of a source that has written lifts the hold only if this agent made the devices, and has watched libvirt ever since. A domain that stops with unknown disks counts as a break.

Three details of the kernel shaped it:

- A disconnect takes the lock of the socket, which a sender holds while it waits for the agent to read. So the agent hangs up first, and goes on doing so until the disconnect is done.
- A disconnected device keeps its backend's name until its last user closes it. Its successor waits for that. A name with a suffix would not need to, but 0.3.0 would not find such a device after a rollback.
- The count of requests in flight leaves out those that wait for a connection. So it can't show that an inherited device is empty.

| Rejected | Why |
| --- | --- |
| A time limit on held writes | It would fail a good guest's whenever the source is slow to yield |
| An abort by the source, once its libvirt has no migration job | It fences the next attempt too, and a wrong guess stops a good guest for good |
| Failing writes while the incoming domain is paused | A guest can write before libvirt has seen it resume |
| Failing each write that came before libvirt said that the guest had ended | 0.3.0 did this. The agent takes in only so many writes, and the rest look like the next guest's: see below |
| Renewing the devices after any break in the watch | An agent's restart would fail all I/O of a good guest |
| Renewing only devices that have had a write | The write may still be unread when the event is handled |

0.3.0's fix was tried with a killed write of 24 MiB, in 192 requests. Each row is one run.

| The next guest started | Requests failed | The dead guest's data |
| --- | --- | --- |
| At the first failure, with requests in flight | 43 | Landed |
| After 8 s, with requests in flight | 120 | Landed |
| After 8 s, with none in flight | 192 | Did not land |

## Tests

- `a_device_outlives_its_agent_and_ends_with_its_export` kills such a write on a real device, and starts the next guest at once. Its libvirt is scripted. A real one has not been tried with a device.
- `a_busy_sources_yield_frees_a_device_only_once_it_is_known_to_have_had_one_guest`
- `a_switch_frees_a_device_once_the_driver_has_caught_up_or_the_hypervisor_has_hung`
- `a_guests_end_is_told_before_the_answer_though_another_has_taken_its_place`
- `the_watch_begins_anew_whenever_a_guest_may_have_ended_unseen`

## Cost

- On a host with devices, a switch takes two round trips to libvirt. If that hangs, `switch` and `finish` free the writes 3 s later.
- If that host's agent or libvirt restarts during a migration, a busy guest's writes wait for `switch`, `finish`, or the end of the source's connections.
- A guest that opens a device before the agent has heard of its predecessor's end gets EIO, and must be started again.

## What Baton can't tell

With no word from a hypervisor, a dead guest's write and a good one's are the same bytes on the same connection. `switch` and `finish` must free a good guest's, with or without libvirt. So they are the caller's word that no earlier guest has had these devices unseen. A new migration, or new connections ([L402](L402-a-retry-disk-by-disk.md)), make that true.

## What a tester found

No way was found for a dead guest's write to land. Six cases ran on real devices, under Linux 6.1.197. The guest left a direct or a buffered write, and another program kept its device open. The agent then ran on, crashed or handed over.
The source's write was there each time, after `finish` too.

A restarted agent did offer the old device a connection, and only the kernel refused it. That became [L850](L850-an-old-kernel-revives-a-retired-device.md).
