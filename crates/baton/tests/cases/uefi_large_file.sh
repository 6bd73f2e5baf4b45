#!/bin/bash
# UEFI firmware accepts neither SIZE_MAX nor SEG_MAX, and reads a boot file with one request.
# A VM that boots a 40 MiB file (as a unified kernel image is) by NBD must boot it by vhost-user-blk too.
# Needs mtools, binutils, and OVMF in $OVMF. The control's file has 24 MiB.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
OVMF=${OVMF:-/usr/share/OVMF}; MIB=${MIB:-40}; [ "${1:-}" = control ] && MIB=24
cat >app.S <<END
.text
.globl start
start: mov \$0xf4,%dx; mov \$0x21,%al; out %al,%dx; jmp start
.data
.fill $((MIB << 20)),1,7
END
must as -o app.o app.S; must ld -m i386pep --subsystem 10 -e start -o app.efi app.o
must truncate -s 256M esp.img; must mformat -F -i esp.img ::; must mmd -i esp.img ::/EFI ::/EFI/BOOT
must mcopy -i esp.img app.efi ::/EFI/BOOT/BOOTX64.EFI
must b volume create v --size 256M; must qemu-img convert -n -f raw -O raw esp.img "$(attach v)"
boots() { # The file ends QEMU with 67.
  cp "$OVMF/OVMF_VARS_4M.fd" vars.fd
  timeout 40 qemu-system-x86_64 -accel tcg -m 512M -nodefaults -display none -serial "file:$1.log" -device isa-debug-exit,iobase=0xf4 \
    -object memory-backend-memfd,id=ram,size=512M,share=on -machine q35,memory-backend=ram \
    -drive "if=pflash,format=raw,readonly=on,file=$OVMF/OVMF_CODE_4M.fd" -drive if=pflash,format=raw,file=vars.fd \
    $(b attachment show v --only qemu) 2>/dev/null
  [ $? = 67 ]
}
must boots nbd; echo "by NBD, $MIB MiB boots"
must b attachment delete v; must b attachment create v --host h1 --front-end vhost-user-blk v
boots vhost || wrong "by vhost-user-blk the firmware says: $(grep -a -o 'BdsDxe: failed.*' vhost.log | head -1 | tr -d '\r')"
echo "by vhost-user-blk too"
