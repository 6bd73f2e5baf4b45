#!/bin/bash
# `init` and `join` are given a zone with a space in its name, and are refused. The corrected command
# must then work. The control gives only the corrected one.
. "$(dirname "$0")/rigs/cluster.sh"
found; init="init m1 --address 10.9.0.12 --as node --root $D/m1" join="join $(token n1 --as node) --address 10.9.0.11 --root $D/n1"
for command in "$init" "$join"; do
  $TRIGGER && { b $command --zone 'Hall A' && exit 99; }
  said=$(b $command --zone hall-a 2>&1) || faults+="${command%% *}: ${said//$D/}. "
done
[ -z "${faults:-}" ] || wrong "after a refused --zone, the corrected commands fail. $faults"
