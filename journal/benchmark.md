# The benchmark and its checker

**The problem.** The figure of merit is a write p99 near 2 ms, counted from when each request was due.
So the driver's own delays are part of the result, and it must still check every byte.

## The driver

- **One epoll thread in each worker process**, and more processes for more load or more disks. Tokio's
  timers have a grain of 1 ms, half the goal, so the engine uses `mio` and a timerfd, which has no
  slack. Dialling and HTTP happen on other threads. fio was no option: it has no moves and keeps no
  history.
- **Data** is a pool of random words XORed with a hash of each block's header. A reader checks it from
  the header alone, and keeps only the write's number.
- **Measured** with `perf` at 5,000 IOPS, on a busy machine: three quarters of the engine's time is in
  system calls, most of it waking the agent and being woken. Stamping and checking are about 2% each.
  There was nothing of ours left worth making faster.
- It reports its own lateness, and that has already mattered: the first drain ran beside builds that
  held the load average at 85, and a lateness p99 of 58 ms showed that its figures meant nothing.
- Libraries: `hdrhistogram` so that workers' figures add up, `rand_distr` for Zipf without a table
  (a 500 GB disk has 131 million blocks), `nix` for a safe `unshare`, `indicatif` for progress. The
  page draws its own SVG, since it must stand alone and a chart library would outweigh it.

## The checker

A general search for a linearization (Knossos, Porcupine) is exponential at worst, and the drain has
1.4 million requests. But every write here has a value of its own, for which Gibbons and Korach give
an exact test that only sorts. It runs for each block, after the run. A unit test compares it with
trying every order, on 20,000 random histories.

Two mistakes in it were found by its tests:

1. A write with no answer was given until its successor's *acknowledgement* to land. That let a killed
   agent's write land just after the write that should have fenced it. The fence orders writes whatever
   their times, so there is now a second rule that says so.
2. Of two values that can't both be right, it blamed the one seen last. With the deposed-read bug
   planted, that called a stale read a lost write, because the read-back came later and was right.

## Several machines

Handing a VM's record from machine to machine would need bounds on clock error in every check, and
would blur exactly the races that matter. So a VM stays with one worker, and moves among the agents on
that worker's machine. Storage can't tell the difference. The price: each such machine needs two agents.

## Catching the planted bugs

Four fell to the obvious workload. The first traps for the other two caught nothing, and were replaced:

- *A resend applied twice.* A zombie resends nothing: its answers wait in its socket. The answers must
  be lost as well, so the trap now cuts the host off just before it freezes.
- *A read from a deposed target.* A woken agent finds the new target's announcement in its socket, and a
  woken node presumably the votes that deposed it. And a write in flight is turned away, after which
  the agent sends that target no read. The trap now cuts both off from the news, and uses idle VMs.

An acknowledgement before the majority is caught as P4 and not P1: the owner shows the new target an
index that it lacks, and it stops rather than serve.

## Readings of the workload format

Bursts lie within a class's `iops`, so that the drain offers the 20,000 that its classes add up to.
Sequential requests wrap within the working set: taken literally, the logs class would walk out of its
8 MiB at once, and `fresh_share` would mean nothing. The rest is in `docs/BENCHMARK.md`.

**A request dropped during the fill was excused.** `a_dropped_request_is_caught` failed once: the planted
bug struck in the fill, as it does in one run of nine. The run then never learnt the volume's replicas, and
the checker took none for no majority. It ended as incomplete, with no violation. Time with no fault now
always counts. The test is unchanged.
