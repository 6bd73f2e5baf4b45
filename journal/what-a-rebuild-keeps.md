# What a rebuild does with each table

## Status

Current. Deposits are from version 20.

## Problem

A rebuild left alone every table that it did not know. So an old catalog's standby followed again after its promotion ([L77](bugs/L77-a-promoted-standby-follows-again.md)),
and a lost catalog ended all scheduled backups ([L81](bugs/L81-a-rebuild-forgets-schedules.md)).

The rule is now that what must outlive the catalog is kept where a rebuild finds it, and that a row which only an old catalog has lets nothing erase or overwrite data.

## Options

None of the losers was built, and the sizes are estimates for 10,000 VMs.

| Where schedules and standbys are kept | Outcome |
| --- | --- |
| As labels in volumes' logs | The default schedule has no volume, nor has that of a stopped VM, nor a new standby. A promotion of several volumes would not be one step |
| In the roster | About 5 MB, which no frame holds, sent to every node three times for each update of each standby. A revocation would wait behind that |
| On the nodes, a row at a time | Each deleted row needs a tombstone for ever |
| **On the nodes, in 256 signed slots** | **Chosen.** A change sends about 20 KB. A deleted row is missing from its slot's next version |

## Decision

A [deposit](../crates/control/src/backups/deposits.rs) is all the rows of one slot. One transaction changes a row and its slot, and the call is answered once a majority of the nodes has flushed that.
Each controller sends its own nodes what they lack, so new nodes get the deposits, and signatures stay current. A rebuild asks every node, and takes each slot's latest version.
A last slot, the seal, is filled once all the rows of version 19 are deposited. It tells an empty slot from one that was never deposited.
[A finalisation waits for it.](bugs/L140-finalising-returns-before-the-deposits.md)

Without a deposit, [an old row keeps only the powers that the logs bear out](../crates/control/src/backups/v19.rs).

| Table | What a rebuild does | What an old row can do |
| --- | --- | --- |
| `volumes`, `placed`, `moves`, `unconfirmed`, `salvaged` | Made afresh from the logs | Finish a growth that was accepted |
| `volume-names` | Made afresh from the logs and the tombstones | A `deleted` row counts as a tombstone. It is written only after the log has the deletion, and ids are never reused |
| `attachments`, `exported` | Made afresh from the grants | Give its id to the attachment with the same lead and generation |
| `snapshots`, `pinned`, `holds`, `releases`, `unfinished` | Made afresh from the logs | Nothing |
| `migrations`, `ended` | Open ones and each VM's last eight from the logs. Other ended ones stay | Answer a repeated call. One that was open ends as its lead's log says |
| `nodes`, `enrolments`, `revoked`, `roster-head`, `roster` | From the signed roster | Add a change of members of the same era. Hold up a removal, by `needed_by` |
| `hosts` | Added to, from the roster and the grants | List a host as absent |
| `left`, `superseded` | Added to | Have a node asked for its copies, and waited for |
| `marks` | Raised to what the peers have seen | Show a disk to be old. Marks only rise, so an old one accuses no sound disk |
| `backup-schedules`, `standbys`, `deposits` | From the deposits | With no deposit: make backups but prune none; follow only on volumes that an update still has |
| `backup-jobs` | Emptied, and made again from the schedules | Nothing. It used to delete the snapshots of its repository |
| `invitations`, `erased` | Emptied | Nothing. A salvage has [left each deletion with its remnant](bugs/W128-a-deleted-snapshot-returns.md) |
| `history` | Stays | Be shown. A standby believes it only where its generation is the log's |
| `authorities`, `certificates` | Stay | Hold up a replacement of the authority, until members say again what they hold |
| `successions`, `replaced-keys` | Stay | Nothing: only version 18 reads them |
| `controllers`, `leader` | Stay | Nothing, once their heartbeats stand still |
| `counters`, `era`, `rebuilt`, `format` | Numbers leap past the new era. The version only rises | Nothing |

### What it costs

- Changing a schedule or a standby needs a majority of the nodes, and one flush of their data folders. So does a promotion.
- Each controller asks its nodes what they hold, every 2 to 60 s. That has not been timed on a large fleet.
- After a rebuild every VM's backup is due at once.
- A change is lost if every node that saved it is lost before the others have it, and the catalog too.

## What went wrong

- The first rule for version 19 believed any attachment named `standby-…`. A follower that wakes after a promotion makes one too, and may die before it takes that back.
  It writes nothing, so the rule now asks for a write.
- A promotion that had reached the catalog alone could be seen, and its VM started. It is now confirmed before it is shown.
