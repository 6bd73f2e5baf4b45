#!/bin/bash
# Full nodes have paused a guest, and `status` names it. `why` must say that it waits for room.
# The control's disk is vhost-user-blk, whose write waits.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 100M; writer vm; must b attachment create vm --host h1 vm $($TRIGGER || echo --front-end vhost-user-blk)
fill_nodes; boot vm; $TRIGGER && must within 60 says 'paused by an I/O error: vm'; sleep 12
b why vm | head -1 | grep -qE 'full|room|paused' || wrong "status says that vm is paused and its nodes are full, and why says '$(b why vm | head -1)'"
