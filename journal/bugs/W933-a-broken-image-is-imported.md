# W933: a broken image is imported

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`volume import` exited with 0 and made a wrong disk from three inputs: a raw image whose pipe broke, an OVA with a sparse member in the POSIX format, and a VHDX without its last 100 bytes.

## Cause

The end of a pipe is taken for the end of the disk (`baton/src/image.rs`). The readers of OVAs and of images' headers miss the other two (`ova.rs`, `headers.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Require the size of a raw pipe. Read such a member rightly or refuse it, and refuse the short VHDX.

## Test

The cases [`import_of_broken_pipe`](../../crates/baton/tests/cases/import_of_broken_pipe.sh), [`sparse_ova_imports_garbage`](../../crates/baton/tests/cases/sparse_ova_imports_garbage.sh) and [`cut_vhdx_is_imported`](../../crates/baton/tests/cases/cut_vhdx_is_imported.sh) are expected to fail.
