# H131: `node expel` could not end a wait beside a rebuilt replica

A tester of the core found it in 0.2.0.

## How it showed

A disk was replaced, and a second node died during the rebuild. The new replica completed its copy from the survivor. Two whole replicas were up, and only a salvage could go on (D9).

## Cause

Only a demoted member could inherit the vote of an expelled survivor. A replica on a new disk or a spare node is a learner.

## Fix

If no demoted member can inherit, a learner outside the survivor's failure domain does. [The argument](../demotion.md) is unchanged, since it rests on the survivor's log alone.
Such a volume therefore no longer counts as ended. The operator's word is still needed.

## Tests

`spare_replicas::a_replica_that_is_being_rebuilt_inherits_the_vote_of_a_survivor_that_is_expelled` in the simulator, and the real-process test of [H130](H130-one-of-two-voters-written-off.md).

## Cost

To delete such a volume, expel its lost voter first. Version 18 has no expulsion, so there it must be salvaged first. No format changes.

## What a tester of the fix found

A learner inherits the vote after a power cut too. But a rebooted survivor was trusted (L155), and so was a learner with no replica (H196).
