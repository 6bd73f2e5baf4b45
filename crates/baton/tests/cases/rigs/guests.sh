# Sourced by each case that has guests, in place of cluster.sh.
. "$(dirname "${BASH_SOURCE[0]}")/cluster.sh"
# NEWER is a folder into which later packages of QEMU and libvirt have been unpacked. Only this case sees them.
if [ -n "${NEWER:-}" ]; then
  mount -t overlay overlay -o "ro,lowerdir=$NEWER/usr:/usr" /usr || exit 99
  for it in /usr/lib/x86_64-linux-gnu/{libvirt,qemu}; do [ ! -d "$NEWER$it" ] || mount --bind "$NEWER$it" $it; done
  LD_LIBRARY_PATH=$NEWER/usr/lib/x86_64-linux-gnu; export LD_LIBRARY_PATH
fi
mkdir bin; ln -s "$BATON" bin/baton; PATH=$D/bin:$PATH
SCRIPT=$REPOSITORY/deploy/baton-virsh-migrate; ln -s "$SCRIPT" bin/baton-virsh-migrate

# Each agent is given its own host's libvirt.
start() { local name; for name; do
  LIBVIRT_DEFAULT_URI=$(uri "$name") $(of "$name" '.argv|join(" ")') >>"$name.log" 2>&1 & echo $! >"$name.pid"; disown
done; }
qmp() { python3 "$HERE/qmp.py" "$@"; }
# The relays that hold a connection to a socket of that host's.
relays() { ss -xpH | grep -F "/c/$1/" | grep -o 'pid=[0-9]*' | cut -d= -f2 | sort -u | while read -r pid; do
  grep -qa relay "/proc/$pid/cmdline" && echo "$pid"; done; }
# assemble NAME [OPTIONS]: makes the boot sector NAME.bin.
assemble() { as --32 "${@:2}" -o "$1.o" "$HERE/$1.S" && ld -m elf_i386 -Ttext 0x7c00 -e 0x7c00 --oformat binary -o "$1.bin" "$1.o"; }
counter() { assemble counter --defsym BUSY="${1:-0}" --defsym DRIVE=0x80; } # With 1, it never idles.
# writer VOLUME: makes a volume whose boot sector keeps writing to new places.
writer() { must assemble writer; must b volume import "$1" writer.bin --size 8G --host h1; }
seed() { # seed VOLUME [SIZE]
  must b volume create "$1" --size "${2:-64M}"
  must qemu-img convert -n -f raw -O raw counter.bin "$(b attachment create "seed-$1" --host h1 "$1" --json | jq -r '.exports[]')"
  must b attachment delete "seed-$1" --force
}

# A QEMU with shared memory: qemu NAME OPTIONS. Its monitor is NAME.qmp.
qemu() {
  qemu-system-x86_64 -accel tcg -nodefaults -display none -m ${MEMORY:=32776K} -object memory-backend-memfd,id=ram,size=$MEMORY,share=on \
    -machine memory-backend=ram -qmp "unix:$D/$1.qmp,server=on,wait=off" "${@:2}" >"$1.log" 2>&1 & echo $! >"$1.pid"; disown
  must await 20 "qmp $1.qmp query-status >/dev/null 2>&1"
}
status() { qmp "$1.qmp" query-status | jq -r .status; }
# The count in a guest's memory. The write of that count may be unanswered.
counted() { echo $(($(qmp "$1.qmp" human-monitor-command '{"command-line": "xp /1wx 0x8000"}' | grep -o '0x[0-9a-f]*'))); }
# A QEMU that runs guest.c, with the kernel that `make setup` fetches: linux NAME OPTIONS. It prints to NAME.console.
linux() {
  local kernel=${KERNEL:-${XDG_CACHE_HOME:-$HOME/.cache}/baton/guest-kernel} rank=0 module
  if [ ! -e initrd ]; then
    mkdir -p initrd.d/dev; must gcc -O2 -static -o initrd.d/init "$HERE/guest.c"
    for module in virtio{_ring,,_pci_legacy_dev,_pci_modern_dev,_pci,_blk}; do must cp "$kernel/$module.ko" initrd.d/$((rank++)).ko; done
    (cd initrd.d; find . | busybox cpio -o -H newc >../initrd 2>/dev/null)
  fi
  MEMORY=131080K qemu "$1" -kernel "$kernel/vmlinuz" -initrd initrd -append "console=ttyS0 quiet no_timer_check" -serial "file:$1.console" "${@:2}"
}
is() { [ "$(status "$1")" = "$2" ]; }
# boot VM: starts a guest on that attachment, with Baton's own options.
boot() { MEMORY=32M qemu "$1" $(b attachment show "$1" --only qemu); }

