# W161: a slow detach deleted the next attachment's connection

## How it showed

A tester of Cinder delayed a detach, repeated it, and attached the volume again on that host. The first call went on, and closed the new export (D29, A8).

## Cause

Cinder does not tell a driver which attachment a call is for. The driver guessed from the records, and then deleted every connection on the host.

## Fix

Each attachment has a connection of its own. The driver adds its name to the connector, which Cinder saves after the call and hands back at the detach.
For a record from an earlier driver, it reads the records again after it has read Baton, and stops if they have changed.

## Tests

`test_a_slow_detach_spares_the_next_attachment`, and `test_a_slow_detach_of_an_old_record_spares_the_next_attachment`.

## Cost

It relies on Cinder saving the connector after the driver has answered, as Cinder 29 does. Otherwise every record is treated as an old one.

## What a tester of the fix found

98 random operations through Cinder left no wrong writer and no leftover.
