# T1562: a source that has written and falls silent keeps its destination's writes held

## Status

Open, with no known fix.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

The promises list it among what they need. [T120](T120-a-hold-with-no-word-from-the-source.md) is the case in which it has not written.

## Cause

Nothing but the source's libvirt knows whether those writes came before the guest left, or from a copy that has run on.

## Fix

None is possible in Baton: the two cases give it the same requests, and lifting the hold in the second overwrites acknowledged writes.

## Tests

`a_busy_guest_goes_on_though_its_source_dies_as_it_leaves` is expected to fail.
