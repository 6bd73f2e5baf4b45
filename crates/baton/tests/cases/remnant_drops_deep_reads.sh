#!/bin/bash
# A snapshot that is read from a remnant must take a deep queue as it does from its volume (the control).
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1
fill "$(disk v 128M)" 7 128M; must b snapshot create s v; must b attachment delete v; sleep 2
if $TRIGGER; then off n2 n3; sleep 5; must b volume salvage v --accept-data-loss --retry-for 60; fi
U=$(b snapshot export s --host h1 --json --retry-for 60 | jq -r '.exports[]'); must qemu-io -r -f raw -c "read -P 7 0 1M" "$U"
t=${EPOCHREALTIME/./}; timeout 60 nbdcopy "$U" null:; echo "nbdcopy of 128 MiB: exit $?, $(((${EPOCHREALTIME/./} - t) / 1000)) ms"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - "$U" <<'P'
import asyncio, sys, time, nbd
async def main():
    disk = await nbd.connect(sys.argv[1])
    for depth in 16, 32, 64, 128, 256:
        began = time.monotonic()
        reads = [disk.submit("read", i << 18, 1 << 16) for i in range(depth)]
        await asyncio.wait([it.future for it in reads], timeout=40)
        took = time.monotonic() - began
        print(f"{depth} reads at once: {sum(it.future.done() and it.result == 'ok' for it in reads)} answered in {took:.2f} s", flush=True)
    return took
if (took := asyncio.run(main())) > 0.9:
    print(f"WRONG: 256 reads of 64 KiB took {took:.1f} s"), sys.exit(1)
P
