# W190: deleting a half-promoted standby leaves half-written volumes

A developer found it while fixing W145.

## How it showed

A promotion was cut short, and the standby was deleted. A VM then got volumes with half an update in them.

## Cause

`standby delete` took a promotion that had begun for one that had ended.

## Fix

It ends the promotion first, for the volumes that are left.

## Tests

`deleting_a_standby_that_is_half_promoted_leaves_its_volumes_whole`.

## Cost

That deletion needs the volumes to be available.
