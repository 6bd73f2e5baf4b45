# Controllers hold the authority, and members keep one key

**Status:** current, but for how members are shut out, which is now [the roster](roster.md)'s. It replaces the offline authority and the certificates without expiry of [connections](connections.md).

## Problem

An operator made every key on their own machine, and copied it to its member. No certificate expired or could be renewed, and a leaked
authority meant a new cluster. The install took 66 commands for a first volume on three machines (below). We want joining with one command,
renewal and replacement in a running cluster, and no clock that can stop I/O.

## Options

**Where the authority's key lives.** Joining and renewal need a signer that is online.

| | A copy of the catalog yields | A lost catalog | Cost |
| --- | --- | --- | --- |
| In the catalog, as Docker Swarm and Consul keep it | Every identity | Loses the authority | Least |
| An intermediate for each controller | Nothing | Loses nothing | Adding a controller needs the root's key, so that is online too, or carried by hand |
| **On each controller's disk** | Nothing | Loses nothing | A successor must reach the other controllers |

**Replacing it.** Three steps (trust both, sign with the new, drop the old) need every member to finish the first before any starts the
second, so one absent host blocks all. With a cross certificate there are two, and only the last waits.

**Renewing.** A new key at each renewal would bound a stolen key's use, if expiry shut anyone out. It doesn't, by design. With one key for life, a
renewal holds no secret, needs no request, can be repeated freely, and changes no key file.

**Carrying it.** A call to the API would need an HTTP client and the API's addresses in every node and agent. Two messages on the link
that a member has anyway need neither, and work with whichever controller that is.

None of the losers was built: no measurement would have told them apart.

## Decision

- **The key is on each controller's disk.** A successor goes through the catalog, sealed with its predecessor's key, and is deleted from there at the retirement.
- **Handshakes take place at the start of 1970,** when every certificate becomes valid. So the libraries' ordinary checks run, and no date can fail them.
  Controllers renew by their own clocks, and bar only a member that they have never seen.
- **The catalog pins each member's key.** Otherwise the thief of an authority could have a forgery renewed by the next.
- **A token names one machine and its roles,** and binds to the first key that proves itself in each. So the call can be repeated, and not replayed. Of the signing
  request only the key is read. The token holds the authority's fingerprint, and the joiner also demands a controller's certificate, since any host has one from that authority.
- **A retirement closes every older connection,** 10 ms apart in each thread. Any of them could be a forger's. A plain renewal closes none, and keeps the TLS sessions that make a glitch cheap.
- **`init` and `join` set etcd up too,** by `etcdctl member add`. Each role has a user of its own, since a controller's files now hold more than a host's should reach.

| Commands, to a first attached volume | Before | Now |
| --- | --- | --- |
| Three machines, each a node and a host, one a controller | 66, of them 7 edits and 3 copies of keys | 10, with no edit |
| Three controllers with etcd, three nodes, two hosts | 107, of them 11 edits and 8 copies of keys | 25, with no edit |

Each line of the guide counts once for each time that it is run, and so does copying keys to a machine. Building, and copying the program or its package, count in neither.

`make rehearse` followed both, from the package, and passed at its first try (3069cfa, 13 minutes).

What a replacement costs, at 3069cfa: six nodes of two shards, 64 hosts and 1,000 IOPS for 30 s, with the data in memory, on a machine busy with other work (load 28 to 42 on 32 cores).
The runs took turns, and `baton bench` found every promise kept.

| | Each replacement took | Write p99 | Longest write | Target changes |
| --- | --- | --- | --- | --- |
| Four replacements in a run | 2.6 to 3.0 s | 6.9 and 5.5 ms | 81 and 89 ms | 0 |
| None | | 6.4 and 6.3 ms | 25 and 39 ms | 0 |

Five more, through `workloads/demo.toml` with its frozen host and killed node, kept every promise too. It has not been tried at the target's size.

What this gives up:

- A controller's machine is now worth the whole cluster's identities, and not just its own. Revoking one is not enough: `status` asks for a replacement.
- Only controllers bar an overdue newcomer. A node doesn't know all members, and its clock must not matter. Such a certificate can come only from `baton cert issue`.
- `--again` gives a name a new key, but the old one's certificate works until the name is revoked or the authority replaced.
- A member learns of controllers only when it joins.
- A lost catalog forgets whose key is whose. After its [rebuild](catalog-rebuild.md) it learns again from each member that connects.
- etcd's certificates last a century, and its authority is replaced by hand.

## What went wrong

Found by reading the design as an attacker would, before it ran. The first two have tests.

- A certificate's issuer was taken at its word. The old key can sign a "successor" of its own, which passed for the real one. A chain that needs a cross certificate now counts as the old authority's.
- Members' `ca.pem` were compared by version. A false controller could have added an authority without raising that. They are now compared whole.
- A verdict on a connected member outlived `--again`, so the old key would have been certified once more, even by the next authority.
