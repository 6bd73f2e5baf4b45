# Leads that came from reading 0.3.0

**Status:** true of 0.3.0's binary, on which each was tried with a control. Those that showed as bugs have files of their own in [bugs/](bugs).

| Lead | What showed | Decision |
| --- | --- | --- |
| A join goes on if its check fails | Not in nine tries with a starved controller, since a second check refuses a loss. The code did swallow a timeout | Mended with [W457](bugs/W457-a-reinstalled-node-leaves-its-rack.md) |
| A repository's label is made without `If-None-Match` | In a test of every order of calls | Mended with [L132](bugs/L132-a-place-that-left-no-trace.md) |
| `why` blames a drive for a busy neighbour | It gave the drive's true latency, and no word of the neighbour | It now says that other VMs may keep the drive busy, and points to `baton top` |
| `remove-disk` gives its PCI address to the next disk | It does, as the API says. With the old disk left in the guest, QEMU 7.2 failed the migration in three tries of three, and nothing was overwritten | Left. Programs rely on the lowest free slot, and a VM has only 24 addresses |
