# H260: a fenced source that had written leaves its destination waiting for a controller

## How it showed

It is what remains of [H184](H184-a-fenced-source-and-no-controller.md), as seen while fixing that. The last controller dies between the fence and the switch, and the source had written since `begin`, or the fence has reached only some disks. The destination's writes are held until a controller runs (C9).

## Cause

Only the source's libvirt knows whether a guest that has written has left, and a released source's `Yield` is refused.

## Fix

From version 21, each log goes on treating a released source as the hold's source: it reports the hold to it, tells it of waiting writes, and takes its `Yield` and its withdrawal. Its writes stay fenced.
The agent has not changed, so it yields on just the evidence that it needed before the fence. The destination alone still decides nothing, since that is L111.

A released source can't open a new session, and only a new session had shut out the late `Yield` of an agent's last run. With the lead released and another disk not, the next run could have written behind such a yield.
So its `Open` ends the source's say instead. If the agent restarts as well, the writes wait for a controller.

To wait for the source's yield in place of fencing it would have needed no new version. But it leaves an idle source that is fenced on only some disks.

## Tests

`a_destination_needs_no_controller_though_its_fenced_source_had_written`, `a_source_that_has_been_released_from_any_of_its_disks_still_yields`,
`a_source_whose_lead_is_released_withdraws_its_yield_before_it_writes_another_disk`, and `a_released_sources_yield_from_the_agents_last_run_is_refused`.
