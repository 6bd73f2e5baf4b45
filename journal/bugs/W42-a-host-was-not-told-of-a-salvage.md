# W42: a host that the controller reached went on writing to the history before a salvage

## How it showed

A tester of [W13](W13-a-salvage-beside-a-living-majority.md) found it. The host reached the two old replicas and the controller, but not the salvaged node. Its writes were acknowledged and lost, until its VM was detached.

## Cause

Only the salvaged shard told hosts.

## Fix

The controller tells the volume's hosts too, before the call returns. Their requests then name the new history's epoch, and an earlier target serves none of them.

The tester also salvaged after an incomplete rebuild, from a copy that had missed the attachment. No host was known, so none counted as silent. Such a volume now always needs `--others-are-stopped`.

## Tests

`news_of_a_salvage_goes_with_each_request_so_that_no_earlier_history_serves_it` covers the agent. `a_host_that_only_the_controller_can_tell_of_a_salvage…` covers the controller's part, and fails without it.
`a_clone_outlives_its_snapshot_though_a_rebuild_saw_only…` demands the refusal.

## Cost

A new command. A salvage waits for up to half a second for a silent host.

## Review

A tester ran the first script again, and the host's writes waited. Once it had been told, a new attachment, on that host or on another with its view, and a second disk that was unplugged and plugged in again, all got 503. **Broken (W43):** if the agent restarts before the VM is detached, it reads the old history again, and a write is acknowledged and lost. The refusal after an incomplete rebuild was only read. It covers the tester's case, but still needs two of the placed nodes to be silent, and that placement may be old.
