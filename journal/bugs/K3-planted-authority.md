# K3: a forced replacement of the authority does not shut out the thief

## How it showed

During a forced replacement, a thief with the old key posed as a controller, and had a controller or a node trust an authority of the thief's own. It read a VM's disk afterwards, and `status` was clean.

The review that made the list found it.

## Cause

A member took `Certify`, `Revoked` and `Directory` from any controller's certificate, on any connection, and so did a controller. Any list of authorities passed. Connections were closed only if the oldest authority's number changed.

## Fix

- A member takes those three messages only on a connection that it has dialled to a controller's address. A controller takes them from nobody.
- A gateway passes on only its peers' calls. It used to pass on a `Certify` too, which a host would have taken for the gateway's own.
- A new trust must be one authority, or two in a row, and the newest must have signed the member's chain. If that one is new, the last newest must vouch for it.
- Connections are closed whenever any key leaves the trust, and all within 5 s however many there are.
- The command waits up to 15 s for members to hear of the retirement. It and `status` name those that have not.

A thief that can also take over a controller's address can still give a member a successor of its own, while the old key is accepted. The member can't tell the two apart.
It then either takes the real one from a real controller, which closes its connections, or is shut out by the retirement.

## Tests

`a_thief_cannot_have_a_controller…` and `a_thiefs_connection_to_a_node…` on real processes. `an_authority_that_is_being_replaced_cannot_plant…` and `connections_end_with_any_authority…` in `net`.
`a_gateway_passes_on_no_peers_word…` and `a_member_that_has_missed_the_retirement…` in `control`.

## Cost

A process with over 500 connections remakes them faster than before. The command takes a second or two longer.

## Review

On real processes, a thief made a successor of its own with the leaked key, and tried to join under it during a replacement. It read nothing afterwards.
By reading: an inbound connection in a gateway's name closes the real one, and so is never taken for it. A thief that keeps doing so can keep a node from hearing of the retirement,
but the command and `status` then name that node. A name that a thief has enrolled *before* the replacement is certified anew, as the guide warns.
