# Backups have parity

## Status

Current. It adds to [the repository](backup-repository.md), whose format stays 1, and to [the checks](whole-backups.md) of what a backup builds on.

## Problem

One rotten bit spoiled a pack, and so every backup that shared it. A large VM's backups went on exiting with 0 for up to 15 more rounds ([L233](bugs/L233-a-backup-builds-on-unread-rot.md)).
A restore then gave back nothing of the VM, though all but 4 MiB was intact.

A repository has no finalisation. A cluster may be rolled back to 0.3.0, and another site may still run that, so 0.3.0 must restore, extend and prune what a later release has written.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Read all that a backup shares | The whole VM, each time | It was refused before. It also saves no earlier backup. |
| Append parity to each object, in a new format | No more requests | 0.3.0 would take every such object for damaged. |
| Hide it in a skippable frame of zstd | No more requests | 0.3.0 could read that. But under a key it lies within AES-GCM, which gives nothing of a damaged object, and a rotten nonce is beyond any help. Old objects could never get it. |
| **An object of its own, made of the stored bytes** | One more PUT for each pack and page | Chosen. A restore fetches it only on damage. It can be added later, and it is not cut short along with its object. |
| Parity across packs, which would mend a missing one | A pack could not be deleted without rewriting its group | No. A missing object shows in the listing, so no backup builds on it. |

The library is `reed-solomon-simd`, which is pure Rust under MIT and BSD licences.

## Decision

- **One recovery shard for 16 shards of 4 KiB.** That is 6.6% of a full pack, with the two tables of CRCs that find the damaged shards. An object of up to 4 KiB is in effect stored twice.
- **What parity has mended must still pass its seal,** and the sum in its name. So wrong or stale parity can't give wrong data.
- **A reader puts a mended page or pack back,** if its keys may write. Those are the same bytes under the same name, so it heals every backup that shares them, also for 0.3.0.
- **A manifest's parity is in its receipt,** `ID.made`, which was empty. 0.3.0 never reads that, and deletes it with the manifest. A mended manifest is not put back, since that could undo its deletion.
- **Whoever checks a pack sees to its parity:** a backup in the pack's turn, `verify`, and pruning. So an old repository has parity after 16 backups or one `verify`, and rotten parity is replaced.
- **In a folder, a file that fails with EIO is read sector by sector,** and mended like any other.
- **`verify` exits with 0 if all restores,** and names what it has mended on its error output.
- **`restore --accept-data-loss`** leaves as zeros what lies in a missing or ruined object, and lists those ranges. It still needs the manifest.

0.3.0 ignores the names of parity, so its pruning leaves them behind. The next pruning by a later release frees them.

## What is left

Damage to more than a sixteenth of one object and its parity, or the loss of a whole object, still spoils the backups that share it. If no listing shows that, up to 15 more build on it.

## What went wrong

- Several older tests spoiled one bit, and expected a failure that parity now prevents. They now take the parity away first, and so stand for 0.3.0's objects.
- A backup of one changed block sends about 9 KiB, where it was under 5: its pack is just over one shard.
