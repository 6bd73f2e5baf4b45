# A confirmed switch is saved

**Status:** current.

## Problem

After an agent's restart, a VM's healthy disks waited 16 s for a sibling that had no majority. The agent
saved an export as claimed only on a controller's word, and none came after a migration. So every
restart of a VM that had ever moved repeated the switch, which needs every disk.

## Options

- **Save before the first acknowledgement.** No window is left, but a flush of the host's disk joins the two
  commits of every handoff, and a host with a bad disk can't take a VM.
- **Ask the lead volume after a restart.** Its claim says nothing of the others', so P6 would break.
- **Save afterwards, in the background.** A crash in between only repeats the claims.

## Decision

The third. "Every claim was committed" stays true for ever, so no crash can make a saved copy wrong. A VM that has
not written claims nothing, so a controller that records a switch also queues an update for the host.
[The limits](edge-cases.md#waiting) give the window that is left.

## What went wrong

The simulator's first test of a crash in mid-switch passed with the export saved too early. Its source had given
up, fenced on the lead volume, before the destination acknowledged anything. The source now sleeps until after
the crashes. The simulated host also used to save at once; it now loses what it learnt in its last 0.5 s.
