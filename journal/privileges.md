# A helper holds the agent's privileges

## Status

Current.

## Problem

With `kubelet` the agent ran as root, and parsed the replies of libvirts that tenants may control ([K995](bugs/K995-a-hosts-tenants-are-not-kept-apart.md)).
With `devices` it had `CAP_SYS_ADMIN` and `CAP_DAC_OVERRIDE`, which are as good, and it parses every guest's requests.

## Options

1. **A dialler alone.** Every host with `kubelet` has `devices` too, so the parser would have kept `CAP_SYS_ADMIN`.
2. **The agent starts as root, forks a helper, and drops its rights.** A reload is an `exec`, so the successor could never start another helper. Under 0.4.0's `kubelet.conf` it also lacks `CAP_SETUID`.
3. **A helper with a unit of its own,** for the dialling and for the kernel's commands.

None was measured. No request passes through the helper. It gets four calls a second about pods, and one for each device every 2 s.

## Decision

The third. The helper takes kubelet's folder from its own config, and from the agent only a pod's UID. It commands only devices whose backend is in a folder named `devices`.

A thread of a killed agent used to finish its command before the next agent could start. The helper outlives the agent, so it gives the short commands one at a time, drops one whose caller has gone, and makes no second device for a backend.

A host keeps its copies of 0.4.0's drop-ins through an upgrade. The package's `no-privileges.conf` sorts after those and undoes their grants. It goes with the package at a rollback.

The helper is not restarted with the agent. It can be waiting in the kernel for a device's requests, which only the next agent can answer.

## What went wrong

The units were run by hand under systemd 252 and Linux 6.1, beside a writer on a device: from 0.4.0's units and drop-ins, through an upgrade, a growth, a launcher, kills of both processes and a detach, to a rollback. No write failed.

- The first `systemctl reload` of an agent that still runs as root is refused, since the order now comes from `baton-host`. That is as well: a reload can't change a process's user. `systemctl restart` hands the connections over.
- A rollback on a host with `kubelet` has no handover, since 0.4.0 is asked without root, and says no. The devices wait for their new connections.
