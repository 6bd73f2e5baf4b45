# H965: finish gives up under load

## Status

Open. A trial cured its case, and is not in yet.

## Who found it

An independent tester.

## How it showed

With one node dead, and writes that took about 3 s, `finish` got 503 however often it was repeated. Other calls wait in the same way.

## Cause

A controller waits 2.5 s for each record, and a repeat commits its first record anew (`control/src/members/targets.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A repeat joins the first try. Or the record need not wait so long: with [a short queue in the store](../urgent-messages.md#the-store), the case passed at the first call.

## Test

The case [`finish_gives_up_under_load`](../../crates/baton/tests/cases/finish_gives_up_under_load.py) is expected to fail.
