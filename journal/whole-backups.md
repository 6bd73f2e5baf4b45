# A backup checks what it builds on, and pruning what it keeps

**Status:** current. It adds to [the repository](backup-repository.md), whose format stays 1: release 0.2.0 ignores the new fields and marks.

## Problem

A backup shared any pack that was listed, so one damaged object spoiled all later backups, which exited with 0 (L79).
Pruning went by names and times, so it deleted a whole backup for a damaged one (L80), or for another VM's (L78, L93).

## Options

The figures are computed, for a VM with 1 TiB of data, of which 1 GiB changes between backups.

| To check what is shared | Fetched by each backup | Misses |
| --- | --- | --- |
| Read it all | 1 TiB | Nothing |
| Compare listings | Nothing | Rot, for ever |
| **Compare listings, and read a sixteenth** | 64 GiB | Rot, for up to 15 backups |

| To check before pruning | Fetched for each expired backup | Misses |
| --- | --- | --- |
| Verify one that stays | 1 TiB | Nothing |
| Trust the newest | Nothing | Rot, and all damage since it was made |
| **Read what the next one that stays has, and the expired one lacks** | 1 GiB | Only damage that both have |

## Decision

- **A manifest has a fingerprint for each page:** a sum of its packs' lengths and ETags, or for files their lengths and times. Where that has changed, or 0.2.0 made the manifest, the packs are read.
  So a copied repository is read once, and nothing is sent again. A length for each pack would have changed the pages' format.
- **Each pack has its turn to be read,** by its sum and the backup's depth. A VM of up to 256 MiB is read in each backup, and one of over 2 GiB in 16.
- **A reader that finds a pack damaged leaves a mark,** so the backup after a `verify` never builds on what that found. A mark only causes a read, so a wrong one harms nothing.
- **A volume's identity is its id and a sum of the cluster's authority,** since every cluster counts from 1. It is handed on from backup to backup, and so outlasts a replacement of the authority.
- **Manifests of 0.2.0 have no identity.** Such a disk counts as the same volume as the next of its name if they share a pack, or if the cluster said so when the next was made.
  Two of 0.2.0's that are blank and of one size count too. So did any two with the same amount of data, until [L467](bugs/L467-pruned-for-a-namesake-with-as-much-data.md).

**What is left.** Rot that changes no listing, and that no reader with the right to write has met, can be in up to 15 backups of a large VM before it is mended.
A controller of 0.2.0 gives no ids, so backups made through one count as 0.2.0's.

## What went wrong

- Telling volumes apart by whether a backup was incremental needs no ids. But a VM that is stopped each night loses its snapshot, and would have kept a backup for each day.
- The first test of L90 used a link to itself as the unreadable file. It failed on the old code, but only by its exit code: the library reports that error, and hides the others.
