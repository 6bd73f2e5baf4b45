# libvirt: a script around virsh, not a hook

**Status:** current.

## Problem

The destination's domain needs other socket paths, and a failed migration must be aborted in Baton too.

## Options

| Option | For | Against |
| --- | --- | --- |
| A `qemu` hook on each host | A bare `virsh migrate` works | Every hypervisor holds an admin token. A hook may not call libvirt, so it can't ask where the guest ended up; and a destination that dies runs no hook |
| One socket path for a VM's life | No XML to change | After A→B→A an old QEMU would reconnect to the new generation, and pass the fence |
| A script that passes `--xml` | The token stays with the operator, who sees both daemons | It must be used in place of `virsh migrate` |

## Decision

We chose the script. It doesn't abort on virsh's exit code alone: virsh can lose its connection while
the guest moves all the same, and an abort would then fence the only copy left.

## What went wrong

- libvirt 9.0 accepts `<reconnect delay>` for NBD and drops it, so an agent's restart pauses a guest.
  We guessed that one `virsh resume` would do, and the test of that failed: the guest paused again
  with no progress, and ran after a second resume. With no delay, QEMU fails the request that starts
  its reconnect. docs/HYPERVISORS.md and the test now resume until the guest stays running.
- Two daemons run on one machine, without root, each in user, host-name and pid namespaces. With
  libvirtd as the namespace's first process, starting a guest took 81 s and a migration 122 s
  (measured): nobody reaped QEMU's probes, and libvirt waited 40 s for each to vanish. With a shell
  there, a whole test takes about 12 s.
