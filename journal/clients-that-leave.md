# What becomes of a client's writes when it leaves

**Status:** current. It ends L60 and W87.

## Problem

NBD has a server finish the requests that come before an orderly disconnect. The agent dropped all that a closed connection had left unread, since the client
might have reconnected and written newer data (W87). Yet it kept a held write whose client had died, and that landed on the source's later, acknowledged one (L60).

## Options

For W87, by reasoning:

| Option | Verdict |
| --- | --- |
| Finish them only if no other connection has used the disk since | It drops the writes of a client with several connections, or with a reader beside it. |
| Record the ranges that others write, and drop what overlaps | More state, and a later read could still miss the writes. |
| **Take them first** | Nothing is dropped, and nothing is recorded. |

## Decision

At a hang-up the agent looks through what is unread. If that ends in a disconnect, the client stays until its writes are taken, and the disk's other clients wait.
An event may be out of date, so after each read of a client the agent asks the kernel whether a rival has hung up. A disk with one connection, as under QEMU, has no rival and pays nothing.
This replaces the record of each disk's last asker.

A held write is cancelled as soon as its client hangs up or disconnects. When the hold is lifted, the agent asks the kernel about each client once more, and only then lets the writes go.

## What went wrong

At first that last look missed a client that had only shut its sending side, behind more writes than the agent had taken (L64).

Nothing can order two connections that both wrote and both closed while the agent was stopped. The earlier connection goes first. Neither had an acknowledgement.

A detach right after such a disconnect cut an 8 MiB write short in 18 runs of 20 (W99). A controller now asks a live host to finish them before it fences.
It waits at most 20 s ([L230](bugs/L230-a-detach-cuts-off-the-last-writes.md), [L270](bugs/L270-a-detach-ends-at-a-short-stall.md)), since a detach must also work on a host that is stuck. Sending `Unexport` first would have needed no new command, but a disk that leaves a running VM gets none.
