# H1572: a test of held writes fails beside others in one process

## Status

Open, and not traced.

## Who found it

A developer of another fix.

## How it showed

It failed in 5 runs of 60 beside other tests in one process, and in none of 150 alone. `make test` gives each test its own.

## Cause

Unknown. It may be the fault of the test.

## Fix

None was tried.

## Tests

`only_a_devices_write_waits_for_room_and_only_while_its_connection_lasts`, which has no mark.
