#!/bin/busybox sh
# Runs beside `init.sh`, with vhost-user disks. The agent writes these files into the page cache, where they
# stay for a round before they are checked. So a page that a migration has left behind shows.
set -e
mkdir /vda/cached
for file in 0 1 2 3 4 5 6 7; do
    dd if=/dev/urandom of=/vda/cached/$file bs=256k count=1 iflag=fullblock oflag=direct status=none
    md5sum /vda/cached/$file >/sum-$file
done
round=0
while true; do
    for file in 0 1 2 3 4 5 6 7; do
        md5sum -c -s /sum-$file
        # A direct write takes it out of the cache.
        dd if=/vda/cached/$file of=/vda/cached/$file bs=256k oflag=direct conv=notrunc status=none
        cat /vda/cached/$file >/dev/null
    done
    round=$((round + 1))
    echo "checked $round."
done
