#!/bin/busybox sh
# The only program of a guest that uses a device as os-brick does for an encrypted volume. Its mapping
# skips a header, and encrypts nothing.
. /machine.sh
insmod /dm-mod.ko
rmmod nbd
insmod /nbd.ko nbds_max=0 max_part=1
export PATH=/bin:/usr/bin DM_DISABLE_UDEV=1
crash h1
echo 'devices = true' >>"$(config h1)"
start h1

# The agent looks over all of its links before it answers.
connect() { baton attachment connect vm "$1" it --host h1 --device --dir /cluster --retry-for 120; }
leads_to() { [ "$(connect a)" = "$a" ] && [ "$(readlink "$a")" = "$1" ]; }
for volume in a b; do baton volume create $volume --size 64M --dir /cluster --retry-for 120; done
a=$(connect a) b=$(connect b)
device=$(readlink "$a") name=crypt-${a##*/}

echo "What is written through the link goes through the mapping, whatever the agent does meanwhile"
put "$a" 0
dmsetup create "$name" --table "0 8192 linear $device 2048"
ln -s "/dev/mapper/$name" "${a%/*}/CuTemporary"
leads_to "$device"
mv "${a%/*}/CuTemporary" "$a"
leads_to "/dev/mapper/$name"
baton host restart --config "$(config h1)"
leads_to "/dev/mapper/$name"
$CRASH h1; start h1
leads_to "/dev/mapper/$name"
dd if=/dev/zero of="$a" bs=64k count=1 oflag=direct conv=notrunc status=none
has "$device" 0

echo "It stays though the mapping is not in the agent's /dev"
mv /dev/mapper /dev/hidden
leads_to "/dev/mapper/$name"
mv /dev/hidden /dev/mapper

echo "A link that is lost, or leads to another volume, is led to the mapping again"
rm "$a"
leads_to "/dev/mapper/$name"
ln -sf "$(readlink "$b")" "$a"
leads_to "/dev/mapper/$name"

echo "Once the mapping is closed, the link leads to the device"
dmsetup remove "$name"
leads_to "$device"

echo "A link to a mapping ends with its export"
dmsetup create "$name" --table "0 8192 linear $device 2048"
ln -sf "/dev/mapper/$name" "$a"
baton attachment disconnect a it --dir /cluster --retry-for 120
wait_until have_ended "$a"

echo "A detach from under a mapping says that it can't vouch for that mapping's writes"
baton volume history a --dir /cluster | grep 'may be lost'

echo "What is buffered for a partition is saved too"
printf 'n\np\n1\n128\n\nw\n' | fdisk -u -S 32 -H 8 "$b" >/dev/null
partition=$(readlink "$b")p1
wait_until test -e "$partition"
exec 3<"$partition"
dd if=/records of="$partition" bs=64k skip=1 count=1 conv=notrunc status=none
baton attachment disconnect b it --dir /cluster --retry-for 120 2>/warning 3<&-
refuse grep 'may be lost' /warning
exec 3<&-
b=$(connect b)
has "$b" 1

echo "A mapping on a partition is noticed"
wait_until test -e "$(readlink "$b")p1"
dmsetup create on-partition --table "0 8192 linear $(readlink "$b")p1 0"
baton attachment disconnect b it --dir /cluster --retry-for 120 2>/warning
grep 'may be lost' /warning
pass
