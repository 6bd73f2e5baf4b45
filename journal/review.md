# What a reading by an outsider found

The controller, the host's process and the network layer are outside the simulator, so they were read
with the protocol for ways to lose a write, give a wrong answer, or stop a volume. No way to lose an
acknowledged write or to read a stale one was found. Each bug below has a test that failed first.

1. **Taking a VM's first disk away left it unable to move.** The controller recorded the wish, the host
   refused it for ever, and no migration begins while a disk is leaving. It is now refused at once.
2. **A catalog from a backup reused volume ids.** The shards took `Create` for a repeat, so the new
   volume was the old one, data and all. Shards now report their highest id, and ids start above it.
3. **Any host could break the link between two shards,** with a relayed request just short of a frame
   that outgrew it once wrapped. Only what the target would accept is relayed now.
4. **Any host could exhaust a node's memory** in two ways. Unread `Pong`s counted for their one byte
   on the wire. And claims, which pass queued writes, passed every limit too.
5. **One stuck volume stopped its whole shard.** If its followers answered beats and nothing else (two
   failed disks; a restarted node without witnesses), its host's resends piled up until the shard read
   from no host. Now what has waited 3 s is dropped when memory is short, and its log isn't charged.
   `Route` in place of silence would have had the host resend everything at once, again and again.
   Dropping only old reads was not enough: each batch of resends took their place for 3 s more.
6. **Any host could load another's disks,** since its writes were fenced only after their turn in the
   log. A target now refuses a grant that it has never heard of, as it does for a read: from applied
   state, once its epoch is confirmed. A former owner's writes still take their turn, because only
   the log can tell a late write from the resend of one that landed.
7. **Any host could keep a controller busy** by joining over and over: each join had the directory
   sent and the catalog read. The directory now goes once for each connection, and only a host's
   latest join is heeded, once a second at most. Closing the connection would only have turned a
   flood of joins into one of handshakes.

The tests of the last two were written with their fixes, and were not run without them.

## Seen, and left

- An older catalog closes the exports that it doesn't know. The operator's guide says so.
- A salvage that was answered 503 may still be carried out when its node wakes, and two lost replicas
  that return together can serve the old history until the new target reaches them.
- A host can stop a volume that it holds, is offered, or has just lost, by claiming to have seen an
  entry that doesn't exist. It takes a restart of the target's node to undo.
- A controller that has lost its catalog still vouches for disks, of which it knows nothing.
