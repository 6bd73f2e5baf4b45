# W1152: a rebuilt etcd has one member

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After all three members were emptied and the catalog rebuilt, only the first ran, and `status` was "ok". `join` did not mend a member that had lost its data.

## Cause

`status` never looked at etcd's members, the guide had no step to add them again, and `join` took a listed member for a sound one.

## Fix

`status` names each controller whose member is missing or silent. `join` replaces a member that has no data. RECOVERY.md has the steps.

## What it cost

Each `status` makes one call to etcd, and one to each packaged member. A silent one delays it by a second.

## Tests

`a_lost_etcd_is_founded_again_only_on_request_and_its_missing_members_are_named` and `a_controller_whose_member_of_etcd_has_lost_its_data_gets_a_new_one`.
