# H68: after reboots, a write-off waited for ever if the node's replica was being moved

## How it showed

The outside check found it. A node lost a drive, and a move of its replica began. The other two voters rebooted, with sound disks. They waited for the node, and it waited for its write-off, so I/O was held until `trust-disks`.

## Cause

[H27's rule](H27-a-power-cut-that-kills-a-drive.md) needs both other voters, and the leader did not ask them all. Once a move begins, the volume is no longer placed on the node, which has a stake in it only through the move's row.
That names the shards that are left and those that are new, but none that stays. One move is enough, if it is of that node's replica.

## Fix

The shards of such a stake now include the volume's placement, as they do before the move begins and after it ends.

The rule is the same, and so is the list of volumes that must pass it. Only more shards are asked, and each copy is judged by its own answer, given after the request, on a node whose drives all work.

## Test

`reboots_beside_a_lost_drive_need_no_operator_while_its_replica_is_being_moved`, on real processes.

## Cost

A drain or a write-off reads one more row for each move from or to its node. A write-off during a move no longer waits for the new copy, if one that stays is whole and current.

## Review

A tester reran both cases and the two runs that first showed it, and all passed. With a replica being moved, its drive emptied, one voter behind and the only current one down, the write-off waited and a drain was refused, with and without reboots. It was approved once that voter returned, and nothing was lost. By reading, the list of volumes that a drain checks is unchanged.
