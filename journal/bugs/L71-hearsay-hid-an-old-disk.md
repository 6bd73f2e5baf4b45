# L71: a mark that was passed on hid an old disk

## How it showed

In seed 3032808 an old disk kept its identity, though two witnesses knew better. It had rebooted, so its doubt made good what it had forgotten, and nothing was lost.
But [a stale bookmark](L35-a-stale-bookmark.md) leaves no doubt, and then only the witnesses keep such a disk from voting.

## Cause

A disk gives a witness its new mark only once it has checked the old one. A move made it a member beside a node that had no old one. That node passed the new mark on, and it took the place of the evidence.

## Fix

A mark that hearsay outranks is kept until its disk has been shown it, in a heartbeat of its own just ahead of the usual one. No message changes. Such marks are saved after the shard's notes.

## Test

`a_mark_that_is_passed_on_hides_no_evidence_of_an_old_disk`, with and without a restart of the witnesses, and at version 18.

## Cost

A second heartbeat, for one round trip. Such marks are not themselves passed on.

## What went wrong

At first each of those heartbeats could vouch for the disk. One that died after reading only the first could then have replaced the evidence in the next.
Now only the usual one vouches. A model found that by reading. `a_disk_does_not_answer_a_witness_until_it_has_read_the_last_of_its_marks` withholds the usual one.

**L72:** the marks were at first saved only from version 19, so a witness that restarted in an unfinalised cluster forgot them. That gate was needless: version 18's build decodes the notes and ignores any bytes after them.
Version 18's own field could not have served, since it has one mark for each disk. The older mark shows up a restored disk, and the newer a disk whose copy has run elsewhere.
A witness that is rolled back to version 18's build drops these marks, and has L71 as that release always had. That was tried on real processes under load, with such notes on the drive: it kept its identity.

**L73:** a mark counted as shown once the disk had answered any later heartbeat. But a witness's first heartbeat after a restart has no echo, and so no mark.
A disk that had faced that witness before answered it, and the saved marks were dropped unseen. The time now counts from the first heartbeat that carried them.
`a_witness_that_restarts_drops_no_mark_that_it_has_yet_to_show` fails without that. It shows the disk going unnoticed; a lost write would also need a stale bookmark.
