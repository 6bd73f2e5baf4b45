#!/bin/bash
# `init` and `join` are given no cores, a capacity without its unit, or one drive twice, and are refused.
# The corrected command must then work. The control gives only the corrected one.
. "$(dirname "$0")/rigs/cluster.sh"; mkdir drive
found; init="init m1 --address 10.9.0.12 --as node --root $D/m1" join="join $(token n1 --as node) --address 10.9.0.11 --root $D/n1"
for command in "$init" "$join"; do
  for bad in '--cores 0' '--capacity 4096' "--drives $D/drive,$D/drive"; do $TRIGGER && { b $command $bad && exit 99; }; done
  said=$(b $command --cores 1 --capacity 1G 2>&1) || faults+="${command%% *}: ${said//$D/}. "
done
[ -z "${faults:-}" ] || wrong "after a refused option, the corrected commands fail. $faults"
