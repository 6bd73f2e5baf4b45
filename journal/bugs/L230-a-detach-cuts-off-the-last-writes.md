# L230: a detach cut off, after a second, writes that were still landing

## How it showed

A review of admitted limits found it. A client sends 64 writes under a limit of one a second, and disconnects in order. A detach then drops all but the first few (D17). None had been acknowledged.

## Cause

The controller waited for the host for one second, whatever that was doing, and only 400 ms if it said nothing else. The host went on applying the volume's limits.

## Fix

The host lifts the limits of a disk that is being detached with such writes left. The controller waits for as long as the volume's log shows writes landing, up to 20 s, over several tries of the call if need be.

A host that gets no write through for a second was still fenced. This fix's tester also found that one disk with no majority ended the wait for all. [L270](L270-a-detach-ends-at-a-short-stall.md) ends both.

## Tests

`a_detach_lets_the_writes_before_an_orderly_disconnect_finish_but_does_not_wait_for_long` now reads the slow disk back too. The controller's longer wait has no test in the project. One with a played host whose writes took 3 s passed, but any pause of 400 ms would fail it.

## Cost

Such a detach may get 503, and must be repeated.
