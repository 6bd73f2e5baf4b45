# W30: the script for libvirt said that a guest had stayed, and it had moved

## How it showed

A tester cut the script off from both daemons for a few seconds, with `--p2p`. It aborted, and exited with 1. The copy went on, and left the only guest at the destination with no disks. It also exited with 1, after a good move, if its stderr could not be written.

## Cause

It took a guest that runs at the source for one that is not leaving. With `--p2p` the copy is the daemon's job and outlives virsh, and the script tried only once to cancel it. Its last `echo` ran under `set -e`.

## Fix

It cancels the job in each round, and aborts only once the source has none. A failure to print changes no exit code.

## Tests

`the_disks_are_not_taken_back_under_a_copy_that_outlives_virsh` and `the_scripts_exit_code_is_true_though_it_can_print_nothing`.

## Cost

None.

## Review

A tester reran both first cases, which pass. In the 12 single resets each exit code said where the guest was. One reset, of the answer to Perform, gives 1 with the guest left paused at the source, as it did before (see T14).
By reading only: a second Ctrl-C during the loop's `sleep` ends the script with 130, and nothing settled.
