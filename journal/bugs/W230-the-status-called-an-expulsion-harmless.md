# W230: `status` said that an expulsion loses nothing, and the command asked for the flag

A tester of membership noted it as a lead.

## How it showed

One volume waited for a node, beside a whole survivor. A second volume might have had its last copy on that node. `status` said that `node expel` "loses nothing that is known of" (O10). The command rightly refused.

## Cause

The status went by the reports of the volumes that wait. The command looks at all of the node's volumes.

## Fix

The status runs the command's own check, and names the volumes at risk. If that takes over a second, it claims neither.

## Tests

`demotions::the_status_calls_no_expulsion_harmless_that_would_give_up_another_volumes_last_copy`.

## Cost

While a volume waits for a vote, `status` takes up to a second longer.

## What a tester of the fix found

`status` agreed with the revocation's check, with an empty disk and with an old one. With the old one both were wrong (L181).
