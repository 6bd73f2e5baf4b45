# L402: a retry that replaces its connections disk by disk gets the first attempt's devices

## How it showed

A migration onto block devices failed at its end, and the dead guest left a held write. The second attempt ended one disk's connection, made a new one, and went on to the next disk. The source was idle. The new connections got the old devices, and the dead guest's write overwrote an acknowledged one. So [L235](L235-a-dead-guests-write-that-looks-new.md)'s advice, to make new connections, was not enough.

## Cause

With an idle source, the end of one of the destination's connections does not abort the migration, since the VM may have moved. A second connection counted as another attempt only while the first was still open.

## Fix

A held destination gives out a volume's device once. Another request for it aborts the migration, and begins one with a new generation.

The migration's row already had `may_have_moved`. It is now set whenever a volume's last connection on the destination ends and the migration stays open. A rebuilt catalog knows nothing of ended connections, so a migration from before a rebuild counts as if one had ended.

| Rejected | Why |
| --- | --- |
| A list of the volumes that have arrived, in the row | It is exact, but would wait for version 21, and a rebuild would lose it all the same |
| The agent renews a device for each new connection | It must tell a new connection from a repeated call, across its own restarts |

## Tests

`an_attempt_that_replaces_its_connections_disk_by_disk_has_a_generation_of_its_own`, with and without a rebuild.

## Cost

An attempt can be aborted though no guest had its devices. That happens if the catalog is rebuilt, or a disk is unplugged, while its disks are still being connected.

## What a tester of the fix found

The dead guest's write no longer lands, on real devices. By reading, no other order of connections gets a used device: the end of the destination's last one always aborts, and any other leaves the mark.

## What a tester found

Its case passes on real devices, in a guest kernel. By reading, no order of calls gives a held device out twice: the end of the destination's last connection aborts the migration, and any other end sets the flag.
