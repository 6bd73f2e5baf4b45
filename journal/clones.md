# A clone is born with a gap

**Status:** current. It builds on [layers](layers.md). Its borrowing and lending are now [one kind of fetch](one-way-to-fetch.md).

## Problem

A thousand clones of one image must spread over the cluster, be usable at once, and outlive their source. So each is an ordinary volume
that copies its snapshot in the background. That copy must never land on a block that has been written or trimmed since. A clone may be
snapshotted, cloned, moved or rebuilt before it is full. A revert has the same needs.

## Options, weighed on paper

1. **Share the source's units.** It copies nothing, but puts every clone on the source's three shards.
2. **The target reads through to the source, and fills the clone through its log.** The source is read once. But a fill is a write that must
   lose to earlier writes, which a replica with a gap can't judge. It comes later in the log than a snapshot of the clone that needs it.
   And reads need a second path, which overlays two answers.
3. **Call the snapshot version 1 of the clone, and begin each replica with a gap of that version.** Filling is then repair, from another source.

## Decision

The third. "Keep the higher version" already protects later writes and trims, files the blocks beneath any snapshot of the clone, and makes a read
wait for its extent. The store needed one new set of extents, and the rest is `core/shard/fill.rs` and `lend.rs`.

- **Any replica of the source lends,** since a snapshot never changes. A clone fills even while its source has no majority. Hosts never read the source.
- **An unfilled extent is no flaw.** The source's three replicas keep it safe, so a clone is healthy from the start, and can change targets and move.
- **A pin in the source's log keeps the snapshot.** Each replica of the clone tells its target once it is full and flushed. When all have, the target
  logs `Filled`, and a controller then ends the pin. A replica that joins later gets the blocks from its peers.
- **A lender gives a block as damaged only once its own repair has given up.** The clone then asks its peers, as for any damage.
- **A revert is the same, from the volume's own snapshot.** Its entry's index is the version, and the gap is in the extents that have changed since.
  Only the blocks that have changed are filled. History stays one line: later snapshots survive, and `since` marks the reverted blocks.

What it costs:

- Each replica reads the source for itself, so three times in all.
- Until [T19](bugs/T19-a-boot-storm-of-clones.md), the first read of an extent waited for all 1 MiB of it.
- Loans share repair's class in [the scheduler](scheduler.md), so a wave of clones slows a rebuild on the same link. A loan within one shard is not scheduled,
  but a shard has only two in the background, each flushed before the next.
- A clone's `Filled` waits for every member, and while one is away the pin stays. A revert's waits only for those in touch, if they are a majority.

## What went wrong

- A founder that joined just after the first entry got an ordinary gap of version 1 alone. Repair took it for a flaw that no peer could mend, and
  the fill never saw it. The simulator found this once in 2,500 seeds. Such a gap is now unfilled, however it came about.
- A revert first filled whole extents, and a replica with a gap took the extent for changed. It then had versions that its peers lacked. The data was the
  same, but once such a block was damaged nobody could repair it. One seed in 12,000 found this. A replica now repairs first, and then fills just what has changed.
- Extents that reads were waiting for counted against the background's width, so one clone with a silent source stopped the others on its shard.
- A lender remembered that an extent's repair had been hopeless, and so lent the next block to be damaged there as lost. The clone kept that loss, though
  the block's last good copy was only away. New damage now clears those verdicts. A review found this, and the next.
- A revert on full nodes was accepted, and left the changed blocks unreadable until there was room. It is now refused.
