# Who is busy, and why a VM is slow

## Status

Current.

## Problem

Agents reported one histogram for a whole host, and shards their eight busiest replicas. Neither had a volume's bandwidth, its p99, or the time for which
its limit held it. The answer must come within a second at 40,000 volumes, and cost a request under 1%.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Cost |
| --- | --- |
| Shards report each volume | A target sees neither the limit nor the host's queue. |
| Agents report each disk every second | 40,000 rows of about 60 bytes: 2.4 MB/s to each controller, though nobody looks. |
| Agents meter only once asked | The first answer would wait for its sample, and half a second is too few requests for a p99. |
| Agents always meter, and are asked at each call | A map lookup, a histogram's bucket and four sums for each request. About 8 KB for each disk in use. |

## Decision

Each disk has sums for two periods of 2 s, which turn over when they are next used. So there is no timer, and a figure covers 2 to 4 s.
An agent adds up its disks by volume, VM or host, where it has the whole histograms. Only a node spans hosts, so only its rows carry histograms.
A host that takes over 0.7 s is named as silent.

A controller asked 600 played hosts, with no sockets, and ranked their 40,000 volumes in 182 ms. That is one run, of a test build, on a machine with four times as much work as cores.

`baton why` splits a disk's mean time into the wait on its host and the time in flight. It sets the latter against a ping and the flush that a majority needs, and calls the rest the node's.

## What went wrong

- **The first `why` blamed the host's queue for a VM with one request at a time.** It took the time in flight from the path's round-trip estimate, which
  follows the last eight answers, and subtracted that from a mean over seconds. Both now cover the same requests.
- **Every host seemed silent,** since a controller screens out any answer of a host's that it has no bounds for. Unit tests could not see that.
- Pings and flush times are still the latest, and not means over those seconds. A drive that is slow in short bursts may be put down to its node.
