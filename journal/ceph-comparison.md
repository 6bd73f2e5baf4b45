# Comparing with Ceph fairly

**Status:** current.

**The problem.** A ratio against another system is easy to flatter by setting that system up badly.
`make compare` gives Ceph the benefit of each doubt:

- It may use every core, where Baton has three nodes of two. Its OSDs may cache all the data.
- It is measured both through NBD, as Baton is, and with librbd inside fio. Both ratios are printed.
- Busy cores are the whole machine's, from `/proc/stat`, so neither side can hide work in the kernel
  or in a client.
- One system exists at a time, and each round starts with a different one.

**A handicap that we nearly shipped.** With `rbd create`'s default features, Ceph through qemu-nbd
read 5,800 IOPS at 8 × 32, against 34,700 through librbd. To send sparse replies, qemu-nbd asks for
each read's block status, which the rbd driver looks up only if the image has `fast-diff`. Without
that feature the same job read 50,000. (Measured once each, for 3 s, on a machine busy with builds:
enough to show the cause, and not figures to quote.)

**Python,** because the work is starting programs and taking medians of their JSON. Ceph's own
packages need it anyway.

**On a quiet machine** the ratios shrank, as we had feared: the deep writes' from 14.9 to 8.4, and the
depth-1 write's from 3.3 to 2.8. A depth-1 write
takes 913 µs there against the disk's 157. The rest is mostly [wake-ups](the-tail.md).

**Through QEMU,** each system is reached by QEMU's own driver for it, with `qemu-img bench`. That writes one pattern, which neither system compresses.
Only the first way into a system has a first fill, so Ceph's is by librbd. Its files are written in advance, and Baton's are not.
