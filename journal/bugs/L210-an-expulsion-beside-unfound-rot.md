# L210: an expulsion was called harmless beside rot that nobody had found

## How it showed

A review of 0.2.0 found it admitted in [demotion](../demotion.md). In the simulator, a survivor with a rotten block said that the other voter had no last copy.
`node expel` then needs no flag, and gives up the only good copy of a block that the third replica lacks (D9).

## Cause

A copy counted as whole until a read or the scrub found otherwise, and the scrub may take a week.

## Fix

A survivor reads all of its copy at full speed, with its snapshots and its base, as soon as the volume waits for the other voter. It stops if the wait ends.
For the first 5 s of that it does not report the wait, so a small copy is never called a risk. From then until the reading ends, it says that the other may have the last copy.

## Tests

`a_survivor_calls_no_expulsion_harmless_before_it_has_read_all_of_its_copy` fails without the fix.

## Cost

No format has changed. An operator who won't give `--accept-data-loss` waits until each survivor has read its waiting volumes, 2 MiB at a time on each shard. That competes with other volumes' reads.

No expulsion reaches a volume in those first 5 s, even with the flag. They were 10 s at first, which a scenario with slow reads caught.

A block can still rot after it has been read. Write-offs and revocations beside volumes that don't wait read nothing first, and go by the scrub.

## What a tester of the fix found

It found [L281](L281-an-expulsion-in-the-quiet-seconds.md). After the first seconds, an expulsion was refused and a write-off was held back.
