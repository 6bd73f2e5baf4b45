# W43: an agent that restarts forgets a salvage

Not fixed, for want of time.

## How it showed

A tester of [W42](bug-W42-a-host-was-not-told-of-a-salvage.md) found it. The host reached the two old replicas, and not the salvaged one. Its agent was told of the salvage, and restarted. A write was then acknowledged by the old history.

## Cause

The agent keeps the news only in memory.

## Fix

None has been tried. Each exported volume could carry its count of salvages, as a snapshot's export does. The agent would save that, and the controller would fill it in.

## Tests

`news_of_a_salvage_is_in_what_an_agent_saves_for_its_restart` is expected to fail.

## Cost

None.

## Review

Not yet reviewed.
