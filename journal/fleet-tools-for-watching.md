# Volumes' metrics, the page's search, and evacuation

**Status:** current.

## Problem

An operator could not chart one volume, find a VM's disks on the live page, or empty a host without a script of their own.

## Options

| Each volume's figures | Why not |
| --- | --- |
| The controller exports [`top`](top.md) | Its windows of 2 to 4 s miss most of a scrape interval, and the busiest change all the time |
| A setting that adds them to an agent's `/metrics` | Changing it restarts the agent, which pauses guests of libvirt 9.0 |
| Counters on another path of the agent | Three additions for each request, whether or not anyone asks. That cost was not measured |

| Search | Why not |
| --- | --- |
| The browser filters the list | Listing a volume asks its target, so that would ask 40,000 |
| An index of names in the catalog | Part of a name needs a scan anyway |
| The controller scans the rows, and asks only about the matches | It grows with the fleet |

## Decision

The last of each. One call scans 10,000 rows at most, and the page repeats a search only every 30 s. In between it asks about what it has found.

With 40,000 volumes on six nodes, in a test build on a machine with three runnable threads for each core, a call took 0.18 to 0.39 s.
Chromium showed a VM's disks after 1.1 s, and "No match" after 1.5 s.
A release build on eight quiet cores answered `capacity` in 0.22 to 0.25 s, and `top`, with only four hosts, in 2 ms at most.

A controller that has run for under 6 s says `waiting_for_reports` while some node has yet to report, and the page then shows nothing else.

`baton host evacuate` keeps no state: the catalog says who is left. It runs the libvirt script for each VM, so one piece of code settles disks.

## What went wrong

- Without a terminal, `virsh migrate` 9.0 went on after SIGINT, so the first evacuation ignored Ctrl-C. It now calls `domjobabort`.
- Once in twenty tries, `qemu-img` could not make a LUKS header: "Unable to get accurate CPU usage". The tests repeat that one step.
- The dashboard's queries are checked with `promtool`, and its names against real processes. No Grafana has drawn it.
- The test machine's kernel has no device mapper, so the guide's line on dm-crypt is untried.
- A node's second address, for replication, was not built. Its listing is in the signed roster and in the directory's file, which has no version.
  And a refused connection counts as a lost peer, so a half-configured network would move targets.
