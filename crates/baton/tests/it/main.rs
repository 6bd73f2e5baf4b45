//! Tests of the `baton` binary, on real clusters. They are one program, because each links slowly.

mod access;
mod api;
mod bad_input;
mod bench;
mod command_line;
mod deployment;
mod drives;
mod etcd;
mod failure_domains;
mod fencing;
mod garbage;
mod guest;
mod harness;
mod host_agent;
mod late_calls;
mod libvirt;
mod live_migration;
mod maintenance;
mod outside_clients;
mod page;
mod power_loss;
mod salvage;
mod up;
mod upkeep;
mod volumes;
