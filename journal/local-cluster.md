# A local cluster: addresses, children and readiness

**Status:** current.

## Problem

`baton up`, the benchmark and the tests all need the same thing: hundreds of real processes on one
machine, each on an address of its own, which can be killed and started again. `crates/local` does
it once for all three.

Several clusters run at once (the tests start eight), and a restarted process must find its port
still free.

## Options

- *Ask the kernel for free ports.* Rejected: they come from the ephemeral range, where any outgoing
  connection can take one while its owner is down.
- *The same addresses for every cluster, with other ports.* Rejected: a packet filter that cuts one
  cluster's node would cut the others' too.
- *Chosen: a random /20 of 127.0.0.0/8 for each cluster,* with the same low ports on every address.
  An abstract Unix socket reserves the subnet. It needs no lock folder, vanishes with its owner, and
  belongs to one network namespace, just as the addresses do.

## Decision

A cluster that is stopped holds no reservation. Each new cluster has one chance in 4,064 of drawing
its subnet, and `up` then says so rather than move, since members have the addresses on disk.

Each child has a thread that starts it and waits for it. A killed pid is thus reaped at once, with no
polling to disturb a benchmark. The wait leaves the zombie in place (`WNOWAIT`) until its CPU time has
been read, and reaps it under the lock that signals take, so no signal can reach a reused pid.

Children must not outlive a launcher that is killed. `PR_SET_PDEATHSIG` between fork and exec would
force a real `fork`, which in a benchmark that holds gigabytes means page faults in the timed part.
So the child asks for it itself, when a variable names its launcher. Run by hand from `argv`, it has
no such variable, and lives on.

A member's `/ready` means that it has reached a controller, not that the controller has put it in the
catalog. So `cluster.json` is written only once every controller's status shows every member up.

Release build, as an unprivileged user, data on tmpfs, on 32 cores busy with other work (load 70 to
80), one run each:

| | |
| --- | --- |
| 24 nodes, 600 hosts and a controller: until ready | 2.9 s |
| The same folder again, with 40,000 volumes | 7.9 s |
| SIGTERM until all are gone | 0.65 s |
| An idle agent, and an idle empty node: anonymous memory | 1.5 and 1.8 MiB |
| `baton up` itself, with its 626 threads | 118 MiB |

The last line is the price of a thread for each child. It is paid once, by a tool for one machine.

The allocator is `mimalloc`, since it builds with gcc alone and jemalloc also needs make. The two were not timed against each other.

## What went wrong

Nothing that we know of.
