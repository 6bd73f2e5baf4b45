# Sourced by each case in shell. It runs the case again in namespaces of its own, in a folder in memory.
# A case that sets OLD to a cluster version first finds that version's last release in BATON_OLD.
HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")") BATON=$(realpath "${BATON:-target/release/baton}")
REPOSITORY=$(realpath "$HERE/../../../../..")
if [ -z "${CASE_FOLDER:-}" ]; then
  [ -z "${OLD:-}" ] || BATON_OLD=$("$REPOSITORY/scripts/last-release" "$OLD") || exit 99
  CASE_FOLDER=$(mktemp -d /dev/shm/baton-case.XXXXXX) || exit 99; trap 'rm -rf "$CASE_FOLDER"' EXIT
  export BATON BATON_OLD CASE_FOLDER
  unshare --ipc --net --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" "$@"; exit
fi
D=$CASE_FOLDER; ip link set lo up; cd "$D" || exit 99
export LIBVIRT_DEFAULT_URI='qemu:///system?socket=/nonexistent' LC_ALL=C TMPDIR=$D
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
[ "${1:-}" = control ] && TRIGGER=false || TRIGGER=true

must() { "$@" >/dev/null || { echo "set-up failed: $*"; exit 99; }; }
wrong() { echo "WRONG: $*"; exit 1; }
# within SECONDS COMMAND...: whether the command succeeds in that time.
within() { local end=$((SECONDS + $1)); shift; until "$@" &>/dev/null; do ((SECONDS < end)) || return 1; sleep 1; done; }
await() { local _; for _ in $(seq $(($1 * 10))); do eval "$2" && return; sleep .1; done; return 1; } # SECONDS TEST

b() { "$BATON" "$@"; }
api() { curl -sf --noproxy "*" -m 60 -X "$1" -H "Authorization: Bearer $BATON_TOKEN" "$BATON_API/v1/$2" -o /dev/null; }
of() { jq -r ".processes[]|select(.name==\"$1\")|$2" c/cluster.json; }
config() { of "$1" '.argv|.[index("--config")+1]'; }
up() {
  "$BATON" up --dir "$D/c" "$@" >up.log 2>&1 & disown
  for _ in $(seq 600); do [ -s c/cluster.json ] && break; sleep .1; done; must test -s c/cluster.json
  jq -r '.processes[]|"\(.name) \(.pid)"' c/cluster.json | while read -r name pid; do echo "$pid" >"$name.pid"; done
  BATON_API=$(jq -r .api c/cluster.json) BATON_TOKEN=$(jq -r .token c/cluster.json); export BATON_API BATON_TOKEN
}
off() { local name; for name; do kill -"${SIGNAL:-9}" "$(cat "$name.pid")"; done; sleep "${PAUSE:-1}"; }
start() { local name; for name; do $(of "$name" '.argv|join(" ")') >>"$name.log" 2>&1 & echo $! >"$name.pid"; disown; done; }
# reboot_node NODES: starts them as after a reboot.
reboot_node() { local name; for name; do rm -rf "$(of "$name" '.runtime // empty')"; done; start "$@"; }
# set_key MEMBER KEY VALUE: changes a key that its config already has.
set_key() { must grep "^$2 = " "$(config "$1")"; sed -i "s|^$2 = .*|$2 = $3|" "$(config "$1")"; }
all_up() { b node list --json | jq -e 'all(.up)'; }
# resize NODE SIZE_IN_MIB: restarts a node with another capacity.
resize() { off "$1"; set_key "$1" capacity $(($2 << 20)); start "$1"; must within 30 all_up; }
second() { # A second cluster, which `o` calls.
  "$BATON" up --dir "$D/o" --capacity "${1:-1G}" >other.log 2>&1 & disown
  for _ in $(seq 600); do [ -s o/cluster.json ] && break; sleep .1; done; must test -s o/cluster.json
}
o() { BATON_API=$(jq -r .api o/cluster.json) BATON_TOKEN=$(jq -r .token o/cluster.json) "$BATON" "$@"; }

