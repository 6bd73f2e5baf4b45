# H1145: a worker keeps its first authority

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`backup serve` ran through two replacements of the authority, and its `BATON_CA` file was renewed after each. From its next new connection it reached no controller, and made no backup. It did not exit, and its log did not mention TLS.

## Cause

`remote::client` (`baton/src/remote.rs`) reads the file once. `standby follow` would fare the same.

## Fix

The client reads the file again at each handshake. If it is away or has no certificate, the last contents count.
To read it only after a failure would have gone on trusting an authority that was taken out of the file.

## What it cost

One read of a small file for each connection.

## Tests

The case [`worker_keeps_its_first_ca`](../../crates/baton/tests/cases/worker_keeps_its_first_ca.sh).
