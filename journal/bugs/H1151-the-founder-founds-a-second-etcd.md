# H1151: the founder founds a second etcd

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

All three controllers stopped, and the first came back first, without its etcd's data. The members then had different contents at one index, and all calls failed.

## Cause

Its settings said `ETCD_INITIAL_CLUSTER_STATE=new` for ever. Emptied, it founded an etcd with the same ids as the old one.

## Fix

`init` runs etcd once by itself, on private sockets and with a random token, to make the data. The unit's settings always say `existing`, so an emptied member does not start.
The package corrects the settings of an earlier release. A random token alone would have left two etcds, and controllers that list both.

## What it cost

`init --etcd` takes about a second more. An etcd that is wholly lost needs `init --etcd --again`.

## Tests

`a_lost_etcd_is_founded_again_only_on_request_and_its_missing_members_are_named`.
