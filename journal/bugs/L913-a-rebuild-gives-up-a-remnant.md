# L913: a rebuild of the catalog gives up a remnant

## Status

Fixed, but for a remnant whose record was never deposited. That takes a catalog that was lost under 0.4.0, or within a second of the salvage.
Once the salvaged volume is deleted, the only trace is then on the absent node itself. The only cure would be to ask for the flag at every expulsion, which would teach operators to give it.
The second could be closed by depositing before a salvage is answered. That was not attempted.

## Who found it

An independent tester.

## How it showed

After a salvage, a snapshot or most of the new volume was only in a remnant on one node. With that node down, `catalog rebuild --expel` needed no flag. With one of its drives away, a plain rebuild forgot the remnant, and the drive was then written off.

## Cause

Only the catalog recorded who has a remnant. A rebuild judged the volumes that other nodes had shown, and a remnant may be its volume's only trace.

## Fix

The leader deposits those records on the nodes, as it does schedules. A rebuild also counts the remnant that any log names as its source. [The judge](../one-judge.md) then refuses the expulsion, and a rebuild waits for a drive that may hide a remnant.

A remnant that was discarded still counts for a rebuild while the salvaged volume names it and the old volume is not deleted. That only asks for the flag.
A catalog that was lost under 0.4.0 has left no deposit, so a remnant is then missed if the salvaged volume has been deleted.

## What it cost

One deposit when a remnant is made, and one when it goes.

## Tests

`a_rebuild_gives_up_no_remnant_unasked_with_a_node_or_a_drive`.

`a_rebuild_gives_up_no_remnant_unasked_whose_record_was_never_deposited` is expected to fail.
