# W121: an imported VHD lost its end

A tester of backups imported VHDs whose footers named VirtualBox or Azure. The volumes lacked the disks' last 256 KiB.

**Cause.** For some creators QEMU sizes a VHD by its geometry, which the specification rounds down.

**Fix.** QEMU is told to use the footer's size, whoever the creator is. It costs nothing.

**Test.** `a_vhd_keeps_its_end_whoever_made_it`.

## What a tester of the fix found

Fixed and dynamic VHDs of odd sizes imported exactly.
