# W58: after a rebuild, a host that had yet to rejoin got a final 404

## Status

Replaced by [the roster](../roster.md): a rebuild now knows every host.

## How it showed

An attachment to a host that exported nothing, and was away for the rebuild, was refused as not retryable. The reviewer of a [test's change](../replaced-tests.md#l40s-fixture) noted it, and the author showed it.

## Cause

A rebuild finds only the hosts that export something, and an unknown host was taken for a wrong name.

## Fix

For ten minutes after a controller has begun to use a rebuilt catalog, an unknown host gets 503, with a message that names both causes. A snapshot's export now asks in the same way as an attachment.

## Tests

`a_host_that_a_rebuild_has_forgotten_is_waited_for`. The tests of L40 and L45 no longer wait for their host.

## Cost

A wrong name gets 503 for those ten minutes, after each start of a controller too. A host that is away for longer is unknown until it is back.

## Review

A tester attached to a host that a rebuild had forgotten: the call got 503, left nothing behind, and passed once the host was back. A revoked host is still refused at once.
