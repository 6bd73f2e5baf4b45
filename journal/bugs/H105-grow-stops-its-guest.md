# H105: `volume grow` stopped its guest in three ways

A tester of clients found all three (D21, C9).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Ctrl-C left the guest paused | The command put the signal off, but a terminal sends it to the whole group, and so to `virsh resume` | The pause has its own process and group, as for [H95](H95-a-killed-grow-leaves-a-guest-paused.md) |
| A frozen controller kept the guest paused | The order to hang up went through it | QEMU asks its agent itself, [by a run of reads](../growing-under-a-guest.md) |
| A QEMU with `-runas` lost its disk | The agent hung up on it, and it could no longer open the socket | The agent checks the new user's rights, and spares a QEMU with a new root, a relative path or a passed descriptor. The command first has QEMU make a trial connection |

Growths of two disks of one VM now take turns, since either could have ended the other's pause.

## Tests

Those in `guest_tools/pauses.rs`, and in `host/src/redial.rs`.

## Cost

The agent compares two sizes for each request. With an agent of 0.2.0, a growth that needs the pause fails after 5 s, and the guest runs on at its old size.
The agent can't see a security module's rules, or a link that has gone from QEMU's path since it started.

## What a tester of the fix found

200,000 random reads caused no hang-up, and 0.2.0's command works with a new agent. A disk that copies on read gave H180.
