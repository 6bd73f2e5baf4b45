# W1144: a second join starts an unready node

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`join` left a reinstalled node stopped, since its drives were unknown. The same command again started it, on the system's disk.

## Cause

The doubt was only in memory, and arose only while the config was first written.

## Fix

The reason is kept in `/etc/baton/node.unready`, which is written before the config. It counts until the node has run, or `--drives` names the config's drives.

Until then, a second `join` puts its `--drives` and `--capacity` in the config.

A node's reports give each drive's room, but not whether a limit has set it. So a node that is reinstalled on the same paths gets the room that it had as its `capacity`, if a drive is now over a ninth larger than that. `join` says so.
If the controller has not seen the drives, the node stays stopped as before.

## What it cost

A node that is reinstalled on larger drives, at the same paths, keeps its old size until `--capacity` or its config says otherwise.

## Tests

`a_reinstalled_node_keeps_its_rack_and_cores_and_never_falls_back_on_the_systems_disk`.
