# The guide's "Install", step by step, with sed for an editor. Sourced by `run`.

declare -A roles=([c]=control [n]=node [h]=host)

make_certificates() {
    local i
    baton cert authority pki/ca
    baton cert authority pki/etcd-ca
    for i in 1 2 3; do
        baton cert issue control c$i --authority pki/ca --out pki/c$i/control --also-named 10.0.0.$i
        baton cert issue control c$i --authority pki/etcd-ca --out pki/c$i/etcd --also-named 10.0.0.$i
        baton cert issue node n$i --authority pki/ca --out pki/n$i/node
    done
    for i in 1 2; do baton cert issue host h$i --authority pki/ca --out pki/h$i/host; done
    admin_token=$(openssl rand -hex 20) read_token=$(openssl rand -hex 20)
}

install_member() {
    local name=$1 role=${roles[${1:0:1}]}
    tar c -C "$work" baton -C "$work/pki" "$name" -C "${deploy%/*}" deploy | ssh "$name" tar x
    ssh "$name" bash -e <<EOS
if [[ $role == node ]]; then
    mkfs.ext4 -q /dev/vdb && mkdir -p /var/lib/baton/node
    echo '/dev/vdb /var/lib/baton/node ext4 nofail' >>/etc/fstab
    systemctl daemon-reload && mount /var/lib/baton/node
fi
install baton /usr/local/bin/
useradd --system --no-create-home baton
mkdir -p /etc/baton && cp -r $name/* deploy/config/$role.toml /etc/baton/
sed -i /etc/baton/$role.toml -e 's/^name = ".."/name = "$name"/; s/"r1"/"r${name:1}"/
    s/^address = "[0-9.]*"/address = "$(address "$name")"/; s/^cores = 4/cores = 1/
    s/ADMIN-TOKEN/$admin_token/; s/READ-TOKEN/$read_token/'
chown -R baton: /etc/baton && chmod 700 /etc/baton
baton $role check --config /etc/baton/$role.toml
cp deploy/systemd/baton-$role.service /etc/systemd/system/
systemctl enable --now baton-$role
EOS
}

install_etcd() {
    local name=$1
    ssh "$name" bash -e <<EOS
apt-get -qq install etcd-server etcd-client </dev/null &>/dev/null
systemctl stop etcd && rm -r /var/lib/etcd/default
cp -rT $name/etcd /etc/etcd && chown -R etcd: /etc/etcd
cp deploy/config/etcd.env /etc/default/etcd
sed -i '/^ETCD_INITIAL_CLUSTER=/!{s/=c1/=$name/; s/10.0.0.1/$(address "$name")/}' /etc/default/etcd
printf '%s\n' ETCD_HEARTBEAT_INTERVAL=1000 ETCD_ELECTION_TIMEOUT=10000 >>/etc/default/etcd # emulated
systemctl start --no-block etcd
EOS
}

install_cluster() {
    step "Install"
    make_certificates
    each install_member "${machines[@]}"
    each install_etcd c1 c2 c3
    export BATON_API=https://10.0.0.1:7400,https://10.0.0.2:7400,https://10.0.0.3:7400
    export BATON_CA=$PWD/pki/ca/ca.pem BATON_TOKEN=$admin_token
    eventually is_healthy
    baton status
    baton volume create web-root --size 20G
    baton attachment create web --host h1 web-root
}
