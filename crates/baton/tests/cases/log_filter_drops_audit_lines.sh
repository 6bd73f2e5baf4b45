#!/bin/bash
# No audit line is dropped, whatever BATON_LOG says. Here it has a directive with a field. Control: BATON_LOG=off.
. "$(dirname "$0")/rigs/cluster.sh"
found; members; SIGNAL=15 off c1; : >c1.log
BATON_LOG=$($TRIGGER && echo 'audit[{who}]=off' || echo off) run c1 control; must within 20 b volume create x --size 1M; sleep 1
grep -q audit c1.log || wrong "a volume was created with no audit line"
