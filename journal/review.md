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

## Left at first, and looked at again

Each has a test that was seen to fail without its fix.

- **A salvage that was answered 503 was still carried out when its node woke,** however long the other
  two had been serving. It now names the shard's latest report, and is refused 3 s after that. Asking
  whether the replica has a target would not do: on waking, it has yet to hear of one.
- **A host that had lost a volume could stop it for the new owner,** by claiming to have seen an entry
  that doesn't exist. Only the owner, or the host that is offered the volume, is now believed. Either
  could overwrite all of it anyway. A receipt with a keyed hash on each answer would close that too,
  but costs 16 bytes and a hash for each write, and a secret in each volume's state.
- **A controller that had lost its catalog vouched for disks,** of which it knew nothing.
- **A restored catalog gave out generations again.** A VM whose disks it had closed could then not be
  attached. Shards now report their highest generation, as they do their highest volume id.

## Seen, and left

- An older catalog closes the exports that it doesn't know. The operator's guide says so.
- Two lost replicas that return together after a salvage have a majority of the old history until the
  new target reaches them. It then replaces both, and an agent that has heard of it ignores them.
- A volume remembers four former owners. A resend from before those is `Fenced` even if it had landed.
  Its VM lost the volume five owners ago, and no number of aborted moves counts toward that.
