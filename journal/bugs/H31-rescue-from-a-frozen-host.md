# H31: a VM could not be rescued from a frozen host once a disk was being added to it

## How it showed

The agent was stopped, adding a disk got 503, and from then on so did every migration. A tester found it. It is the rest of [H21](H21-states-that-never-end.md).

## Cause

A migration left the joining disk out only if the host's connection had closed. A frozen host's stays open, and so does that of one which can't reach the nodes.

## Fix

It is left out if the host fails to export it when the migration asks. A host's `up` still means only that it is connected.

## Tests

`a_vm_is_rescued_from_a_host_that_froze…`.

## Cost

Such a migration takes 4 s to begin. A host that is only slow may lose a disk whose call has not been answered with success.

## Review

A tester reran the first case, and the migration began after 3 s. By reading, a disk is joining only before its call has succeeded, and a rebuild makes none so.
