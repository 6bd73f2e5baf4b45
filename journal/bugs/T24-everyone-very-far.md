# T24: requests wait for over 10 s when every round trip jumps to 820 ms

It is [fixed](../turns.md). The rest of this entry is from before that.

## How it showed

A tester found it, while trying to break [T18](T18-everyone-far.md)'s fix. Six nodes each sent 10 ms late, and then 410 ms late for 10 s. The longest stall was over 10 s in 4 of 18 runs,
at most 11.2 s, and in 3 of 18 before that fix. The other runs had 7.7 to 9.8 s. Three or four clusters shared three cores. With round trips of 400 ms, five runs passed.

The fault's end hid most of it. With a fault of 14 s it showed in 15 runs of 15, and in 14 of 15 before T18's fix.

## Cause

The requests that waited longest were sent within about three seconds of the jump, most of them by busy disks. Metrics, logs and TCP's own figures show this much:

- TCP times out, and many connections are given up as lossy. To dial again takes three round trips, and so 2.5 s. Nearly nothing is served meanwhile.
- For the rest of the fault, the node that was watched logged about a fifth of what it had before. Two or three of its paths counted as congested throughout, and its volumes were degraded.
- A write then takes 1.23 s at best, and each busy disk has a full queue to work off.

Why the nodes stay so slow is not known. Credit explains some of it, since a base round trip of over 400 ms is not believed. A failover is not needed: most failing runs had none.

## What was tried

Each had three to five runs, and every run still broke P4.

| Change | The longest stall, s |
| --- | --- |
| Believe a base round trip of 800 or 1,500 ms | 10.0 or more in each run |
| Let hosts pace no disk | 10.5 to 14.6 |
| Hold no disk to fewer than 32 requests in 2 s, and not 5 | 10.1 to 10.6 |
| That, and 8 times the least credit | 10.2 to 10.8 |
| No pace, and 16 times the least credit | 10.7 to 13.0 |
| No pace, 32 times the least credit, and a base of 1,500 ms | 10.6 to 11.5 |

With a fault of 30 s and queues of 512, the longer base did keep the backlog from growing: the longest wait from when a request was due fell from 24.7 to 10.8 s, in one run each.
But it would also let a standing queue pass for distance, so it was not kept.

Next to try: bare TCP connections under the same jump, to tell TCP's share from Baton's. Then, keep a connection that has timed out until its replacement is up.

## Failovers

The tester saw some targets fail over in 6 of 18 runs since T18's fix, and in 1 of 18 before, with no node called sick. With the longer fault it was 2 of 15 since, and 3 of 15 before.
So the fix was not shown to be the cause. A likely one is that two followers reach each other again before either has dialled their target.

## Test

`requests_end_in_time_when_all_nodes_are_suddenly_very_far_apart` is marked as T24.

## Review

A tester ran the marked test, and a read stalled for 11.9 s. Any other violation or error fails it outright. It may pass, and it sets no upper limit on a stall, so it would not notice one that grew worse.
