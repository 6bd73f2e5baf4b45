#!/bin/busybox sh
# The only program of a guest that plays kubelet: it runs a whole cluster and both CSI plug-ins, and calls
# those with curl. It says "passed." at the end. Any failure ends it sooner, at which QEMU exits.
. /machine.sh
insmod /loop.ko
export PATH=/usr/bin:/bin
UNPRIVILEGED=yes
mkdir -p /kubelet /peer
mount -t tmpfs none /kubelet
mkdir -m 750 /kubelet/pods
# /peer gets each mount as another mount namespace would.
mount --make-shared /kubelet
mount --bind /kubelet /peer
for host in h1 h2; do
    crash $host
    printf 'devices = true\nkubelet = "/kubelet"\n' >>"$(config $host)"
    start $host
done
echo "An agent that no launcher would answer does not start (H851)"
refuse unshare -U baton host run --config "$(config h1)" 2>/refusal
grep -q 'must run as root' /refusal
baton csi controller --no-attacher --socket /Controller --dir /cluster --retry-for 120 2>/cluster/logs/controller.log &
start_plug_in() {
    rm -f /Node
    baton csi node --socket /Node --name h1 --kubelet /kubelet 2>>/cluster/logs/node.log 3<&- &
    plug_in=$!
    wait_until test -S /Node
}
start_plug_in
wait_until test -S /Controller

