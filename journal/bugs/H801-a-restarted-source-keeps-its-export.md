# H801: a source that restarts during `finish` keeps its export for up to a minute

## Status

Fixed. Nothing was lost, and no answer was wrong.

## How it showed

`vhost_user_disks_keep_every_promise_through_the_faults_of_hosts` failed once. Eight writes of a zombie were never answered. Its migration was due to finish just as its agent was killed and restarted.
That run's logs were not kept. We staged the story below with slow disks, and it failed in the same way in three runs of three.

## Cause

`finish` tells the source to close its export, releases its grants, and then drops the export's row. A source that is down is left to be reconciled when it joins.
If it joined before that commit, the row was still there, and so it kept the export. Only the audit closed it, up to 60 s later.

Over NBD such an export answers EPERM. A fenced vhost-user disk [halts](../vhost-user-blk.md), so its requests wait until the export is closed.

## Fix

If the source has not answered, it is told again after the commit, and the call does not wait for that. If it is still down then, it joins later, and finds no row.
With that, the story passed in 17 runs of 17, with the kill at various times.

An abort and a detach have the same order, by reading, and are unchanged. Their export is fenced too, and the audit closes it.

## Tests

`a_zombies_disks_are_closed_though_its_agent_restarts_as_its_migration_is_finished`.
