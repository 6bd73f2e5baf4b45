#!/bin/busybox sh
# The only program of a guest that plays a hypervisor: it runs a whole cluster, and uses its agents'
# block devices. It says "passed." at the end. Any failure ends it sooner, at which QEMU exits.
. /machine.sh
for host in h1 h2; do
    mkfifo "/tmp/$host.domain"
    libvirtd "/tmp/$host.libvirt" <>"/tmp/$host.domain" &
    crash $host
    echo 'devices = true' >>"$(config $host)"
    start $host
done

# connect VOLUME HOST: prints the device's path.
connect() { baton attachment connect vm "$1" "on-$2" --host "$2" --device --no-hold-writes --dir /cluster; }
has_size() { [ "$(blockdev --getsize64 "$1")" = "$2" ]; }
is_sent() { [ "$(tr -d ' ' <"/sys/block/$(basename "$(readlink "$1")")/inflight")" != 00 ]; }
devices() { cat /sys/block/nbd*/backend 2>/dev/null | wc -l || true; }
are_devices() { [ "$(devices)" = "$1" ]; }

echo "A volume is a device of its size, and grows with it"
for volume in a b; do baton volume create $volume --size 64M --dir /cluster; done
a=$(connect a h1) b=$(connect b h1)
has_size "$a" $((64 << 20))
put "$a" 0; has "$a" 0
put "$b" 1; has "$b" 1
refuse has "$b" 0
baton volume grow a --size 128M --dir /cluster
has_size "$a" $((128 << 20))

echo "A device keeps its connection through a crash, so the kernel has no write to resend (L918)"
holds_both() { [ "$(ls -l "/proc/$(holder h1)/fd" | grep -c baton-connection)" = 2 ]; }
wait_until holds_both
kill -STOP "$(agent h1)"
put "$a" 1 & sent=$!
wait_until is_sent "$a"
crash h1; start h1
wait $sent
has "$a" 1
[ "$(dead_links)" = 0 ]

echo "If the holder is killed too, a write that was sent lands all the same, as does one made meanwhile"
exec 3<"$a"
before=$(readlink "$a")
kill -STOP "$(agent h1)"
put "$a" 2 & sent=$!
wait_until is_sent "$a"
crash_with_holder h1
put "$b" 3 & held=$!
# Longer than the kernel's interval between looks at a request, each of which could fail it.
sleep 7
start h1
wait $sent
wait $held
has "$a" 0; has "$a" 2; has "$b" 1; has "$b" 3
[ "$(readlink "$a")" = "$before" ]
are_devices 2

echo "A device keeps its connection through a handover, and so does a write that is under way"
nodes=$(ps -o pid,args | awk '/[n]ode run .*n[12].toml/ { print $1 }')
kill -STOP $nodes
put "$a" 3 & sent=$!
wait_until is_sent "$a"
dead_links=$(dead_links)
baton host restart --config "$(config h1)"
kill -CONT $nodes
wait $sent
has "$a" 3
[ "$(dead_links)" = "$dead_links" ]

echo "Many writers go through crashes with no error, and lose nothing"
# Each has a place of its own, and writes the records to it in turn.
writer() {
    for n in $(seq 0 7); do
        record "$n" | dd of="$b" bs=64k seek="$1" iflag=fullblock oflag=direct conv=notrunc status=none
        [ "$(block "$b" "$1" | md5sum)" = "$(record "$n" | md5sum)" ]
    done
}
writers=
for place in 10 11 12 13; do
    (while [ ! -e /enough ]; do writer $place; done) &
    writers="$writers $!"
done
for fault in crash crash_with_holder; do
    for _ in 1 2 3; do sleep 1; $fault h1; start h1; has "$a" 0; done
done
touch /enough
for pid in $writers; do wait "$pid"; done

echo "The destination's first write fences the source's devices, that of a disk yet to arrive too"
there=$(connect a h2)
has "$there" 2
put "$a" 4
put "$there" 5
refuse put "$a" 6
refuse put "$b" 6
has "$there" 4
has "$(connect b h2)" 3

echo "A device that is over loses its link, and its number is not reused while it is open"
wait_until have_ended "$a" "$b"
refuse dd if=/records of="$a" bs=512 count=1 status=none
baton volume create c --size 64M --dir /cluster
[ "$(readlink "$(connect c h2)")" != "$before" ]
refuse dd bs=512 count=1 status=none <&3
exec 3<&-

echo "A disk that is unplugged takes its device along, and no other"
c=$(connect c h2)
baton attachment disconnect c on-h2 --dir /cluster
wait_until are_devices 2
have_ended "$c"
has "$there" 5