# A libvirt of that host's own, with its own folders.
uri() { if [ -d "$D/$1.libvirt" ]; then echo "qemu+unix:///system?socket=$D/$1.libvirt/libvirt-sock"; else echo 'qemu:///system?socket=/nonexistent'; fi; }
v() { virsh -q -c "$(uri "$1")" "${@:2}"; }
libvirt() {
  local home=$D/$1.libvirt; mkdir -p "$home"
  printf '%s\n' "unix_sock_dir = \"$home\"" 'auth_unix_rw = "none"' 'auth_unix_ro = "none"' \
    "host_uuid = \"ba701000-0000-4000-8000-00000000000${1#h}\"" >"$home/libvirtd.conf"
  printf '%s\n' 'stdio_handler = "file"' 'security_driver = "none"' 'max_core = 0' 'user = "root"' 'group = "root"' \
    'dynamic_ownership = 0' 'remember_owner = 0' 'namespaces = []' 'cgroup_controllers = []' >"$home/qemu.conf"
  printf 'root:x:0:0::/:\nlibvirt-qemu:x:1:1::/:\n' >"$home/passwd"; printf 'root:x:0:\nlibvirt-qemu:x:1:\n' >"$home/group"
  mkdir -p "$home/log"
  unshare --mount --uts sh -c "set -e; hostname $1.invalid; mount --bind $home /etc/libvirt
    for it in passwd group; do mount --bind $home/\$it /etc/\$it; done
    for it in /run /var/lib /var/cache; do mount -t tmpfs none \$it; done; mount --bind $home/log /var/log
    for _ in \$(seq 300); do /usr/sbin/libvirtd & echo \$! >$home/pid; wait; sleep .3; done" >>"$home/stderr" 2>&1 & disown
  must await 30 "v $1 list >/dev/null 2>&1"
}
domain() { # domain NAME DEVICES [MORE]
  echo "<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>$1</name><memory unit='MiB'>32</memory>${3:-}
  <os><type arch='x86_64'>hvm</type></os><devices>$2<memballoon model='none'/></devices></domain>"
}
# one_libvirt: starts h1's libvirt, and points virsh and every agent at it.
one_libvirt() { libvirt h1; LIBVIRT_DEFAULT_URI=$(uri h1); }
# start_domain NAME DISKS: defines and starts one there. on_file FILE TARGET BUS is the XML of a disk.
start_domain() { domain "$@" >domain.xml; must virsh define domain.xml; must virsh start "$1"; }
on_file() { echo "<disk type='file' device='disk'><driver name='qemu' type='raw' error_policy='stop'/><source file='$D/$1'/><target dev='$2' bus='$3'/></disk>"; }
# move DOMAIN FROM TO [OPTIONS]: migrates it by the script.
move() { rm -f "$D/$1.in"; LIBVIRT_DEFAULT_URI=$(uri "$2") baton-virsh-migrate "$1" "$3" "$(uri "$3")" --migrateuri "unix://$D/$1.in" "${@:4}"; }
# The count in a domain's memory: guest HOST DOMAIN
guest() { echo $(($(v "$1" qemu-monitor-command "$2" --hmp 'xp /1wx 0x8000' 2>/dev/null | grep -o '0x[0-9a-f]*'))); }
runs() { local from; from=$(guest "$1" "$2"); await "${3:-15}" "((\$(guest $1 $2) > $from + 3))"; }
