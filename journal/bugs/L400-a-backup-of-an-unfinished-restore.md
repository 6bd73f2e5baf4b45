# L400: a half-filled volume became the VM's newest backup

## Status

Fixed. [L465](L465-a-killed-restore-without-its-attachment.md) has the rest, for version 20 and for 0.3.0's command line.

## How it showed

A backup ran from cron while its VM was being restored under the same name. It snapshotted the half-filled volume, and exited with 0. Later restores and a standby then gave a disk that the VM never had (D1, D6).

## Cause

Nothing told a controller that a volume was not yet whole. The attachment of a restore kept other attachments away, but no snapshot.

## Fix

A restore or an import creates its volumes as *unfinished*, in their rows and their labels. Only an attachment with the creator's name can have them, and only the creator can snapshot them. Its last change clears the mark.
The mark outlasts the attachment, a salvage and a rebuild of the catalog.

Before version 21, and for 0.3.0's command line, the controllers go by the names `unfinished-restore-…` and `unfinished-import-…`, from the volume's creation until that attachment ends.

A standby needed no mark, though one was proposed. Its record already says when an update or a promotion is unfinished, and the nodes keep that record from version 20.
So a snapshot of its volumes is refused while the record says so, unless it is the update's own. A snapshot that was pending when an update began could still have reached the log halfway through, so the update's attach waits for it.

## Tests

`repositories::unfinished`, and `an_update_waits_for_a_snapshot_that_is_pending`.

## Cost

One more label in the log for each restored or imported volume.

## What a tester of the fix found

No half-filled backup or clone, in 48 stories. But a VM could attach the blank volume that a follower had made and not yet recorded. That is now refused too.
