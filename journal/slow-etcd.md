# A slow answer from etcd is still an answer

## Status

Current.

## Problem

`on_etcd::a_transaction_goes_on_guarding_what_it_has_written` failed once, in the first `make test` of a fresh clone. Its output was not kept. It passed 40 runs of 40 on a busy machine.

With each of etcd's flushes delayed by 1.6 s, as just after a build has written gigabytes, it fails at its first commit with `Unavailable`. So the guard was right, as far as we can tell, and the catalog's client was wrong:
it hung up on a member after 1.5 s. With one member the call then failed, though its write landed. With three, the copy sent to the next member was refused because of the first.

## Options

- **Let the test repeat its commits.** Controllers would still fail calls beside a busy disk.
- **A longer timeout.** A dead member would then hold each controller for that long.
- **Ask the next member after 1.5 s, and go on listening to the first.**

## Decision

The last. A call ends after 4.5 s, as it did with three members. `a_commit_succeeds_though_etcd_stalls_for_two_seconds` tests it.

## What went wrong

We reproduced a failure of that test, and can't prove that it was the one seen.
