# T1320: a needless detour doubles a busy host's wait

## Status

Open. The cause is known, and there was no time to try a fix.

## Who found it

A developer, who ran the case of [T986](T986-relayed-requests-starve.md) on d5c917a0.

## How it showed

The relayed host's reads took 0.1 s, as they should. But two writes from a direct host waited for 10.5 s. That was one run of three, beside five other jobs on a busy machine. The others had 5.1 and 7.5 s.

## Cause

In a later run one direct host waited for 9.6 s, and the others for 4.5. Only that one had resent anything: about its whole queue through a follower, and then once more directly.

A host that the target leaves unread hears only its pongs and a few answers. If those are late, it takes a detour. When it next hears the target, it returns, and sends all that is unanswered again.
The first copies are still in its socket, so the next writes wait behind the queue twice.

Since the fix of [T1500](T1500-relayed-writes-collapse.md), three hosts in two runs took such detours, and none waited longer than the others. But the simulator still shows it, with 10.3 s where the queue needs 4.7.
A cure would be to send nothing again on returning to a connection that has lasted, if it already had those requests.

## Tests

`a_needless_detour_does_not_double_that`, in the scenarios of `starvation.rs`, is marked. The test before it is its control.
