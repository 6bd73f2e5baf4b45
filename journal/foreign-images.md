# Other hypervisors' images

**Status:** current.

## Problem

Users arrive with vmdk, vhdx, vhd and vdi, often in `.gz`, `.xz` or `.ova`. `qemu-img` reads them, but opens whatever they name ([K1](bugs/K1-import-follows-an-image.md)), and reads zeros where a download was cut short.

## Options

| | |
| --- | --- |
| Ask `qemu-img info` which files an image needs | It has opened a VMDK's extents by then |
| Run `qemu-img` in a namespace with only that file | It needs user namespaces. And a VHD's delta would still be imported without its parent, in silence |
| Readers of our own | Four formats to keep right |
| **Read each header first** | About a hundred lines, in [`headers.rs`](../crates/baton/src/headers.rs) |

## Decision

Only an image that is whole in one file passes, and only if nobody else can write to it. `qemu-img` is also told to open no backing file. `gzip` and `xz` unpack to a private, sparse file. The `tar` crate only finds an OVA's member, whose bytes are copied out.

W83's test had `d.raw.gz` and `d.raw.xz` among the names that are refused. Those now import, which `imports.rs` tests, and `.tgz` and `.txz` have their place.

## What went wrong

A sparse VMDK looks whole in one file. But if its capacity is 0, QEMU opens the extents that its descriptor names. That one is refused too.
