# W242: a rebuild closed a connection that was being made

A tester who checked a record of requests against the promises found it.

## How it showed

A controller died within a VM's first connection on another host, and its catalog was lost. The repeat got 409, since the connection "was closed when its VM's migration ended" (A8, O12).

## Cause

The connection was logged before the migration's offer. Without an offer, it looks like one that an abort has closed.

## Fix

The offer comes first. A migration that a rebuild finds without its connection goes on if the call is repeated. It is aborted if that connection is deleted, or if it is in another's way.

## Tests

`a_destinations_connection_is_logged_after_its_offer_which_does_not_outlast_it`.

## Cost

None. Another call for the same volume can still log the connection early, if it runs in the same moment.

## What a tester of the fix found

160 VMs of three disks met a rebuild at a random step. No data was wrong, and no attach was left half done. One got stuck, which is H242.
