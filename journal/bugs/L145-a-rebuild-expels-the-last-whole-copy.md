# L145: a rebuild that expelled one node gave up last copies

A tester of [L82](L82-a-revocation-gives-up-last-copies.md)'s fix found it. `cert revoke` refused a node whose two peers were part-built, and `catalog rebuild --expel` then took it with no flag. So too for a node that had what a salvage lacked.

**Cause.** The fix assumed that one node hides no write. It hides no volume, but the others may have a log without its blocks.

**Fix.** Once the survey has found the volumes, each that has a member on an expelled node must pass the rule that guards revocations.

**Test.** `a_node_that_is_down_is_not_removed_expelled_or_revoked_with_what_a_salvage_lacks`.

**Cost.** Such a rebuild asks two more questions for each of the node's volumes.