echo "A device has none of the settings of the last one with its number (W1123)"
c=$(connect c h2)
blockdev --setro "$c"
chown 1000 "$(readlink "$c")"
baton attachment disconnect c on-h2 --dir /cluster
wait_until are_devices 2
c=$(connect c h2)
put "$c" 1
[ "$(stat -L -c %u "$c")" = 0 ]
baton attachment disconnect c on-h2 --dir /cluster
wait_until are_devices 2

echo "A detach saves what the kernel has buffered, though another program keeps the device open"
c=$(baton attachment connect vm c first --host h2 --device --dir /cluster)
exec 3<"$c"
dd if=/records of="$c" bs=64k count=1 conv=notrunc status=none
baton attachment disconnect c first --dir /cluster
exec 3<&-
has "$(connect c h2)" 0
baton attachment disconnect c on-h2 --dir /cluster
wait_until are_devices 2

echo "If the kernel knows none of the links, as after a reboot, they are led to new devices"
crash h2
mv /cluster/h2/sockets /cluster/rebooted
echo 'sockets = "/cluster/rebooted"' >>"$(config h2)"
start h2
wait_until are_devices 4
wait_until has "/cluster/rebooted/devices/${there##*/}" 5

echo "An agent that has lost its folder presents its devices again, though a disk has no majority"
crash h2
rm /cluster/h2/exports.* /cluster/rebooted/devices/*
nodes=$(ps -o pid,args | awk '/[n]ode run .*n[12].toml/ { print $1 }')
kill -STOP $nodes
start h2
wait_until test -L "/cluster/rebooted/devices/${there##*/}"
kill -CONT $nodes
wait_until has "/cluster/rebooted/devices/${there##*/}" 5

echo "Detaching removes those"
baton attachment delete vm --dir /cluster
wait_until are_devices 2
have_ended /cluster/rebooted/devices/*

echo "Devices that ended while their agent was away fail, though it has lost its folder"
a=$(connect a h2) c=$(connect c h2)
crash h2
refuse put "$a" 7 & fenced=$!
baton attachment delete vm --dir /cluster
baton volume delete c --dir /cluster
rm /cluster/h2/exports.*
start h2
wait_until are_devices 2
wait $fenced
have_ended /cluster/rebooted/devices/*

echo "A dead guest's held write ends with it, though most of that waits in the kernel (L235)"
connect_held() { baton attachment connect vm b "on-$1" --host "$1" --device --dir /cluster; }
b=$(connect_held h1)
echo "start $b" >/tmp/h1.domain
there=$(connect_held h2)
echo "start $there" >/tmp/h2.domain
put "$b" 7
dd if=/dev/zero of="$there" bs=24M count=1 oflag=direct conv=notrunc status=none & dead=$!
wait_until grep -q 'writes are held' /cluster/logs/h2.log
kill -KILL $dead
printf 'destroy\nstart %s\n' "$there" >/tmp/h2.domain
has_exited() { ! grep -q '^State:.[^Z]' "/proc/$1/status" 2>/dev/null; }
wait_until has_exited $dead

echo "The next guest has a new device under that link, which the source's yield frees"
wait_until has "$there" 7
put "$there" 6 & held=$!
wait_until is_sent "$there"
# A newer kernel would wait for that write before it grew the device, and serve no other meanwhile (H853).
baton volume grow b --size 128M --dir /cluster --retry-for 120 & growth=$!
wait_until grep -q 'can grow only once' /cluster/logs/h2.log
kill -0 $growth
has_size "$there" $((64 << 20))
echo migrate >/tmp/h1.domain
wait $held
wait $growth
has_size "$there" $((128 << 20))
has "$there" 1; has "$there" 6; has "$there" 7

echo "A restarted agent offers a dead guest's device no connection, which an older kernel would take (L850)"
back=$(baton attachment connect vm b back --host h1 --device --dir /cluster)
exec 3<"$back"
: >/cluster/logs/h1.log
echo "start $back" >/tmp/h1.domain
put "$there" 0
refuse put "$back" 2 & dead=$!
wait_until grep -q 'writes are held' /cluster/logs/h1.log
echo destroy >/tmp/h1.domain
wait $dead
crash h1
: >/cluster/logs/h1.log
start h1
wait_until grep -q "can't serve a device" /cluster/logs/h1.log
refuse sh -c 'dmesg | grep "cannot reconfigure"'
exec 3<&-
wait_until has "$back" 6
for other in "${back%/*}"/*; do [ "$other" = "$back" ] || have_ended "$other"; done
pass
