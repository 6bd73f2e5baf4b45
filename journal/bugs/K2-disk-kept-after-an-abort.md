# K2: a host keeps a volume after an aborted migration, and reads the next VM's data

## How it showed

A hostile destination claimed a VM's second disk and not its lead. The abort succeeded. The host went on writing to that disk after it was detached, and read what the next VM wrote to it.

The review that made the list found it.

## Cause

An abort only withdrew its offers, and ignored `TooLate` from any disk but the lead. No later call released that generation, and a former owner reads until it is released.

## Fix

An abort releases its generation on each disk that answers `TooLate`, logs an error, and names the host in the volume's history.
At first it did so to an honest destination too, if the lead had been salvaged: see [W4](W4-salvaged-lead.md).

A claim also releases every former owner but the source of its own migration (`State::claim`). So a grant that the controllers have lost track of, as in an incomplete rebuild, never reads a later VM's data.

## Tests

`a_host_keeps_no_hold_on_a_disk_that_it_claimed…` on real processes, and `a_new_owners_data_is_read_by_the_source…` in `proto`.

## Cost

What a claim does has changed, in version 18. The source is still fenced from the disk that was taken, and must attach it again. SECURITY.md admits that a host can stop a volume that it is offered.

## Review

By reading: a claim before, during and after an abort, a repeated abort, and what a claim releases. The test was rerun. No way to keep a hold was found.
**The fix made W4 worse:** after a salvage of the lead, an honest destination was taken for a hostile one, and lost its disks. W4's fix is for that, and was read.
