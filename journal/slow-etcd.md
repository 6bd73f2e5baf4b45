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

The test had a second cause of its own. It chose free ports on 127.0.0.1, and let them go before etcd bound them. So two tests could share one etcd, and one key.
With 24 copies at once and 1,000 ports to choose from, 6 of 600 runs failed: four with `Contended`, and two when the other test's etcd stopped.
Each test now has a loopback address of its own, and none of 600 failed. Its assertions are unchanged.

We can't prove which of the two causes was the one seen.
