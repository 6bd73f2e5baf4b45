# Testing with real clients

**Status:** current.

## Problem

Our own client and server could share a misreading of NBD, or of what a hypervisor does.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a guest's test end? | A power cut, and a replay of its journal. | An unmount would write again what a lost fsync had left out. |
| Where does its kernel come from? | Debian's cloud kernel, unpacked. | Installing it could change how the machine boots. |
| Which QEMU? | All of its packages pinned to one release. | A private copy, which libvirt and the rbd driver would need too. |
| How do an abort and a first write collide? | The head start moves against whichever won last, and each must win a tenth of the rounds. The write won 149 of 300. | A fixed range of delays would suit one machine. |

## Decision

The tests run a Linux guest under QEMU and libvirt, and fio, qemu-img and libnbd. The guest fsyncs a file for each record on two ext4 disks, and reads older ones back past the page cache. One disk has 1 KiB
blocks, so that the agent must read, modify and write.

**A client of our own** (`nbd-client`) is there for what no real one will do: send past the end,
leave writes in flight, and not reconnect.

With the planted bug `no-fence`, the race, both zombie tests and the resumed
source each failed; with `abort-switches-one-disk`, the race did. Unplanted, they found no bug in
Baton. They found one in our NBD client, which kept requests in flight on a closed connection.

## What went wrong

**A check that could not fail.** fio with `--verify=crc32c --verify_pattern=PASS` passed when told
to verify the wrong pass: a block that agrees with its own header is good enough for it, so a stale
block would have passed too. The test's negative control showed this. It uses `--verify=pattern`
now, and keeps the control.

In a Debian 12 made by debootstrap, set-up at first stopped in silence:
`dpkg-query` fails for a package that it has never heard of, and the usual machines know qemu-utils.
