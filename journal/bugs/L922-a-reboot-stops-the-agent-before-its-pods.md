# L922: a reboot stops the agent before its pods

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

At an orderly reboot of a Kubernetes node, the agent may stop while pods still run and their file systems are mounted. What they have not synced is lost.

## Cause

`baton-host.service` is ordered against libvirt only.

## Proposed fix

Order it against kubelet, the pods and their mounts too.

## Test

`the_agent_is_ordered_before_kubelet` checks the unit's text, and is expected to fail. No test reboots such a node.
