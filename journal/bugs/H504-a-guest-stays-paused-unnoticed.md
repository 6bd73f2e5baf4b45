# H504: a guest stays paused once there is room again, and the status is ok

## How it showed

One tenant filled the cluster, and its volume was deleted. A bystander's guest had been paused by ENOSPC, as Baton's own options ask. It stayed so, and nothing said why. A guest that an agent's crash had paused was as silent.

## Cause

QEMU never resumes by itself, and Baton knew only of requests. A paused guest makes none.

## Fix

Each agent tells the controllers of its paused guests, and `status` names them. It knows of one in two ways:

- Its libvirt says that an I/O error has paused a domain.
- It has answered a QEMU's write with ENOSPC, and that connection has had no write succeed since. This needs no libvirt. Other clients, such as `qemu-img`, don't count.

`baton host resume` resumes them. It leaves alone a guest that is paused for another reason, or whose disks have moved on. The agent does not do so itself: its connection to libvirt is read-only, and an operator may want to choose who gets the room.

Three cases are not named: any before the cluster is finalised at 21; a guest without libvirt that outstayed its reconnect delay; and one without libvirt whose agent has crashed since the ENOSPC. The command resumes them all the same.

## Tests

`every_controller_names_a_guest_that_enospc_has_paused_until_it_is_resumed` and `the_status_names_a_guest_that_a_crash_has_paused_and_one_command_resumes_it`.

## What a tester found

Its case passes, with a real guest that ENOSPC had paused. Nothing further was tried.
