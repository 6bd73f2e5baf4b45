# L71: a mark that was passed on hid an old disk

## How it showed

In seed 3032808 an old disk kept its identity, though two witnesses knew better. It had rebooted, so its doubt made good what it had forgotten, and nothing was lost.
But [a stale bookmark](L35-a-stale-bookmark.md) leaves no doubt, and then only the witnesses keep such a disk from voting.

## Cause

A disk gives a witness its new mark only once it has checked the old one. A move made it a member beside a node that had no old one. That node passed the new mark on, and it took the place of the evidence.

## Fix

A mark that hearsay outranks is kept until its disk has been shown it, in a heartbeat of its own just ahead of the usual one. No message changes. From version 19 such marks are saved after the shard's notes.

## Test

`a_mark_that_is_passed_on_hides_no_evidence_of_an_old_disk`, with and without a restart of the witnesses.

## Cost

A second heartbeat, for one round trip. Until a cluster is finalised, a witness that restarts meanwhile still forgets the evidence. Such marks are not themselves passed on.

## What went wrong

At first each of those heartbeats could vouch for the disk. One that died after reading only the first could then have replaced the evidence in the next.
Now only the usual one vouches. A model found that by reading, and no test cuts a connection at that point.
