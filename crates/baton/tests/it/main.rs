//! Tests of the `baton` binary, on real clusters. They are one program, because each links slowly.

mod api;
mod bad_input;
mod harness;
