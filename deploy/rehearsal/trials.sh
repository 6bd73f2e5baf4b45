# What the guides promise of a cluster that is installed. Sourced by `run`.

trials=(
    the_sandbox_leaves_a_node_its_io_uring_and_its_priority
    only_the_group_kvm_can_open_an_export
    a_start_with_a_bad_config_fails_and_says_why
    a_maintenance_day_loses_nothing
    the_authority_is_replaced_under_load
    libvirt_moves_a_guest
    a_hypervisor_reboots_and_starts_its_guests
    a_node_without_its_disk_does_not_start
    one_full_disk_refuses_no_write
    everything_comes_back_after_a_power_cut
    a_controller_is_revoked
)

export_of() { baton attachment show "$1" --json | jq -r '.exports[]'; }
as_qemu() { ssh "$1" runuser -u libvirt-qemu -- "${@:2}"; }
reads_back() { as_qemu h1 "qemu-io -f raw -c 'read -P $1 0 1M' '$(export_of web)'"; }

the_sandbox_leaves_a_node_its_io_uring_and_its_priority() {
    ssh n1 bash -e <<'EOS'
pid=$(systemctl show -P MainPID baton-node)
ls -l /proc/$pid/fd | grep io_uring
grep 'open files *1048576' /proc/$pid/limits
for task in $(grep -l ^shard /proc/$pid/task/*/comm); do cut -d ' ' -f 19 ${task%/*}/stat; done |
    sort -u | diff - <(echo -10)
EOS
}

only_the_group_kvm_can_open_an_export() {
    as_qemu h1 "qemu-io -f raw -c 'write -P 1 0 1M' '$(export_of web)'"
    refused ssh h1 "runuser -u nobody -- qemu-io -f raw -c 'read 0 4k' '$(export_of web)'"
    refused as_qemu h1 cat /var/lib/baton/credentials/host/key.pem
}

a_start_with_a_bad_config_fails_and_says_why() {
    ssh h2 sed -i s/^metrics_port/metrix_port/ /etc/baton/host.toml
    refused ssh h2 systemctl restart baton-host
    ssh h2 journalctl -u baton-host | grep metrix_port >/dev/null
    ssh h2 sed -i s/^metrix_port/metrics_port/ /etc/baton/host.toml
    eventually is_healthy
}

# QEMU's client waits for an agent as a guest's does. fio checks what it has written as it goes.
start_load() {
    as_qemu h1 "fio --name=load --ioengine=nbd --uri='$(export_of web)' --offset=1M --size=2M \
        --rw=randwrite --rate_iops=50 --verify=crc32c --verify_state_save=0 --loops=4" >fio.log &
    load=$!
}

end_load() {
    wait "$load"
    grep -E 'err=| lat \(.sec\): min' fio.log
}

a_maintenance_day_loses_nothing() {
    local node name
    start_load
    for node in n1 n2 n3; do
        baton node drain $node
        ssh $node systemctl restart baton-node
        baton node undrain $node
    done
    for name in c1 c2 c3; do ssh $name systemctl restart baton-control; done
    end_load
    ssh h1 systemctl reload baton-host
    # The sockets are open by the time that systemd calls the agent started.
    ssh h1 "systemctl restart baton-host && qemu-io -f raw -c 'read -P 1 0 1M' '$(export_of web)'"
    eventually is_healthy
}

replace_authority() {
    baton cert replace-authority
    baton cert authority >new-ca.pem && mv new-ca.pem ca.pem
}

# Each unit's sandbox must let it write its credentials.
the_authority_is_replaced_under_load() {
    start_load
    eventually ssh h1 pidof fio
    replace_authority
    end_load
    baton cert list --json | jq -e '[.[].authority] == [2, 2, 2, 2, 2, 2, 2, 2]'
    eventually is_healthy
}

allow_the_sockets() {
    ssh "$1" bash -e <<EOS
echo '/run/baton/** rw,' >>/etc/apparmor.d/local/abstractions/libvirt-qemu
echo 'host_uuid_source = "machine-id"' >>/etc/libvirt/libvirtd.conf
systemctl restart libvirtd
EOS
}

libvirt_moves_a_guest() {
    baton volume create db-root --size 20G
    baton attachment create db --host h1 db-root >/dev/null
    each allow_the_sockets h1 h2
    virsh -c qemu+ssh://h1/system define /dev/stdin <<EOS
<domain type='qemu'>
  <name>db</name>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices>$(baton attachment show db --only libvirt)</devices>
</domain>
EOS
    virsh -c qemu+ssh://h1/system start db
    ssh h1 virsh dominfo db | grep 'Security label.*enforcing'
    LIBVIRT_DEFAULT_URI=qemu+ssh://h1/system baton-virsh-migrate db h2 qemu+ssh://h2/system
}

a_hypervisor_reboots_and_starts_its_guests() {
    local boot
    boot=$(ssh h2 cat /proc/sys/kernel/random/boot_id)
    ssh h2 'virsh autostart db && echo SHUTDOWN_TIMEOUT=3 >>/etc/default/libvirt-guests'
    ssh h2 systemctl reboot || true
    eventually ssh h2 "! grep $boot /proc/sys/kernel/random/boot_id"
    eventually ssh h2 'virsh domstate db | grep running'
    ssh h2 journalctl -b -1 -o cat | grep -E '^Stopp(ed libvirt-guests|ing baton-host)' |
        tee -a /dev/stderr | tail -n 1 | grep -q baton-host
}

# Or it would take the root file system for a replaced disk, and fill it.
a_node_without_its_disk_does_not_start() {
    ssh n3 'systemctl stop baton-node && umount /dev/vdb'
    ssh n3 "sed -i.good '/vdb/{s/vdb/vdb9/; s/\$/,x-systemd.device-timeout=2/}' /etc/fstab"
    refused ssh n3 'systemctl daemon-reload && systemctl start baton-node'
    ssh n3 'mv /etc/fstab.good /etc/fstab && systemctl daemon-reload && systemctl start baton-node'
    eventually is_healthy
}

one_full_disk_refuses_no_write() {
    refused ssh n2 fallocate -l 4G /var/lib/baton/node/ballast
    as_qemu h1 "qemu-io -f raw -c 'write -P 2 1G 16M' '$(export_of web)'"
    baton status | grep 'n2 is full'
    ssh n2 rm /var/lib/baton/node/ballast
    eventually is_healthy
}

everything_comes_back_after_a_power_cut() {
    local name
    for name in "${machines[@]}"; do ssh "$name" sync --file-system /etc; done
    as_qemu h1 "qemu-io -f raw -c 'write -P 3 0 1M' '$(export_of web)'"
    for name in "${machines[@]}"; do power_off "$name"; done
    for name in "${machines[@]}"; do power_on "$name"; done
    eventually is_healthy
    each wait_for_boot "${machines[@]}"
    reads_back 3
    eventually ssh h2 'virsh domstate db | grep running'
}

renew_etcd_and_tokens() {
    ssh "$1" bash -e <<EOS
baton cert etcd
sed -i s/$admin_token/$new_token/ /etc/baton/control.toml
systemctl restart --no-block etcd baton-control
EOS
}

a_controller_is_revoked() {
    local etcd=/var/lib/baton/credentials/etcd
    export BATON_API=https://10.0.0.1:7400,https://10.0.0.2:7400
    baton cert revoke control c3
    eventually ssh c3 "journalctl -u baton-control | grep 'c3 has been revoked'"
    new_token=$(openssl rand -hex 20)
    ssh c1 rm $etcd/ca.key
    renew_etcd_and_tokens c1
    ssh c1 cat $etcd/ca.key | ssh c2 "cat >$etcd/ca.key"
    renew_etcd_and_tokens c2
    BATON_TOKEN=$new_token
    eventually baton volume create after --size 1G
    ssh c3 tar c -C $etcd cert.pem key.pem | tar x
    refused curl -fsS --noproxy '*' --insecure --cert cert.pem --key key.pem -d '{"key":"YQ=="}' \
        https://10.0.0.1:2379/v3/kv/range
    replace_authority
    eventually is_healthy
    reads_back 3
}
