# T45: a restart as a guest leaves keeps its writes held

A tester of clients saw it twice (B7).

## Fixed: libvirt can still tell

After the agent's restart, libvirt still shows a domain that is in post-copy, or whose definition is "shut off (migrated)".
The agent asked, but dropped each such domain whose sockets did not exist, and a starting agent has yet to make them. It now keeps all that it finds when it connects.

`a_departure_is_found_by_an_agent_that_asks_libvirt_before_it_has_its_exports` shows it. The fix costs nothing.

## Fixed: libvirt has forgotten

A domain with no definition is gone once it has migrated, and after libvirt's own restart a definition is "shut off (unknown)". The event is then the only evidence, and it is not repeated.

Without it, two histories look the same. In one, the guest wrote and then migrated. In the other, libvirt lost the answer to its last call and resumed the source, which wrote and was then destroyed.
In both, the source has written since `begin` and has no domain, and the destination has one that is "running (migrated)". In the second, the held writes are an older copy's,
and would overwrite acknowledged ones ([L33](L33-a-guest-runs-twice.md)). So they waited for `switch` or `finish`.

## What a tester of the fix found

An agent that restarted after the guest had left learnt that from real libvirt.

## What a reviewer found

The event is not the only evidence. libvirt writes the reason for a shutdown to the domain's log, which outlasts both restarts. Only root reads that, so a `release` hook would have to pass it on.

## The hook

The package installs one. It reads the end of the domain's log, and leaves a note beside each of the guest's sockets ([`libvirt/departures.rs`](../../crates/host/src/libvirt/departures.rs)).
The agent looks there when libvirt is away or knows no such guest, and takes a note as it would the event: any later write voids it.

An agent knows only of its own writes, so the hard part was a note that outlives one.

| Option | Why not |
| --- | --- |
| A `prepare` hook removes the note when the guest starts again | It misses a QEMU that is started by hand, and its failure would keep a guest from starting. |
| The agent removes it when a client connects | A block device's client never leaves. |
| Believe no note from before the agent's start | That is the commonest case: the guest left while the agent was down. |
| **The note says whether an agent was running, and each agent empties the folder as it starts** | An agent that crashes twice, or between the note and its yield, still leaves the writes held. |

libvirt 9.0 gives a hook no reason, so the log is the only source. Its last line of a start or an end counts, and only for a minute: if the log's disk is full, that line may be of an earlier guest.

`a_guest_writes_though_libvirt_forgot_it_while_its_agent_had_no_connection` runs the shipped hook under real libvirt. `the_hook_frees_no_stale_copy_when_a_guest_that_went_on_at_its_source_ends` plays the second history.
