# H1683: an agent with the new drop-ins can't work after a rollback

## Status

Open. It came with the fix of [K995](K995-a-hosts-tenants-are-not-kept-apart.md), and is in no release. The changelog has a step that avoids it.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A Kubernetes node had the new `kubelet.conf`, and its package was rolled back. 0.4.0's agent started as `baton-host`, and exited. With the new `devices.conf` it could make, grow, end and reconnect no device. This was not run under systemd.

## Cause

The new drop-ins grant no privileges, and their copies in `/etc` outlive a rollback. 0.4.0 has no helper.

## Fix

None was built. They could keep their grants for one release, since the package's `no-privileges.conf` undoes those.

## Tests

The case [`rollback_stops_a_kubelets_agent`](../../crates/baton/tests/cases/rollback_stops_a_kubelets_agent.sh) is expected to fail.
