# W1142: parity mended no pack that a bucket sent only in part

## Status

Fixed where the bucket withholds at most a sixteenth of the object. Open beyond that.

## Who found it

An independent tester.

## How it showed

One bit flipped at the end of a pack in MinIO, which then sent all but its last 138 bytes. The backup did not restore.

## Cause

A failed read kept none of its body, and only a folder's files were read again in parts.

## Fix

A bucket's object is read up to its failure, and again from as far behind that as parity can mend.

For a bit elsewhere MinIO withholds 1 MiB, a quarter of a pack. Only parity that spans objects could mend that, and it would tie together objects that are pruned apart. The guide says that such a bucket needs redundancy of its own.

## What it cost

Two more reads of an object that fails.

## Tests

`an_object_of_which_a_bucket_sends_only_a_part_is_mended`.

For what is open, the case [`bucket_withholds_more_than_parity_mends`](../../crates/baton/tests/cases/bucket_withholds_more_than_parity_mends.sh) is expected to fail.
