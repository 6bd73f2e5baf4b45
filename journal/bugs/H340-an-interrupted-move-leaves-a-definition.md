# H340: an interrupted move left a definition with dead sockets

It was a lead from a tester of libvirt.

## How it showed

After a move that failed at its very end, the script exited with 1, and the destination listed a domain that could never start.

## Cause

libvirt defines the domain at the destination before the source hears of the outcome. The script destroyed that copy, but did not undefine it.

## Fix

Once the disks are settled, the script undefines the other end's domain if that is shut off and names the sockets that are gone. It keeps NVRAM and TPM state, which both hosts may share. A host that is out of reach keeps its definition.

## Tests

`a_guest_does_not_run_twice_when_virsh_misses_the_end_of_its_migration`. None leaves a definition at the source.

## Cost

None.

## What a tester of the fix found

With a `virsh` that left the source's definition and reported failure, the script removed that definition. SIGTERM and a killed libvirtd left none at the destination.
