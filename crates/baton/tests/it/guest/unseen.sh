#!/bin/busybox sh
# As hypervisor.sh, for migrations whose destination's agent misses what its guests do.
. /machine.sh
for host in h1 h2; do
    mkfifo "/tmp/$host.domain"
    crash $host
    echo 'devices = true' >>"$(config $host)"
done
libvirtd /tmp/h1.libvirt <>/tmp/h1.domain &
start h1; start h2
baton volume create a --size 64M --dir /cluster

connect() { baton attachment connect vm a "$2" --host "$1" --device --dir /cluster; }
is_sent() { [ "$(tr -d ' ' <"/sys/block/$(basename "$(readlink "$1")")/inflight")" != 00 ]; }
# hook DEVICE VERB...: as libvirt runs it.
hook() { xml="<domain><devices><disk><source dev='$1'/></disk></devices></domain>"; shift; echo "$xml" | baton host "$@"; }
here=$(connect h1 first)
echo "start $here" >/tmp/h1.domain
there=$(connect h2 second)
put "$here" 1

echo "The held write of a guest that ends while no agent runs fails (L921)"
hook "$there" note-start
refuse dd if=/dev/zero of="$there" bs=64k seek=1 count=1 oflag=direct conv=notrunc status=none & dead=$!
wait_until grep -q 'writes are held' /cluster/logs/h2.log
crash h2
echo '2026-05-01 10:00:00.000+0000: shutting down, reason=destroyed' >/tmp/vm.log
hook "$there" note-departure /tmp/vm.log
start h2
wait_until grep -q 'renewing its devices' /cluster/logs/h2.log
wait $dead
wait_until has "$there" 1

echo "Where the hook is at work, the source's yield frees the next guest's, though its agent has crashed (H963)"
hook "$there" note-start
crash h2; start h2
put "$there" 2 & held=$!
wait_until is_sent "$there"
echo migrate >/tmp/h1.domain
wait_until is_gone $held
wait $held
has "$there" 1; has "$there" 2
pass