# Protobuf, in hex. field TAG HEX, text TAG TEXT, number TAG N, entry TAG KEY VALUE
varint() { if [ "$1" -lt 128 ]; then printf %02x "$1"; else printf %02x $(($1 % 128 + 128)); varint $(($1 / 128)); fi; }
field() { varint $(($1 * 8 + 2)); varint $((${#2} / 2)); printf %s "$2"; }
text() { field "$1" "$(printf %s "$2" | xxd -p | tr -d '\n')"; }
number() { varint $(($1 * 8)); varint "$2"; }
entry() { field "$1" "$(text 1 "$2")$(text 2 "$3")"; }
block=$(field 1 '')$(field 3 "$(number 1 1)")
files=$(field 2 "$(text 2 noatime)")$(field 3 "$(number 1 1)")
# answers CODE METHOD HEX: the answer's message is left in /answer.
answers() {
    service=Controller
    case $2 in Node*) service=Node ;; esac
    printf '00%08x%s' $((${#3} / 2)) "$3" | xxd -r -p >/request
    : >/answer
    curl -sS --http2-prior-knowledge --unix-socket /$service -H 'content-type: application/grpc' \
        --data-binary @/request -D /headers -o /answer "http://localhost/csi.v1.$service/$2" || return
    grep -q "^grpc-status: $1[^0-9]" /headers || { cat /headers; return 1; }
}
ok() { answers 0 "$@"; }
has_answered() { xxd -p /answer | tr -d '\n' | grep -q "$1"; }
# attach VOLUME HOST: prints the grant.
attach() {
    ok ControllerPublishVolume "$(text 1 "$1")$(text 2 "$2")$(field 3 "$block")" >&2
    strings /answer | grep -o '{"device.*}'
}
detach() { ok ControllerUnpublishVolume "$(text 1 "$1")"; }
# A detach from under a mount says once that writes may be lost (L920).
fence() { answers 15 ControllerUnpublishVolume "$(text 1 "$1")"; detach "$1"; }
link_in() { echo "$1" | cut -d '"' -f 4; }
# stage VOLUME GRANT and publish VOLUME GRANT POD CAPABILITY READ_ONLY print their requests.
stage() { text 1 "$1"; entry 2 any "$2"; text 3 "/kubelet/staged-$1"; field 4 "$files"; }
publish() {
    text 1 "$1"; entry 2 "$3" "$2"; text 3 "/kubelet/staged-$1"; text 4 "/kubelet/$3-$1"; field 5 "$4"
    number 6 "$5"; entry 8 csi.storage.k8s.io/pod.uid "$3"
}
at() { text 1 "$1"; text 2 "/kubelet/$2-$1"; }
for pod in one two vm other; do mkdir /kubelet/pods/$pod; done
for volume in a b c; do baton volume create $volume --size 64M --dir /cluster --retry-for 120; done

echo "A blank volume is formatted once, and its pods share it"
ok NodeGetInfo ''; has_answered "$(text 1 h1)"
grant=$(attach a h1)
answers 9 ControllerPublishVolume "$(text 1 a)$(text 2 h2)$(field 3 "$block")"
answers 9 NodePublishVolume "$(publish a "$grant" one "$files" 0)"
ok NodeStageVolume "$(stage a "$grant")"
grep -q 'staged-a ext4 rw,noatime' /proc/mounts
for _ in 1 2; do ok NodePublishVolume "$(publish a "$grant" one "$files" 0)"; done
ok NodePublishVolume "$(publish a "$grant" two "$files" 1)"
echo saved >/kubelet/one-a/file
ok NodeStageVolume "$(stage a "$grant")"
grep -q saved /kubelet/two-a/file
refuse touch /kubelet/two-a/more
echo "That is read-only wherever its mount is passed on to (W950)"
grep -q saved /peer/two-a/file
refuse touch /peer/two-a/more
for_one_pod=$(field 2 '')$(field 3 "$(number 1 6)")
ok NodePublishVolume "$(publish a "$grant" one "$for_one_pod" 0)"
answers 9 NodePublishVolume "$(publish a "$grant" other "$for_one_pod" 0)"

echo "Its file system grows while it is mounted"
size() { echo $(($(stat -f -c '%b * %S' "$1"))); }
ok ControllerExpandVolume "$(text 1 a)$(field 2 "$(number 1 $((128 << 20)))")"
answers 14 NodeExpandVolume "$(at a two)$(field 3 "$(number 1 $((256 << 20)))")"
ok NodeExpandVolume "$(at a two)$(text 4 /kubelet/staged-a)"
[ "$(size /kubelet/one-a)" -gt $((100 << 20)) ]
ok NodeGetVolumeStats "$(at a one)"; has_answered "$(number 2 "$(size /kubelet/one-a)")"
answers 5 NodeGetVolumeStats "$(at a vm)"

echo "Unstaging saves it, and leaves it connected"
for pod in one one two; do ok NodeUnpublishVolume "$(at a $pod)"; done
for _ in 1 2; do ok NodeUnstageVolume "$(at a staged)"; done
[ ! -e /kubelet/one-a ]
block "$(link_in "$grant")" 0 >/dev/null
detach a

echo "A larger clone has its files, and fills its volume"
ok CreateVolume "$(text 1 d)$(field 2 "$(number 1 $((256 << 20)))")$(field 3 "$files")$(field 6 "$(field 2 "$(text 1 a)")")"
ok NodeStageVolume "$(stage d "$(attach d h1)")"
grep -q saved /kubelet/staged-d/file
[ "$(size /kubelet/staged-d)" -gt $((200 << 20)) ]

echo "After a fence, the next stage replaces the dead mount"
fence d
ok NodeStageVolume "$(stage d "$(attach d h1)")"
echo more >/kubelet/staged-d/more
sync /kubelet/staged-d/more

echo "So does the next publishing, since kubelet may take the volume for staged (H770)"
fence d
ok NodePublishVolume "$(publish d "$(attach d h1)" one "$files" 0)"
echo again >>/kubelet/one-d/more
sync /kubelet/one-d/more
grep -q more /kubelet/one-d/more

echo "A volume that is not blank is never formatted, and nor is one that can't be read"
grant=$(attach b h1)
b=$(link_in "$grant")
put "$(link_in "$grant")" 7
answers 13 NodeStageVolume "$(stage b "$grant")"
has "$(link_in "$grant")" 7
grant=$(attach c h1)
exec 3<"$(link_in "$grant")"
device=$(readlink "$(link_in "$grant")")
detach c
wait_until have_ended "$(link_in "$grant")"
kill -STOP "$(agent h1)"
ln -sf "$device" "$(link_in "$grant")"
refuse ok NodeStageVolume "$(stage c "$grant")"
[ "$(grep -c formatting /cluster/logs/node.log)" = 1 ]

echo "A link that leads to another volume's device is refused"
ln -sf "$(readlink "$b")" "$(link_in "$grant")"
answers 14 NodePublishVolume "$(publish c "$grant" one "$block" 0)"
kill -CONT "$(agent h1)"
exec 3<&-

echo "A format that was cut short begins again"
grant=$(attach c h1)
mv /usr/bin/mkfs.ext4 /mkfs.ext4
printf '#!/bin/sh\necho half >%s; exit 1\n' "$(link_in "$grant")" >/usr/bin/mkfs.ext4
chmod +x /usr/bin/mkfs.ext4
answers 13 NodeStageVolume "$(stage c "$grant")"
mv /mkfs.ext4 /usr/bin/mkfs.ext4
ok NodeStageVolume "$(stage c "$grant")"

echo "A block device goes only to a pod that has been granted it, and to one launcher"
link=$(link_in "$(attach b h1)")
for_launcher() { echo "{\"device\":\"$link\",\"launcher\":\"$1\"}"; }
answers 14 NodePublishVolume "$(publish b '' one "$block" 0)"
ok NodePublishVolume "$(publish b "$(for_launcher vm)" one "$block" 0)"
answers 9 NodePublishVolume "$(publish b "$(for_launcher other)" other "$block" 0)"
[ "$(readlink /cluster/h1/sockets/launchers/g*)" = vm ]
put /kubelet/one-b 1

echo "A read-only device is never published beside a writable one, in either order (W930)"
answers 9 NodePublishVolume "$(publish b "$(for_launcher vm)" two "$block" 1)"
ok NodeUnpublishVolume "$(at b one)"
for _ in 1 2; do ok NodePublishVolume "$(publish b "$(for_launcher vm)" two "$block" 1)"; done
has /kubelet/two-b 1
refuse put /kubelet/two-b 2
answers 9 NodePublishVolume "$(publish b "$(for_launcher vm)" one "$block" 0)"
ok NodeUnpublishVolume "$(at b two)"
for pod in one two; do ok NodePublishVolume "$(publish b "$(for_launcher vm)" $pod "$block" 0)"; done
ok NodeGetVolumeStats "$(at b one)"; has_answered "$(number 2 $((64 << 20)))"

echo "A device serves while the plug-in is dead, and keeps its number until its launcher has gone"
kill -KILL $plug_in
put /kubelet/one-b 3
start_plug_in
number_of() { readlink "$(link_in "$(attach "$1" h1)")"; }
device=$(readlink "$link")
for pod in one two; do ok NodeUnpublishVolume "$(at b $pod)"; rmdir /kubelet/pods/$pod; done
has "$link" 3
detach b
wait_until have_ended "$link"
[ "$(number_of a)" != "$device" ]
backend=/sys/block/${device#/dev/}/backend
[ -e "$backend" ]
rmdir /kubelet/pods/vm
wait_until test ! -e "$backend"

echo "A busy guest's destination writes once its source's launcher says that it has left, and no sooner"
# launch POD HOST
launch() {
    runtime=/kubelet/pods/$1/volumes/kubernetes.io~empty-dir/libvirt-runtime
    mkdir -p "$runtime"
    link=$(baton attachment connect vm b "$1" --host "$2" --device --dir /cluster --retry-for 120)
    ok NodePublishVolume "$(publish b "$(for_launcher "$1")" "$1" "$block" 0)"
    mkfifo "/$1.domain"
    libvirtd "$runtime/virtqemud-sock" <>"/$1.domain" &
    wait_until grep -q "watching libvirt.*pod $1" "/cluster/logs/$2.log"
    echo 'start /none' >"/$1.domain"
}
launch source h1
launch target h2
echo "The agents that read the launchers' replies have no privileges (K995)"
for host in h1 h2; do
    [ "$(grep -cE '^(Uid:(.999){4}|Cap(Prm|Eff):.0+)$' "/proc/$(agent $host)/status")" = 3 ]
done
put /kubelet/source-b 4
put /kubelet/target-b 5 & held=$!
wait_until grep -q 'writes are held' /cluster/logs/h2.log
echo migrate >/source.domain
wait $held
has /kubelet/target-b 4; has /kubelet/target-b 5
refuse put /kubelet/source-b 6
pass
