# H155: an agent's start deleted other programs' sockets

## How it showed

A tester of clients read it in the code, and the test below confirmed it. With `sockets` set to a shared folder, a start cut off another cluster's exports, or a QEMU's monitor.

## Cause

The start removed every `*.sock` there.

## Fix

It removes only sockets that have its own cluster's names, and on which nobody listens.

## Test

`a_start_clears_only_its_own_clusters_dead_sockets`.

## Cost

None.

## What a tester of the fix found

Another program's socket survived a start.
