# The guide's machines: Debian 12 under QEMU, on one bridge. Sourced by `run`, which sets $work.

machines=(c1 c2 c3 n1 n2 n3 h1 h2)
declare -A subnets=([c]=10.0.0 [n]=10.0.1 [h]=10.0.2) qemu_pids

address() { echo "${subnets[${1:0:1}]}.${1:1}"; }

# What Debian's installer would leave, and a hypervisor's packages. etcd's are only downloaded: the
# guide installs them, and the machines reach no mirror.
make_debian() {
    local root=$1.partial
    local packages=(systemd-sysv udev dbus apparmor kmod iproute2 openssh-server e2fsprogs
        linux-image-cloud-amd64 libvirt-daemon-system libvirt-clients qemu-system-x86 qemu-utils fio)
    rm -rf "$root"
    debootstrap --variant=minbase bookworm "$root"
    install /dev/stdin "$root/usr/sbin/policy-rc.d" <<<$'#!/bin/sh\nexit 101'
    chroot "$root" env -u TMPDIR DEBIAN_FRONTEND=noninteractive sh -ec "
        apt-get update
        apt-get install -y --no-install-recommends ${packages[*]}
        apt-get clean
        apt-get install -y --download-only etcd-server etcd-client
        systemctl enable systemd-networkd
        rm /usr/sbin/policy-rc.d /etc/hostname /var/lib/dbus/machine-id
        : >/etc/machine-id"
    mv "$root" "$1"
}

# Every machine boots from a copy of one disk, and finds its address by its name.
make_disk() {
    local root=$1 name
    ssh-keygen -q -N '' -t ed25519 -f "$work/key"
    install -D -m 600 "$work/key.pub" "$root/root/.ssh/authorized_keys"
    echo 'UsePAM no' >"$root/etc/ssh/sshd_config.d/quick.conf"
    echo '127.0.0.1 localhost' >"$root/etc/hosts"
    for name in "${machines[@]}"; do
        echo "$(address "$name") $name" >>"$root/etc/hosts"
        printf '[Match]\nHost=%s\nType=ether\n[Network]\nAddress=%s/16\nLinkLocalAddressing=no\n' \
            "$name" "$(address "$name")" >"$root/etc/systemd/network/$name.network"
    done
    mkfs.ext4 -q -d "$root" "$work/debian.img" 4G
    cp -L "$root/vmlinuz" "$root/initrd.img" "$work"
}

lay_cables() {
    local name
    ip link set lo up
    ip link add lan up type bridge
    ip address add 10.0.9.1/16 dev lan
    for name in "${machines[@]}"; do
        ip tuntap add "$name" mode tap
        ip link set "$name" up master lan
        qemu-img create -q -f qcow2 -F raw -b debian.img "$work/$name.qcow2"
        truncate -s 4G "$work/$name.data"
        printf 'Host %s\n  HostName %s\n' "$name" "$(address "$name")"
    done >"$work/ssh.conf"
    printf 'Host *\n  %s\n' "User root" "IdentityFile $work/key" "ConnectTimeout 60" "LogLevel error" \
        "StrictHostKeyChecking no" "UserKnownHostsFile /dev/null" >>"$work/ssh.conf"
    # virsh runs ssh too.
    install -D /dev/stdin "$work/bin/ssh" <<<$'#!/bin/sh\n'"exec /usr/bin/ssh -F $work/ssh.conf \"\$@\""
}

power_on() {
    # Under emulation, any other clock takes longer to read than all else that a node does.
    local name=$1 options='root=/dev/vda rw console=ttyS0 quiet mitigations=off tsc=reliable'
    [[ $name == h* ]] || options+=' systemd.mask=libvirtd.service systemd.mask=libvirt-guests.service'
    qemu-system-x86_64 -accel tcg,tb-size=256 -cpu Westmere -m 640M -nodefaults -display none \
        -kernel "$work/vmlinuz" -initrd "$work/initrd.img" \
        -append "$options clocksource=tsc systemd.hostname=$name" \
        -chardev "file,id=console,path=$work/$name.console,append=on" -serial chardev:console \
        -drive "if=virtio,file=$work/$name.qcow2" -drive "if=virtio,format=raw,file=$work/$name.data" \
        -nic "tap,model=virtio-net-pci,ifname=$name,script=no,downscript=no,mac=$(mac "$name")" &
    qemu_pids[$name]=$!
}

mac() { printf '52:54:00:00:%02x:%02x' "'${1:0:1}" "${1:1}"; }

power_off() {
    kill -KILL "${qemu_pids[$1]}"
    wait "${qemu_pids[$1]}" 2>/dev/null || true
}

has_booted() { ssh "$1" systemctl is-system-running --wait | grep -qxE 'running|degraded'; }
