# K36: a rebuild forgot which authority each member holds

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

After a rebuild, `status` no longer said that a revoked controller had the authority's key. An unforced replacement did not wait for a controller that was down, and shut it out (O6, O10).

## Cause

Both go by rows that only a member's connection writes, and a rebuild left out those of absent members.

## Fix

A rebuild writes a presumed row for each member that has a key in the roster. A revoked controller is presumed to have the present authority's key.
Once its authority is retired, its keys in the roster are marked as replaced, so later rebuilds don't warn of it again.
A replacement also waits for any enrolled member that has no row, as after a rebuild by 0.2.0.

## Tests

`keys::a_rebuild_forgets_neither_an_absent_controller_nor_that_a_revoked_one_has_the_key`.

## Cost

`expires_s` is 0 for a member that has not connected since a rebuild. No format changes.

## What a tester of the fix found

An absent host is waited for after a rebuild. A revoked host and a removed node hold nothing up.
