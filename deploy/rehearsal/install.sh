# The guide's "Install", step by step. Sourced by `run`.

install_package() {
    ssh "$1" 'cat >baton.deb && apt-get -qq install ./baton.deb &>apt.log || { cat apt.log; false; }' \
        <"$work/baton.deb"
}

install_etcd() { ssh "$1" 'apt-get -qq install etcd-server etcd-client' </dev/null &>/dev/null; }

mount_disk() {
    ssh "$1" bash -e <<'EOS'
mkfs.ext4 -q /dev/vdb && mkdir -p /var/lib/baton/node
echo '/dev/vdb /var/lib/baton/node ext4 nofail' >>/etc/fstab
systemctl daemon-reload && mount /var/lib/baton/node
EOS
}

# INVITER NAME ROLES
invite_and_join() { ssh "$2" "$(ssh "$1" baton invite "$2" --as "$3" --retry-for 300)"; }

start_afresh() {
    ssh "$1" 'apt-get -qq purge baton &>/dev/null && ! pidof baton && rm -r /etc/baton /var/lib/baton'
    install_package "$1"
}

try_three_machines() {
    step "A first volume on three machines"
    ssh n1 baton init n1 --address "$(address n1)" --as node,host
    invite_and_join n1 n2 node,host
    invite_and_join n1 n3 node,host
    ssh n1 baton volume create web-root --size 20G --retry-for 300
    ssh n1 baton attachment create web --host n2 web-root --retry-for 300
    ssh n2 "qemu-io -f raw -c 'write -P 1 0 1M' -c 'read -P 1 0 1M' \
        '$(ssh n1 baton attachment show web --json | jq -r '.exports[]')'"
    ssh n1 baton status
    refused ssh n1 runuser -u baton-host -- cat /var/lib/baton/credentials/control/ca.key
    each start_afresh n1 n2 n3
}

# An emulated etcd can take seconds to answer.
slow_etcd_down() {
    ssh "$1" bash -e <<'EOS'
mkdir -p /etc/systemd/system/etcd.service.d
printf '[Service]\nEnvironment=ETCD_HEARTBEAT_INTERVAL=1000 ETCD_ELECTION_TIMEOUT=10000\n' \
    >/etc/systemd/system/etcd.service.d/emulated.conf
EOS
}

join_as_node() { invite_and_join c1 "$1" node; }
join_as_host() { invite_and_join c1 "$1" host; }

install_cluster() {
    step "Several controllers"
    each slow_etcd_down c1 c2 c3
    each install_etcd c1 c2 c3
    ssh c1 baton init c1 --address "$(address c1)" --etcd
    invite_and_join c1 c2 control
    invite_and_join c1 c3 control
    each mount_disk n1 n2 n3
    each join_as_node n1 n2 n3
    each join_as_host h1 h2

    ssh c1 baton cert authority >ca.pem
    admin_token=$(ssh c1 cat /etc/baton/control.toml | sed -n 's/^admin = "\(.*\)"/\1/p')
    export BATON_API=https://10.0.0.1:7400,https://10.0.0.2:7400,https://10.0.0.3:7400
    export BATON_CA=$PWD/ca.pem BATON_TOKEN=$admin_token
    eventually is_healthy
    baton status
    baton volume create web-root --size 20G
    baton attachment create web --host h1 web-root
}
