# H303: a machine that starts long after its join shuts out a last copy

## How it showed

**Open.** It is what remains of [L193](L193-a-join-shut-out-a-last-copy.md), and showed in the set-up of [H246](H246-undoing-a-join-is-refused.md)'s test.
An empty machine joins as n1 while the cluster can spare that node. Then n3 goes down, and a VM writes. The new machine starts and gets the name with no `--accept-data-loss`, and the volume stops.

Nothing is erased. The old machine can join again with no flag, and the volume goes on with all its data.

## Cause

The join checks for last copies, but the old machine is shut out only when the new one connects.

## Fix

None was built. Checking again in `Registrar::promote` is not enough. No member refuses a higher serial, so the new machine is accepted under the name before any controller has decided.
A fix needs a certificate that counts only once it is promoted, and a record of the flag in the roster.

## Tests

`a_machine_that_starts_long_after_its_join_shuts_out_no_last_copy`, which is expected to fail.
