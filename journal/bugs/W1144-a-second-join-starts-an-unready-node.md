# W1144: a second join starts an unready node

## Status

Fixed. A reinstalled node still loses its `capacity`.

## Who found it

An independent tester.

## How it showed

`join` left a reinstalled node stopped, since its drives were unknown. The same command again started it, on the system's disk.

## Cause

The doubt was only in memory, and arose only while the config was first written.

## Fix

The reason is kept in `/etc/baton/node.unready`, which is written before the config. It counts until the node has run, or `--drives` names the config's drives.

## What it cost

Nothing.

## Tests

`a_reinstalled_node_keeps_its_rack_and_cores_and_never_falls_back_on_the_systems_disk`.
