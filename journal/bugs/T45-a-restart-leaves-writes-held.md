# T45: a restart as a guest leaves keeps its writes held

Part of this bug is open. A tester of clients saw it twice (B7).

## Fixed: libvirt can still tell

After the agent's restart, libvirt still shows a domain that is in post-copy, or whose definition is "shut off (migrated)".
The agent asked, but dropped each such domain whose sockets did not exist, and a starting agent has yet to make them. It now keeps all that it finds when it connects.

`a_departure_is_found_by_an_agent_that_asks_libvirt_before_it_has_its_exports` shows it. The fix costs nothing.

## Open: libvirt has forgotten

A domain with no definition is gone once it has migrated, and after libvirt's own restart a definition is "shut off (unknown)". The event is then the only evidence, and it is not repeated.

Without it, two histories look the same. In one, the guest wrote and then migrated. In the other, libvirt lost the answer to its last call and resumed the source, which wrote and was then destroyed.
In both, the source has written since `begin` and has no domain, and the destination has one that is "running (migrated)". In the second, the held writes are an older copy's,
and would overwrite acknowledged ones ([L33](L33-a-guest-runs-twice.md)). So they wait for `switch` or `finish`, and `status` says so.

`a_guest_writes_though_libvirt_forgot_it_while_its_agent_had_no_connection` is expected to fail.

## What a tester of the fix found

An agent that restarted after the guest had left learnt that from real libvirt.

## What a reviewer found

The event is not the only evidence. libvirt writes the reason for a shutdown to the domain's log, which outlasts both restarts. Only root reads that, so a `release` hook would have to pass it on. That fix has not been tried.
