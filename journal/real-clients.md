# Testing with real clients

**The problem.** Our own client and server could share a misreading of NBD, or of what a hypervisor
does. So the tests run a Linux guest under QEMU and libvirt, and fio, qemu-img and libnbd.

**The guest** is Debian's cloud kernel with a busybox script: a file for each record, fsynced on two
ext4 disks, and an older record read back past the page cache. One disk has 1 KiB blocks, so that
the agent must widen writes. A test ends with a power cut and a journal replay, not an unmount,
which would write again what a lost fsync had left out.

**The kernel is unpacked, not installed,** so that `make test` can't change how a machine boots.

**QEMU's versions.** With qemu-utils 10.0 from backports, apt can make room for Debian 12's
qemu-system-x86 only by removing qemu-img. We could unpack a private QEMU, but libvirt and the rbd driver
would need the same. Set-up pins all of QEMU's packages to one release in place of that: the
installed one if apt offers it, and otherwise the distribution's. It says so when that is a downgrade.

**A check that could not fail.** fio with `--verify=crc32c --verify_pattern=PASS` passed when told
to verify the wrong pass: a block that agrees with its own header is good enough for it, so a stale
block would have passed too. The test's negative control showed this. It uses `--verify=pattern`
now, and keeps the control.

**Making abort and the first write collide.** An abort goes through HTTP and the catalog, and a write
doesn't, so fired together the same side would nearly always win. A fixed range of delays would suit
one machine. The test moves the head start against whichever side won last, and fails unless each
wins a tenth of the rounds. In its first full run the write won 149 of 300.

**The tests can fail.** With the planted bug `no-fence`, the race, both zombie tests and the resumed
source each failed; with `abort-switches-one-disk`, the race did. Unplanted, they found no bug in
Baton. They found one in our NBD client, which kept requests in flight on a closed connection.

**A really fresh machine.** In a Debian 12 made by debootstrap, set-up at first stopped in silence:
`dpkg-query` fails for a package that it has never heard of, and the usual machines know qemu-utils.

**A client of our own** (`nbd-client`) is there for what no real one will do: send past the end,
leave writes in flight, and not reconnect.
