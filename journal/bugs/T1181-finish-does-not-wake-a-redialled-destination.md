# T1181: finish does not wake a redialled destination

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

The relay of a vhost-user-blk destination was killed, and its guest was then migrated with `--no-hold-writes`. After `finish` had answered, the guest's write waited 3.4 to 3.9 s more. With the controller killed meanwhile, it still waited after 20 s. 0.4.0 does not have it: it came with L917's fix.

## Cause

Such writes wait until the agent hears that it is the owner. `tell_destination` (`control/src/attachments/migrations.rs`) acts only for a migration with a hold, so the agent hears at a later round.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Tell the destination at every `switch` and `finish`, or let the agent ask the target.

## Test

The case [`finish_does_not_wake_the_guest`](../../crates/baton/tests/cases/finish_does_not_wake_the_guest.sh) is expected to fail.
