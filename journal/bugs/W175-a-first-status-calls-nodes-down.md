# W175: a controller's first `status` calls running nodes down

**Status:** fixed.

## Problem

A tester saw every node down, with no capacity, for up to 200 ms after a controller started. Cinder kept that answer, and failed creations (O1). The call waited only for nodes that had connected already, and only once one of them had confirmed the catalog.

## Decision

For its first 1.5 s, a controller waits for every node before it shows nodes, `status` or `capacity`. A node that takes longer to connect is still shown as down, and `status` then has `waiting_for_reports`.

**Test:** `counts::a_controllers_first_status_calls_no_running_node_down`.

**Cost:** While a node is down, those calls wait until 1.5 s after a controller has started, or its catalog has been confirmed.

## What a tester of the fix found

It held for nodes, but not for hosts (W212).
