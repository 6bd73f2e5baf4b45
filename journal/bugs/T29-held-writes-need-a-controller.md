# T29: a controller's restart held a guest's writes for good, after a move with `--postcopy`

**Status:** fixed by [held offers](../held-offers.md) and [asking libvirt](../asking-libvirt.md).

## How it showed

A tester stopped the controller for 3 s as such a move ended. The script called `finish` once and gave up, and the guest's writes waited until an operator acted.

## Cause

[L33's fix](L33-a-guest-runs-twice.md) holds the destination's writes until a controller says so.

## Fix

While writes may be held, the script repeats `finish` for ten minutes.

**What is left:** they wait for as long as no controller answers. To let the agent go on by itself would bring L33 back, which loses data.

## Tests

`held_writes_go_on_once_a_controller_is_back` failed without the fix. `a_guest_that_might_have_gone_by_post_copy_writes_with_no_controller` is expected to fail.

## Cost

With no controller, the script ends ten minutes later.

## Review

A tester reran the first case, once: the script waited for the controller, exited with 0, and the guest went on writing. The limit of ten minutes was not tried.
