# W20: the benchmark passed a run whose data could not be read back

## How it showed

The checker was given an acknowledged write, and a read-back that got EIO. It found no violation. So `baton bench` would print
"PASSED: every promise held", and exit with 0.

The review that made the list found it.

## Cause

The checker judged only the data of reads that succeeded. An error was counted in the report's `errors`, which only our own tests looked at.

## Fix

`bench/src/check/errors.rs` makes each error a violation: of P1 in the read-back, of P3 for any other read of the owner's, and of P4 for its write or flush.
An error on a host that the VM has left is none. Nor is a closed connection: the VM resends, and that request is judged in turn.
A read-back that is never answered already made the run incomplete, and so did a snapshot that could not be read.

## Tests

`an_acknowledged_write_that_cannot_be_read_back_is_lost` and `an_error_breaks_a_promise_unless_the_vm_has_left_that_host`.

## Cost

A workload that fills its nodes, or destroys every copy of a block, now fails, though Baton's ENOSPC or EIO is then right. None of ours is meant to.

## Review

By reading: each outcome of a request, before and after the VM has left its host. Nothing was found.
