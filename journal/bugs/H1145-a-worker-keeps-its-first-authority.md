# H1145: a worker keeps its first authority

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`backup serve` ran through two replacements of the authority, and its `BATON_CA` file was renewed after each. From its next new connection it reached no controller, and made no backup. It did not exit, and its log did not mention TLS.

## Cause

`remote::client` (`baton/src/remote.rs`) reads the file once. `standby follow` would fare the same. The CSI driver was not looked at.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Read the file again after a failed handshake.

## Test

The case [`worker_keeps_its_first_ca`](../../crates/baton/tests/cases/worker_keeps_its_first_ca.sh) is expected to fail.
