# H1151: the founder founds a second etcd

## Status

Fixed, but for members that came to differ under an earlier release. They have the same ids, so only a comparison of their contents could tell, as for [L1147](L1147-a-rotten-row-names-another-volume.md). That has not been attempted.

## Who found it

An independent tester.

## How it showed

All three controllers stopped, and the first came back first, without its etcd's data. The members then had different contents at one index, and all calls failed.

## Cause

Its settings said `ETCD_INITIAL_CLUSTER_STATE=new` for ever. Emptied, it founded an etcd with the same ids as the old one.

## Fix

`init` runs etcd once by itself, on private sockets and with a random token, to make the data. The unit's settings always say `existing`, so an emptied member does not start.
The package corrects the settings of an earlier release. A random token alone would have left two etcds, and controllers that list both.

`init --etcd --again` asked only the members that its controller lists, and the founder lists only its own. It now also listens on its member's peer port for two seconds. Each old member that runs dials that port, and the command then refuses.

## What it cost

`init --etcd` takes about a second more. An etcd that is wholly lost needs `init --etcd --again`.

## Tests

`a_lost_etcd_is_founded_again_only_on_request_and_its_missing_members_are_named`.

`a_member_that_an_earlier_release_has_founded_anew_is_not_believed` is expected to fail.
