# W2: a name that was used again was taken for a repeat

## How it showed

A snapshot of a new volume was answered with that of a deleted namesake. A migration of a new attachment was answered with an old one of that id, so `finish` moved nothing. A clone of a new snapshot was answered with the old one's.
A forced rebuild brought a deleted snapshot back, and the next of that name was answered with it.

The review that made the list found it.

## Cause

A repeat was told by names alone. And a rebuild dropped the old catalog's record of deletions that no log had yet.

## Fix

A call is a repeat only if each name in it stands for the same id as before, or for nothing. Otherwise it gets 409 `exists`. Attachments now have an id for that, and a clone keeps its snapshot's, in its label too.
A rebuild honours the old catalog's deletions.

If the catalog is lost outright, a deletion that no node had heard of is still undone, though since W17's fix it was not confirmed either. A call for a snapshot that a rebuild has recovered therefore passes for a repeat only until that is half an hour old.

## Tests

`a_snapshot_of_a_new_volume_is_not_answered…`, `a_new_snapshot_is_not_answered_with_a_deleted_one…` and `a_call_about_a_new_attachment_or_snapshot_is_not_taken_for_a_repeat`. The half hour has no test.

## Cost

New fields in three rows and in a label. A true repeat gets 409 if the name has passed on meanwhile, or if it comes after a rebuild and over half an hour late.

## Review

On real processes, an old migration's `begin` and `finish` were sent for a namesake of its attachment, before and after a forced rebuild, and got 409. Snapshots and clones by reading.
One case stays, as it must for [W7](W7-forgotten-migrations.md): an id that is used again for the *same* attachment and host is a repeat. It is answered `finished`, and moves nothing. Nothing else was found.
