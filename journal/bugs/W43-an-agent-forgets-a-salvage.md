# W43: an agent that restarted forgot a salvage

## How it showed

A tester of [W42's fix](W42-a-host-was-not-told-of-a-salvage.md) restarted the old host's agent before its VM was detached. It read the old history again, and a write was acknowledged and lost.

## Cause

The agent kept the news only in memory.

## Fix

Each volume of an export says how often it has been salvaged. The agent saves that with the export, and a controller puts it in every export that it sends. That also takes the place of the list that [W37](W37-old-replicas-refuse-a-snapshot.md) gave to snapshots' exports.
It answers once that is saved ([W64](W64-a-salvage-before-its-save.md)). A host that never got the news is as one that is cut off ([W13](W13-a-salvage-beside-a-living-majority.md)) until a controller next sends it that export.

## Test

`news_of_a_salvage_is_in_what_an_agent_saves_for_its_restart`

## Cost

A field in an export's volume, on the wire and in the agent's file.

## Review

A tester ran the first script again, and the restarted agent's requests waited. They also did when it was killed at once, or had been down for the salvage, so long as a controller answered. **Broken (W64):** an agent that is killed just as the salvage returns, and restarts while the controller is away for 4 s, has a write acknowledged and lost. Killed a second later, it does not.
