# K55: a hostile destination could halt its source's volumes in spite of a hold

## How it showed

A reviewer of the admitted limits found it by reading. A host that is only offered a volume says that it was acknowledged an entry which the log lacks. The target halts until its node restarts (B9, B13).

## Cause

A target believed any offered host, since that could claim the volume and overwrite it anyway. Under a hold it can not.

## Fix

A destination is not believed while a hold bars its claim, or while a held migration's lock does. Its request is still turned away, so it reads nothing stale. If it has told the truth, it halts the target once the log makes it the owner.

A destination that may claim is still believed: to refuse it would cost it only one request more. Before cluster version 20 there are no locks, so that includes every disk but the lead.

## Tests

`a_destination_that_is_held_cannot_stop_the_sources_disks_by_lying` fails without the fix.

## Cost

Disks may go back in time, unnoticed by any witness, to a moment within a held migration. The destination's word then no longer halts the target, so an abort could succeed, and lose that host's writes with no alarm. The source's word still halts it, since the source has seen its `Yield`. Disks that go back to before the offer always had this gap. From version 22 the destination [has proof](../sealed-stamps.md), which halts the target again.
