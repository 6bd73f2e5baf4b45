# W7: an ended migration was forgotten, and its repeats fenced the running VM

## How it showed

A migration was aborted, and the catalog rebuilt. A job that was replayed began it anew, and its `finish` took the disks from the source. A migration that a controller with a slow clock had ended was forgotten within seconds.

The review that made the list found it.

## Cause

A volume's log dropped a migration's label with its grant. And the leader compared its own clock with another's.

## Fix

Each volume's labels keep the last eight migrations that ended, with their verdicts, until it is detached. A rebuild restores their rows. An abort makes the offer first if need be, so that there is a label.
The leader forgets a migration only once it has also known it as old for an hour, by its monotonic clock.

A job that is replayed later than that is refused only if its `finish` names the generation that its migration first had, as for L8.

## Tests

`a_migration_that_was_aborted_stays_aborted…`, `migrations_that_were_finished_stay_so…` and `a_migration_is_not_forgotten_at_once…`.

## Cost

The format of a volume's state, which grows by up to eight labels, of about 50 bytes as a rule. Migrations are kept an hour longer.

## Review

A finished migration was replayed on real processes, after the VM had moved back and the catalog had been rebuilt. It moved nothing. The labels and the leader's clock by reading.
One claim here was untrue, and is corrected: an abort leaves the attachment's generation as it was, so a `begin` that names it is still carried out.
