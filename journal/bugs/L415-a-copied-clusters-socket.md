# L415: an import on the host of a copied cluster overwrote a disk

## How it showed

It was found by reading, as what [L46](L46-another-clusters-socket.md) left. A copy of a whole cluster has the same id, and gives out the same generations. A command that calls one, and runs on the other's host, finds a socket at the right path. If that has a volume of the same name, it is overwritten.

## Cause

The command checked only that it could open the socket.

## Fix

An agent gives the name of the attachment or snapshot as the export's NBD description. A command asks for it before it copies. Its own attachment's name is random, so no other cluster has it.

## Tests

`a_command_on_the_host_of_a_copied_cluster_writes_nothing_there`

## Cost

One more handshake for each command. An agent of 0.3.0 gives no description, and is believed as before. So is a copy's snapshot of the same name and generation, which is only read.

## What a tester found

A real cluster ran beside its copy, with the same paths, and had volumes of the names that were to be made. `volume import` and `backup restore`, sent to the copy, each exited 2 and changed nothing.
A standby's update asks in the same way, which was only read.
