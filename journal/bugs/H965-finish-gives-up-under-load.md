# H965: finish gives up under load

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

With one node dead, and writes that took about 3 s, `finish` got 503 however often it was repeated. Other calls wait in the same way.

## Cause

A controller waits 2.5 s for each record, and a repeat commits its first record anew (`control/src/members/targets.rs`).

## Fix

There was a third cause: a request was given up after a second, and its answer then dropped. So no commit that took longer was ever heard of. The answers of earlier copies now count.

While a commit has no answer, the controller asks for the volume's committed state ten times a second. Once the record would change nothing there, that state gives its outcome. So a repeat passes through the steps that are done, on any controller.
A commit is waited for up to 5 s while its target answers, and 2.5 s as before if there is none. A label with a version counts as taken if the log has that very label.

Sharing the first try's answer was not built. That answer may be from before the repeat began, and another controller may have undone the record since.

## What it cost

One description every 100 ms for each commit that takes longer than that. A `finish` is still up to three commits in a row.

## Tests

`a_repeated_finish_goes_on_from_the_records_of_its_earlier_tries`, and the case [`finish_gives_up_under_load`](../../crates/baton/tests/cases/finish_gives_up_under_load.py).
