# H302: under libvirt before 9.2, an agent's restart pauses guests

## How it showed

**Fixed** for restarts and crashes. A review of admitted limits found it. A guest that does I/O stays paused until `virsh resume` has been repeated (O1). Nothing is lost.

## Cause

Such a libvirt drops `<reconnect delay>`, so QEMU fails a request when its connection ends.

## Fix

An orderly restart [hands the connections over](../handover.md). After a crash they [stay open](../lasting-connections.md) for 15 s, and the next agent goes on with them.

A guest is still paused if its agent is away for longer, is stopped by systemd, or is killed together with its holder.

## Tests

`a_guest_runs_through_restarts_of_its_agents_amid_a_failover_and_a_held_migration`. `a_guest_is_not_paused_by_a_crash_of_its_agent`, and those in `host_agent/crashes.rs`.
`a_guest_is_not_paused_when_its_agent_is_killed_with_its_holder` is expected to fail.

## What a tester of the fix found

Clients' connections outlived 390 runs of `baton host restart`, under scattered writes, trims, snapshots and reverts, beside paused, crashed and full nodes. None closed, and every sector read right. Migrations and systemd were not tried.
