# H510: `make test` fails in a clone under /tmp

## How it showed

`an_agent_refuses_a_folder_that_needs_a_link_in_a_private_tmp` failed with "No such file or directory".

## Cause

The test mounts a private `/tmp`, as systemd does. It carried the cluster's folder over, but not the program's.

## Fix

It carries both. Its assertion is as it was.

Beside it, `make package` and `make test-openstack` now work in a folder whose path has a space. `make test` still does not, since about twenty tests hand the program's path to a shell unquoted.

## Tests

With the program moved under `/tmp`, that test failed before the change and passes after it, with the cluster in `/tmp` or elsewhere.
