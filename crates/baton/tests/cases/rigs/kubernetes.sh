#!/bin/bash
# kubernetes.sh MODULE [control]: runs a module of kubernetes/tests as a case.
logs=$(mktemp -d /dev/shm/baton-case.XXXXXX) || exit 99; trap 'rm -rf "$logs"' EXIT
run=$(dirname "$(realpath "$0")")/../../../../../kubernetes/tests/run
MODE=${2:-} BATON=${BATON:-target/release/baton} LOGS=$logs "$run" "tests.$1" 2>&1 | tee "$logs/said"
((PIPESTATUS[0])) || exit 0
sed -n 's/^AssertionError: WRONG/WRONG/p' "$logs/said" | grep . && exit 1
exit 99
