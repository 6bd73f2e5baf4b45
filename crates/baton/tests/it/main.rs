//! Tests of the `baton` binary, on real clusters. They are one program, because each links slowly.

mod api;
mod bad_input;
mod fencing;
mod garbage;
mod guest;
mod harness;
mod libvirt;
mod live_migration;
mod outside_clients;
