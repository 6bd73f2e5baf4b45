# W463: the status advised what would not work, and showed old news as current

## How it showed

By hand, on three nodes:

- With one dead, `status` and the live page said that its replicas would be rebuilt in ten minutes. No node could take them.
- With all dead, health was "warning" for about 3 s.
- An address with an empty `#token=` left the page on "ok" for good.

By reading: while a rebooted controller waited for its nodes, volumes that only needed its word were advised to `trust-disks`, which can lose data.

## Cause

- The advice for an absent node went by the clock alone.
- A volume with no live replica is in no report. A background round finds those once a second, and then waited 2.5 s for a target that could not exist.
- With no token the page asks nothing, so nothing took the last answer away.
- The advice for a volume in doubt did not look at the catalog's state.

## Fix

- The status asks the planner about an absent node's first eight volumes, as it did for a removal. It promises a rebuild only if they have a place and a majority.
- The status wakes that round after any shard has come or gone, and waits up to a second for it. The round asks for no target where every shard is down. With fewer than two nodes up, health is critical even with no catalog.
- The page clears itself when it has no token, and when a hidden tab is shown again with old news.
- Volumes that ask for the controller's word while the catalog is unconfirmed are advised `catalog trust`.

A node that falls silent, with its connection open, is still shown as up for four seconds. A shorter time would call busy nodes down.

## Tests

Those in `advice.rs`, and `without_a_good_token_the_page_asks_for_one_and_shows_nothing`. The hidden tab has no test.

## Cost

Each status describes up to eight volumes for each absent node.

## What a tester found

With one of three nodes down, `status` said that no other could take its replicas, and promised no rebuild. The live page was not tried.
