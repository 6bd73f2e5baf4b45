# W947: a setting has no effect, and an impossible removal is accepted

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`migration_memory_s` was raised through the API, and migrations were still forgotten at the old age. Of four nodes one was revoked, and the removal of another was accepted.

## Cause

The task that forgets migrations reads that setting only when it starts (`control/src/upkeep/past_migrations.rs`). A removal counts revoked nodes among those that remain (`control/src/nodes/modes.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Read the current setting each time. Leave revoked nodes out of the count.

## Test

The cases [`migration_memory_is_not_changed`](../../crates/baton/tests/cases/migration_memory_is_not_changed.sh) and [`removal_counts_a_revoked_node`](../../crates/baton/tests/cases/removal_counts_a_revoked_node.sh) are expected to fail.
