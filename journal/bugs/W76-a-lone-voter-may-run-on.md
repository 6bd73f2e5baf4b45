# W76: a second salvage gave no warning of two owners

## How it showed

A tester salvaged a volume, cut its only voter off with its host, and salvaged again from the nodes that had returned. The command did not ask for `--others-are-stopped`, and both owners wrote, as in [W13](W13-a-salvage-beside-a-living-majority.md).

## Cause

It took two silent nodes to make a majority. A salvaged volume has one voter, until its others have been built.

## Fix

For a volume that has been salvaged, one silent node is enough, unless a copy of its latest history knows of three voters.

## Tests

`a_second_salvage_asks_for_more_if_the_only_voter_may_be_running_on_with_its_host` failed without the fix.

## Cost

The flag is asked for more often.

## Review

A tester reran the case, which passes, and read the change. No fault was found.
