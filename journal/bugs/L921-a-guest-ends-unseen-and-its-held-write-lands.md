# L921: a guest ends unseen, and its held write lands

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

It is what remains of [L235](L235-a-dead-guests-write-that-looks-new.md). A destination's guest leaves a held write on a block device, and ends while its agent is not watching. A later switch lets that write overwrite newer data.

## Cause

The agent renews a device only if it hears of its guest's end. The libvirt hook notes only guests that have migrated away (`host/src/libvirt/departures.rs`).

## Proposed fix

Have the hook note the end of every guest. It goes with H963.

## Test

None. It needs a real nbd device, libvirt and an agent's restart together.
