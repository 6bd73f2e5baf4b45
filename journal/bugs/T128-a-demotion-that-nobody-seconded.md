# T128: a voter is demoted though one survivor hears it

## Status

Open, and not fully traced. Seen only in simulation, in a run that demotes with no delay. No data was lost.

## How it showed

[The stricter judge of failure domains](../strict-judges.md) failed seed 9000403. The target was cut off from both followers for 0.4 s, and just afterwards sent an entry that demoted one.
The other had heard that one throughout. It had last agreed to such a demotion 3.5 s earlier, in another absence.

## Cause

Unknown. The target may have kept that earlier answer, as in H87.

## Test

None yet. `baton-sim replay 9000403` showed it, but any change to the core may re-roll that seed.
