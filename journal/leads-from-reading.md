# Leads that came from reading 0.3.0

**Status:** true of 0.3.0's binary, on which each was tried with a control. Those that showed as bugs have files of their own in [bugs/](bugs).

| Lead | What showed | Decision |
| --- | --- | --- |
| A join goes on if its check fails | Not in nine tries with a starved controller, since a second check refuses a loss. The code did swallow a timeout | Mended with [W457](bugs/W457-a-reinstalled-node-leaves-its-rack.md) |
| A repository's label is made without `If-None-Match` | In a test of every order of calls | Mended with [L132](bugs/L132-a-place-that-left-no-trace.md) |
| `why` blames a drive for a busy neighbour | It gave the drive's true latency, and no word of the neighbour | It now says that other VMs may keep the drive busy, and points to `baton top` |
| Drives that read as zeros beside a lost `data` pass for new | They do | Fixed, as [L461](bugs/L461-drives-of-zeros-pass-for-new.md) |
| `drive add` empties a written-off drive | It does | Fixed, as [L462](bugs/L462-drive-add-empties-a-last-copy.md) |
| `remove-disk` gives its PCI address to the next disk | It does, as the API says. With the old disk left in the guest, QEMU 7.2 failed the migration in three tries of three, and nothing was overwritten | Left. Programs rely on the lowest free slot, and a VM has only 24 addresses |

## Leads that have no id

These came up while version 21's fixes were tried, and were not traced.

- `python3 -m check --seed 11`: ENOSPC outlasted `move-while-full`. The check's own image wrote 574 MiB to nodes of 512, so the check seems to be at fault.
- Beside one full node, a second revert got 503 for two minutes. It looks like [H445](bugs/H445-a-sick-node-bars-a-second-revert.md).
- Two soaks each lost a node with nothing in its log. The scripts' clean-up then killed saved process ids, which had been given out again. Both passed in a namespace of their own.
