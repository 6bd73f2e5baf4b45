# H1140: a forced replacement shuts out a full machine

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A host was up and serving, and the file system of its `credentials` was full. `cert replace-authority --force` retired the old authority after 15 s, and exited with 0. All I/O of that host's VMs hung, even once there was room, until the host joined again.

## Cause

`Credentials::renew` (`net/src/pki/credentials.rs`) uses a new chain only once it has saved it. `replace_one` (`baton/src/cert.rs`) retires the old authority though a running member is behind. Nodes use the same code.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Use the new chain from memory, and keep trying to save it. Or refuse to retire while a connected member is behind.

## Test

The case [`force_shuts_out_a_full_machine`](../../crates/baton/tests/cases/force_shuts_out_a_full_machine.sh) is expected to fail.
