# W12: after a salvage, the old replicas fenced the rightful owner for good

## How it showed

Two nodes were cut off, and the volume was salvaged from the third and attached afresh. The agent restarted, and reached the old two first. Its VM got EPERM from then on.

The review that made the list found it.

## Cause

A restarted agent knows no epoch, so it believes any target. The old one had never heard of the new grant, and called it fenced. That answer is final.

## Fix

A target that is asked to open a session, or to claim, under a generation above any that it knows says only that the volume is not served here. Generations come from one counter, and a host
hears of its grant only once the offer is applied. So such a grant is either forged or from a later history. Once the session is open, the agent names the later epoch in each request, which the old target never served.

## Tests

`two_that_outlive_a_salvage_do_not_fence_its_new_owner`.

## Cost

If a salvage has lost a grant, and that owner's agent restarts, it waits until the volume is attached again, and only then gets EPERM.

## Review

Broken: the new answer is given only by a target that has applied its first entry. One that the old two have just elected puts the `Open` in its log, where it is fenced as before. The agent keeps asking, so it is likely to meet that moment if there is an election.
`two_that_outlive_a_salvage_do_not_fence_its_new_owner_as_they_elect_a_target` showed the old target serving it. That the answer is `Fenced` is by reading. A target that is not ready now answers with a route too, as the reviewer proposed, and that test passes. Nobody has tried to break that.

A later reviewer found [W37](W37-old-replicas-refuse-a-snapshot.md).
