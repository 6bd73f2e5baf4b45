#!/bin/busybox sh
# The only program of a guest whose kernel resizes a device only once its requests are answered.
. /machine.sh
# While /gate is a pipe, a program that the agent starts waits there, before its first instruction.
start_gated() { LD_PRELOAD=/gate start h1; }
crash h1
echo 'devices = true' >>"$(config h1)"
start_gated

call() { baton "$@" --dir /cluster --retry-for 120; }
connect() { call attachment connect "vm-$1" "$1" it --host h1 --device; }
# Opening the device would wait for its growth.
sysfs() { cat "/sys/block/${device#/dev/}/$1"; }
has_mib() { [ "$(sysfs size)" = $(($1 << 11)) ]; }
is_sent() { [ "$(sysfs inflight | tr -d ' ')" != 00 ]; }
kernel_waits() { grep -qs nbd_genl_reconfigure /proc/[0-9]*/task/*/stack; }
has_resizer() { ps -o args | grep '[r]esize-device' >/dev/null; }
has_no_resizer() { ! has_resizer; }
has_begun() { has_mib "$1" || kernel_waits; }
reload() { baton host restart --config "$(config h1)"; }
for volume in a b c; do call volume create $volume --size 64M; done
a=$(connect a) b=$(connect b)
device=$(readlink "$a")
nodes=$(ps -o pid,args | awk '/[n]ode run .*n[12].toml/ { print $1 }')

echo "A device grows beside a write that its limit holds back, and a crash just then stops no other"
call volume limit a --iops 1
dd if=/dev/zero of="$a" bs=4M seek=1 count=1 oflag=direct conv=notrunc status=none & write=$!
wait_until is_sent
call volume grow a --size 96M & growth=$!
wait_until has_begun 96
$CRASH h1; start_gated
put "$b" 0
wait $write; wait $growth
has_mib 96

echo "A growth keeps the connection, and the limit applies again after it"
dead_links=$(dead_links)
call volume grow a --size 128M
began=$(date +%s)
for n in 0 1 2 3; do put "$a" $n; done
[ $(($(date +%s) - began)) -ge 2 ]
[ "$(dead_links)" = "$dead_links" ]
call volume limit a --iops 1000

echo "It grows beside long reads and writes"
busy() { while [ ! -e /enough ]; do dd "$@" bs=4M count=1 status=none; done; }
busy if="$a" of=/dev/null iflag=direct & reader=$!
busy if=/dev/zero of="$a" seek=2 oflag=direct conv=notrunc & writer=$!
wait_until is_sent
call volume grow a --size 144M
touch /enough
wait $reader; wait $writer
has_mib 144; has "$a" 3

# begin_growth MIB: the device's connection is lent, but the kernel has not been asked yet.
begin_growth() {
    mkfifo /gate
    call volume grow a --size "$1M" & growth=$!
    wait_until has_resizer
}
open_gate() { wait_until is_sent; : >/gate; rm /gate; wait_until kernel_waits; }
crash_and_start() { $CRASH h1; start_gated; wait_until reload; }

mib=128 n=3
for fault in reload crash_and_start; do
    echo "While the kernel waits for a write, the agent goes through a $fault"
    mib=$((mib + 32)) n=$((n + 1))
    begin_growth $mib
    kill -STOP $nodes
    put "$a" $n & write=$!
    open_gate
    $fault
    kernel_waits
    kill -CONT $nodes
    wait $write; wait $growth
    has_mib $mib; has "$a" $n
    put "$b" $n; has "$b" 0
done

echo "If the export ends meanwhile, that write fails, and the host goes on making devices"
begin_growth 256
refuse put "$a" 7 & write=$!
wait_until is_sent
$CRASH h1
call attachment delete vm-a --force
open_gate
start_gated
wait $write
put "$(connect c)" 0
has "$b" 0
wait_until has_no_resizer
pass
