# W171: `status` is ok beside a frozen agent

**Status:** fixed.

## Problem

A tester who checked a record against every promise paused an agent. Its VMs had no I/O, but `status` was `ok` and the host `up`, still after 404 s (O10). A host counted as up while its connection was open, which its kernel sees to. An idle agent says nothing, and nobody asked it.

## Options

| | |
| --- | --- |
| Ping hosts | Every agent answers, but a gateway of 0.2.0 drops a host's `Pong`. Its healthy hosts would be called down. |
| The gateway judges, and tells its peers | It needs a new message, and so works only after finalising. |
| Each controller sends each host a command | Every released agent answers `Exports` at once, on the thread that serves I/O, and every gateway passes that on. |

## Decision

The last. Each controller calls the roll every 2 s. A host that has let five in a row pass is down in `status`, `host list` and `hosts_down`, with a problem of its own, until it next says anything. Roll calls are counted, and not timed, so a controller's own pause counts as one. A new route starts the count afresh. No connection is closed.

**Tests:** `counts::every_controller_reports_a_frozen_agent_and_no_idle_one`, and two in `members/switchboard/tests.rs`.

**Cost:** With 600 hosts, 300 small commands a second from each controller. No format changes.

## What a tester of the fix found

Beside both earlier releases, a frozen agent was reported in about 12 s, and no healthy one was.
