# W934: a growth does not follow a migration

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A vhost-user-blk disk grew during a migration, while the destination could not reach the controller. The guest wrote to the new space at its source, and got EIO there after its move. Another guest was paused during a growth and then migrated, and never saw the new size.

## Cause

An agent refuses whatever lies past the size that it last heard of (`core/src/agent/disk/mod.rs`). A paused guest's notice of a growth does not move with it (`host/src/vhost_user/protocol.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Past the size that it knows, an agent asks the target before it refuses. A destination tells its guest the size.

## Test

The cases [`grown_guest_gets_errors_after_its_move`](../../crates/baton/tests/cases/grown_guest_gets_errors_after_its_move.sh) and [`paused_guest_misses_a_growth`](../../crates/baton/tests/cases/paused_guest_misses_a_growth.sh) are expected to fail.
