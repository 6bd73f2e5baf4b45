# W270: a read got EIO when drives were out for over 30 s

## How it showed

A review of 0.2.0 found that the guides promise an error "only where waiting can't help", and yet admit this one.
In the simulator, a drive of each of a volume's nodes was unplugged for 50 s. A read got EIO, though all three copies were intact (C5).

## Cause

After 30 s, a drive that failed everything counted the same as one bad sector.

## Fix

The read goes on waiting while a drive that may hold the block fails as a whole: the target's own has lapsed, or its log or another member's is stuck.
The volume is still reported as unreadable after 30 s. The wait ends when the drive recovers or is written off.

## Tests

`a_read_waits_out_a_long_outage_of_a_drive_on_every_node` fails without the fix.

## Cost

No format has changed. Such a read waits for an operator if the drives never return. So does the read of a bad sector, while another drive of the target's node has failed.
What is left is [W271](W271-eio-for-a-sector-that-recovers.md).

## What a tester of the fix found

With all three nodes' file systems shut down for 50 s, a read waited, and was right afterwards. By reading, the read of a bad sector now also waits while any other member is stuck, even one that is only full.
