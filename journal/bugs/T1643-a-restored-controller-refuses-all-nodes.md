# T1643: a restored controller refuses every node, and names no way out

## Status

Open. The refusal stays, and now names a way out that is tested. No release had it.

## Who found it

An independent tester, on real processes.

## How it showed

A controller had been revoked, and the only other one was restored from a backup. Every node had joined again with a new key since that backup. No call helped, and `baton status` advised `invite`, which failed. Attached VMs went on.

## Cause

A controller hears of newer keys only from a node that it [already lists](../listed-keys.md). To it, these nodes look just like ones that the revoked controller has certified.

## Fix

`baton status` and `docs/ACCESS.md` name the way out: empty the catalog, delete `allowlist.json`, and rebuild.

The controller could instead believe an unlisted node that shows a roster signed with the controller's own key. That needs a new stage of a connection, and there was no time for it.

## What it cost

It takes an operator. The controller admits any certificate from its start until a node has connected.

## Tests

`a_restored_controller_that_lists_none_of_the_nodes_names_a_way_out_that_works`.
