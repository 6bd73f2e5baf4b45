# W140: any user could read backups in a folder that existed

**Status:** fixed.

## Problem

A tester of workers backed up, with no key, to a mount point of mode 755. Only a folder that Baton made itself was private.

## Decision

Each backup that is not encrypted takes other users' rights off `vms/`, in older repositories too. The group keeps what the umask gives it, so that workers and followers can share.

**Tests:** `repositories::faults::other_users_are_shut_out_of_backups_that_are_not_encrypted`.

**Cost:** A reader that is neither the owner nor in the group must join the group.

## What a tester of the fix found

A repository of 0.2.0 is closed to others too.
