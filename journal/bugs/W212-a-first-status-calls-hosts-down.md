# W212: a controller's first answers call running hosts down

**Status:** fixed.

## Problem

A tester of reports saw that for under a second after a controller started (O1, O10). The fix of W175 waited only for nodes.

## Decision

For its first 1.5 s, a controller waits for absent hosts before it shows them, or `status`. One that takes longer to connect is shown as down.

**Test:** `counts::a_controllers_first_answers_call_no_running_host_down`.

**Cost:** While a host is down, those calls wait until 1.5 s after a controller has started, or its catalog has been confirmed.
