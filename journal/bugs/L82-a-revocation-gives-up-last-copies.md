# L82: a revocation gave up last copies unasked

## How it showed

A tester of admitted limits stopped one of a volume's nodes, wrote, and revoked the other two. Both commands exited with 0, and the write was gone.

## Cause

Revoking was unchecked by design, so that a hostile node could be shut out at once. Expelling and removing each had a check of their own, with other holes:
[L83](L83-a-down-node-is-not-asked.md) and [L110](L110-an-expulsion-misses-a-volume-that-is-down.md).

## Fix

One function, `Losses::without`, now decides for all three. It goes through every volume that the catalog has on the node, and names one if:

- the node has a remnant of it;
- no copy in reach, on a node that is neither revoked nor failing, is shown to have every entry and to be able to get every block. That is the rule of write-offs, less its wait for repairs that can run;
- the members that would be left can make no quorum, so that only a salvage could go on.

The check and the revocation commit under one version of the roster, so of two revocations at once the second is checked again.
`--accept-data-loss` skips the check, and so shuts a hostile node out in one command.

`catalog rebuild --expel` had the same fault. With no catalog nobody can list the expelled nodes' volumes, so it uses the rule that a rebuild already had for unreadable drives:
one node that is unaccounted for hides no write, and two may.

## Tests

`last_copies.rs`. Tests that gave up two of three nodes now pass the flag.

## Cost

A revocation of a node asks each of its volumes' shards once, 256 volumes at a time. It is refused while a volume on the node has no whole copy elsewhere in reach, even if one that is away would have done.

## What a tester of the fix found

The second revocation was refused before finalising too. A rebuild still gave up last copies (L145). The check outlasted its call from about 10,000 volumes on, and now passes with 16,000.
A first revocation can stop a volume until a node that is down returns, which the guide now says. A controller of 0.2.0 refuses the new flag.

That first revocation stays allowed. It loses no write, and the volume goes on once the absent node is back. This bug's own case needs it to pass, as it did in 0.2.0.
To refuse it would send the operator to `--accept-data-loss`, which also skips the check of last copies.
