# H183: a guest that left while its socket was missing stayed held

## How it showed

A tester of migrations removed the source's socket just before a guest migrated. Its writes stayed held, though the socket came back and libvirt said that it had left (D25, B7).

## Cause

The agent took a missing file for the end of the export, and forgot the domain. With the folder gone, it could not match a domain's disks either.

## Fix

The agent goes by the sockets that it has bound and not closed. A path that is spelt as the agent spells it needs no folder to match.

## Tests

`a_departure_is_heard_while_the_guests_socket_is_missing`.

## Cost

None.
