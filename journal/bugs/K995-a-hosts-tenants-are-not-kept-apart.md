# K995: a host's tenants are not kept apart

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

With `kubelet` set, the agent parses the replies of tenants' libvirts as root. Under the AppArmor rule in the guide, any guest's QEMU can open any export of its host. `max_part=0` does not stop a host from reading tenants' partitions.

## Cause

The agent needs root to reach those sockets, and is one process. The rule covers the whole folder of sockets.

## Proposed fix

Dial those libvirts from a small privileged process, and run the rest without root. The other two have no design yet.

## Test

None. They are weaknesses of the design, and no attack has been shown.
