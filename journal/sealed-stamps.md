# Seal a destination's first stamps with the migration's lock

## Status

Current, from version 22. It ends [K996](bugs/K996-a-host-that-is-only-offered-a-volume-can-stop-it.md).

## Problem

A target stops if a host has been acknowledged an entry that its log lacks. A destination must be able to say so, since the log may have lost its very claim. It must not be able to make that up.

## Options

The figures are counted from the encoding, and only the last option was built.

| Option | Price |
| --- | --- |
| Believe only the owner | Nothing, but a log that has gone back to the offer serves the source again, and the destination's writes vanish with no alarm |
| A key of the whole cluster, and a code on every stamp | About 10 bytes in each request and each acknowledgement, and a hash for each write. The key must reach every node, and outlast any restored disk |
| A key of each volume, in its log | The same, and one more entry in every log |
| **The migration's lock as the key, on the first stamps only** | One commit at `begin` for a VM with one disk. A reply of about 35 bytes for each `Open`, claim and first write. One request each time that a migrated disk's target turns it away. For any other write, one comparison |

## Decision

The last. A log that has the offer has the lock, which is committed ahead of it. A log that has the sealed entries has made the host its owner, and needs no proof of later ones.
The destination learns the key only by claiming the lead, which is the switch. The seal covers the volume's id, since a VM's disks share the key.

The proof lives in the agent's memory, as the stamps always have. After a restart its `Open` is sealed again, until the next migration replaces the lock.

## What went wrong

The first plan sealed every stamp with the latest lock. The next migration would then have replaced the proof with one that the old log could not check.
