# How a guest that runs a whole cluster begins, and what its steps share.
set -e -o pipefail
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mount -t proc none /proc
mount -t sysfs none /sys
mount -t tmpfs none /cluster
exec >/dev/console 2>&1
trap 'tail -n 15 /cluster/logs/*' EXIT
ip link set lo up
# No device to begin with, so the kernel has to make each.
insmod /nbd.ko nbds_max=0 max_part=0

wait_until() {
    for _ in $(seq 300); do "$@" && return; sleep 0.2; done
    echo "waited in vain until $*" >&2; exit 1
}
refuse() { if "$@"; then echo "this should have failed: $*"; exit 1; fi; }

baton up --dir /cluster &
wait_until test -e /cluster/cluster.json

config() { echo "/cluster/config/$1.toml"; }
agent() { ps -o pid,args | awk "/[h]ost run .*$1.toml/ { print \$1 }"; }
is_gone() { [ "$(ls "/proc/$1/task" 2>/dev/null | wc -l)" -le 1 ]; }
crash() { pid=$(agent "$1"); kill -KILL "$pid"; wait_until is_gone "$pid"; }
dead_links() { dmesg | grep -c 'Receive control failed' || true; }
holder() { ps -o pid,args | awk "/[h]ost holder .*$1.*detached/ { print \$1 }"; }
has_holder() { [ -n "$(holder "$1")" ]; }
has_lost_links() { [ "$(dead_links)" -gt "$1" ]; }
# The holder would keep the devices' connections.
crash_with_holder() {
    wait_until has_holder "$1"
    lost=$(dead_links)
    crash "$1"
    pid=$(holder "$1"); kill -KILL "$pid"; wait_until is_gone "$pid"
    wait_until has_lost_links "$lost"
    echo "A connection is lost"
}
# The kernel's command line may choose the other kind.
: "${CRASH:=crash}"
# With UNPRIVILEGED set, agents run as the package's units run them: as a user of their own, beside a helper.
prepare_user() {
    mkdir -p /etc; echo baton-host:x:999:999::/: >/etc/passwd
    chmod a+x / /cluster /cluster/config /cluster/credentials; chmod a+r "$(config "$1")"; chmod 1777 /tmp
    chown -hR 999:999 "/cluster/$1" "/cluster/credentials/$1"
    [ ! -S "/tmp/$1.helper" ] || return 0
    baton host helper --config "$(config "$1")" --socket "/tmp/$1.helper" 3<&- &
    wait_until test -S "/tmp/$1.helper"
}
# Descriptor 3 holds a device open, and an agent must not inherit that.
start() {
    launcher='baton'
    if [ -n "$UNPRIVILEGED" ]; then
        prepare_user "$1"
        launcher="env BATON_HELPER=/tmp/$1.helper start-stop-daemon -S -p /none -c 999:999 -x /bin/baton --"
    fi
    LIBVIRT_DEFAULT_URI="qemu:///system?socket=/tmp/$1.libvirt" \
        $launcher host run --config "$(config "$1")" >>"/cluster/logs/$1.log" 2>&1 3<&- &
}
have_ended() { for it; do [ "$(readlink "$it")" = /proc/baton-device-has-ended ] || return; done; }
# put DEVICE N, has DEVICE N: record N is 64 KiB, in a place of its own, and bypasses the page cache.
record() { dd if=/records bs=64k skip="$1" count=1 status=none; }
put() { dd if=/records of="$1" bs=64k skip="$2" seek="$2" count=1 oflag=direct conv=notrunc status=none; }
block() { dd if="$1" bs=64k skip="$2" count=1 iflag=direct status=none; }
has() { [ "$(block "$1" "$2" | md5sum)" = "$(record "$2" | md5sum)" ]; }
dd if=/dev/urandom of=/records bs=64k count=8 iflag=fullblock status=none
pass() { trap - EXIT; echo passed.; poweroff -f; }
