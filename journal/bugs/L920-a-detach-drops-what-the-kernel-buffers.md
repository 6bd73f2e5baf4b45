# L920: a detach drops what the kernel still buffers

## Status

Fixed. A detach from a host that has died can't save what that had buffered, and says so through each interface.

## Who found it

An independent tester.

## How it showed

A program wrote 64 MiB to a block device and exited with 0, while another kept the device open. The host's link carried 1.5 MB/s. The detach answered 204 after 20 s, and the rest read as zeros.
If the agent paused for 4 s, all of it did.

## Cause

The wait of [L270](L270-a-detach-ends-at-a-short-stall.md) was made for a socket's few unanswered writes. It ended after 20 s, or as soon as the agent was silent. A kernel may hold gigabytes, and keeps them while its agent is away.
An agent also said that all was saved when its `sync` had failed.

## Fix

- The 20 s count from the last write that the volume's *target* has seen land. That goes on for as long as the whole volume would take at 128 KiB/s, and at most for an hour.
- For a host with block devices, neither bound counts: the detach waits for up to an hour while the agent lives. The catalog says which hosts those are, for a controller that starts while one is away.
- The detach waits 10 s for an agent with devices that is away, unless it has been so for a minute. Each controller asks every agent beforehand whether it has any, with a command that 0.4.0 knows.
- If the wait is given up, or the `sync` fails, the volume's history and the controller's log say that writes may be lost, and the command line warns.
- With block devices, the call then gets 200 and the volumes' names, in place of 204 (`control/src/attachments/unsaved.rs`). Cinder's driver gives the volume's owner a message, the attacher records an event, and `ControllerUnpublishVolume` fails once.
- A forced detach gets none of the new time. It was proposed that it be at once. But in 0.4.0 `--force` saves a departed client's writes, and a disk that is being synced counts as written, so it needs that flag.

## What it cost

A detach from a slow host gets 503 for longer, and goes on by itself if its caller gives up. One from a host with devices that has died within the last minute waits up to 10 s. Each controller sends each host one more command a minute.

A device whose writes can't land, as on full nodes, keeps its detach at 503 for an hour, unless that is forced.

To refuse the detach from a silent host was not chosen. Nova and Kubernetes could then never free a dead machine's disks, and neither can say that it means to force.

Before version 22 the catalog has neither row. A controller that started while the agent was away then knows nothing of its devices. A repeated deletion of an attachment that is already gone gets 204.

## What went wrong

At first a wait's verdict was dropped just before the fence was recorded. The sweep and the call both got that far, and the one that committed had no verdict left.

The 10 s first counted from when the agent was last heard. On a loaded machine the test's agent was back 6 s into the detach, and just too late. They now count from the call.

## Tests

`a_detach_waits_while_writes_land_but_not_for_ever` and `a_forced_detach_gives_no_time_for_writes_that_land` use a paused clock.
`a_detach_waits_for_an_absent_agent_to_save_what_the_kernel_has_buffered` has a real device.
`no_standstill_ends_the_wait_for_a_devices_buffers_unless_it_is_forced` and `a_detach_from_an_absent_host_with_devices_says_at_each_repeat_that_writes_may_be_lost` cover the rest. `guest/kubelet.sh` has CSI's error. Cinder's message and the attacher's event have no test.
