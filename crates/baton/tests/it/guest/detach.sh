#!/bin/busybox sh
# The only program of a guest that detaches devices with buffered writes while their agent is away.
. /machine.sh
crash h1
echo 'devices = true' >>"$(config h1)"
start h1
baton volume create a --size 64M --dir /cluster --retry-for 120

# buffer N: leaves record N in the kernel, which keeps it since the device stays open.
buffer() {
    a=$(baton attachment connect vm a "it$1" --host h1 --device --dir /cluster --retry-for 120)
    exec 3<"$a"
    dd if=/records of="$a" bs=64k skip="$1" seek="$1" count=1 conv=notrunc status=none
}
detach() { baton attachment delete vm --dir /cluster --retry-for 120 "$@" 2>/warning 3<&-; }
begin_detach() {
    : >/cluster/logs/c1.log
    detach & call=$!
    wait_until grep -q 'begun.*DELETE' /cluster/logs/c1.log
    # Longer than it would wait for an agent with no devices.
    sleep 3
}
is_saved() { refuse grep 'may be lost' /warning; }

echo "A detach waits for an agent that is paused"
buffer 0
kill -STOP "$(agent h1)"
begin_detach
kill -CONT "$(agent h1)"
wait $call
is_saved

echo "And for one that is slow to come back from a crash"
buffer 1
has "$a" 0
$CRASH h1
begin_detach
start h1
wait $call
is_saved

echo "If the agent stays away, the detach succeeds, and says that writes may be lost"
buffer 2
has "$a" 1
$CRASH h1
detach
grep 'writes buffered.*may be lost' /warning
# Powering off would wait for the device.
start h1
pass
