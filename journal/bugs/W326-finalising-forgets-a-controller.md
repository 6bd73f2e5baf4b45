# W326: finalising forgot an absent controller after a rebuild

## How it showed

A tester of upgrades lost etcd while one controller was down and still on 0.2.0. After the rebuild, `upgrade finalise` succeeded, and that controller could not start (U3). `status` never listed a controller that was down as a problem.

## Cause

The controllers were taken from the rows that each writes as it runs, which a rebuild does not restore.

## Fix

Every controller whose key is in the roster counts too, until it is revoked. `status` warns of one that is not heard.

The roster has no addresses of controllers. So a member that joins before that controller returns is not given its address.

## Tests

`a_controller_that_has_not_run_since_a_rebuild_is_missed`.

## Cost

A controller that has joined and never run, or is gone for good, must be started or revoked before finalising. Until then `status` warns.

## What a tester of the fix found

Coming from either release, an absent controller blocks finalising until it is revoked. The warning returned within 20 s of a rebuild, and ended when the controller started.