attach() { b attachment create "$1" --host h1 "$1" --json | jq -r '.exports[]'; }
disk() { must b volume create "$1" --size "${2:-1G}"; b attachment create "$1" --host h1 "$1" --json | jq -r '.exports[]'; }
export_of() { b attachment show "$1" --json | jq -r ".exports[\"$2\"]"; }
on() { b volume show "$1" --json | jq -r '[.replicas[].node]|sort|join(" ")'; }
io() { timeout "${WAIT:-12}" qemu-io -f raw -c "$2" "$1" 2>&1 | head -1 | grep . || echo "no answer in ${WAIT:-12} s"; }
fill() { [[ $(WAIT=120 io "$1" "write -P $2 0 $3") = wrote* ]] || { echo "set-up failed: a write of $3"; exit 99; }; }
holds() { [[ $(WAIT=60 io "$1" "read -P $2 0 $3") = read\ [0-9]* ]]; }
# fill_nodes: writes to a volume `ballast` until it is refused.
fill_nodes() {
  local uri; uri=$(disk ballast)
  for i in $(seq 0 999); do qemu-io -f raw -c "write -P 1 ${i}M 1M" "$uri" &>/dev/null || break; done
  must within 15 says 'is full'
}

volumes() { local name; for name; do must b volume create "$name" --size 8M; done; }
# worker: starts one that makes scheduled backups. has_made COUNT: whether workers have made that many.
worker() { "$BATON" backup serve --host h1 &>>worker.log & echo $! >worker.pid; disown; }
has_made() { (($(grep -c 'backed up' worker.log) >= $1)); }
# bucket: starts MinIO, with its objects under s3/backups, and makes that the repository.
bucket() {
  export AWS_ACCESS_KEY_ID=testkey1 AWS_SECRET_ACCESS_KEY=testsecret1 AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1
  export BATON_REPOSITORY=s3://backups/a; mkdir -p s3/backups
  MINIO_ROOT_USER=testkey1 MINIO_ROOT_PASSWORD=testsecret1 MINIO_UPDATE=off MINIO_BROWSER=off GOMAXPROCS=2 \
    "${XDG_CACHE_HOME:-$HOME/.cache}/baton/s3-server/bin/minio" server --address 127.0.0.1:9000 s3 &>minio.log & disown
  must within 30 curl -sf $AWS_ENDPOINT_URL/minio/health/cluster
}
# flip FILE OFFSET: changes one bit.
flip() { python3 -c 'import sys; f = open(sys.argv[1], "r+b"); at = int(sys.argv[2]); f.seek(at); c = f.read(1)[0]; f.seek(at); f.write(bytes([c ^ 1]))' "$@"; }

problems() { b status | sed '/^NAME  *RACK/,$d'; }
says() { problems | grep -q "$1"; }
all_healthy() { b volume list --json | jq -e '[..|objects|select(has("health"))|.health]|length > 0 and all(. == "healthy")'; }
fullness() { b node list --json | jq -r '[.[]|"\(.name) \(100*.used_bytes/.capacity_bytes|floor)%"]|join(", ")'; }

# For clusters that are made with `init` and `join`: each machine is a folder, and c1 is at 10.9.0.1.
run() { "$BATON" "$2" run --config "$1/etc/baton/$2.toml" &>>"$1.log" & echo $! >"$1.pid"; disown; }
found() {
  ip link add lan type bridge; for i in 1 11 12 13 14 21; do ip addr add 10.9.0.$i/24 dev lan; done; ip link set lan up
  must b init c1 --address 10.9.0.1 --root "$D/c1"; run c1 control
  export BATON_API=https://10.9.0.1:7400 BATON_CA=$D/c1/var/lib/baton/credentials/control/ca.pem
  BATON_TOKEN=$(sed -n 's/^admin = "\(.*\)"/\1/p' c1/etc/baton/control.toml); export BATON_TOKEN; must within 20 b node list
}
token() { b invite "$@" 2>/dev/null | awk '/^baton join/ { print $3 }'; }
is_up() { b "$1" list | grep -q "^$2 .*\bup\b"; }
# members: joins and starts three nodes and a host.
members() {
  local n; for n in 1 2 3; do
    must b join "$(token n$n --as node)" --root "$D/n$n" --address 10.9.0.1$n --cores 1 --capacity 1G
    mkdir -p n$n/run/baton-node n$n/var/lib/baton/node; run n$n node; must within 30 is_up node n$n
  done
  must b join "$(token h1 --as host)" --root "$D/h1" --address 10.9.0.21; run h1 host; must within 30 is_up host h1
}
# renew_ca: gives clients a file of their own with the cluster's authority, or renews that file.
renew_ca() { b cert authority >ca.new && mv ca.new ca.pem && BATON_CA=$D/ca.pem; }
