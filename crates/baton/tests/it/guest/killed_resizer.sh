#!/bin/busybox sh
# As growth.sh, but the resizer is killed while the kernel waits for a write.
. /machine.sh
crash h1
echo 'devices = true' >>"$(config h1)"
LD_PRELOAD=/gate start h1
call() { baton "$@" --dir /cluster --retry-for 120; }
call volume create a --size 64M
a=$(call attachment connect vm a it --host h1 --device)
sysfs=/sys/block/$(basename "$(readlink "$a")")
nodes=$(ps -o pid,args | awk '/[n]ode run .*n[12].toml/ { print $1 }')
resizer() { ps -o pid,args | awk '/[r]esize-device/ { print $1 }' | grep .; }
is_sent() { [ "$(tr -d ' ' <"$sysfs/inflight")" != 00 ]; }
kernel_waits() { grep -qs nbd_genl_reconfigure /proc/[0-9]*/task/*/stack; }
has_grown() { [ "$(cat "$sysfs/size")" = $((128 << 11)) ] && ! kernel_waits; }

mkfifo /gate
call volume grow a --size 128M &
wait_until resizer
kill -STOP $nodes
put "$a" 1 &
wait_until is_sent
: >/gate; rm /gate
wait_until kernel_waits
kill -KILL "$(resizer)"
kill -CONT $nodes
wait_until has_grown
has "$a" 1
pass
