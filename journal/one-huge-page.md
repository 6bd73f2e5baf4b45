# An agent works in one huge page, and threads reuse what they freed last

**Status:** current. It brings back a pool that [the wire](the-wire.md) had turned down.

## Problem

At the peak an agent takes 73 µs for a request. Of those, 33 are in user space, where a deep queue needs about 4. The profile is flat.
A virtual CPU that has halted comes back with empty caches and an empty TLB, and a request wakes the agent twice.
With so many clusters on eight cores that none ever halted, the same agents took 68 µs in place of 83.

On a node, mimalloc took 5 µs of a request, most of that in cache misses on its lists of free blocks.

**The roofline** for an agent is the kernel's 40 µs: two wake-ups, and a read and a write each way.

## Options

All were clusters side by side in memory, on eight cores of a busy virtual machine, without LTO. Each figure is one pair's CPU for a request.

| On agents, by itself | CPU, % | The largest agent, MiB | Kept |
| --- | --- | --- | --- |
| Each is pinned to one CPU (in turns) | −3 | | No |
| The program's code in huge pages of the page cache, which all processes share | 0, −2 | 23 to 41 | No |
| mimalloc with huge pages | −7, −6 | 37 to 61 | No |
| glibc's allocator (CPUs full) | +1, +1, +1 | 23 to 22 | No |
| All sizes of block side by side, in small pages (CPUs full) | +3, +2, +3 | 23 | No |
| **The same in one huge page** | −8, −9, −4, −6 | 24 to 25 | Yes |
| That, with the thread's stack there too | −6, −7 | 23 to 24 | No |

| On nodes, by itself | CPU, % | Kept |
| --- | --- | --- |
| **A stack of freed blocks for each thread and size** | −3.0, 0, −3.6, −1.2 | Yes |
| **The bookmark's last two words are mapped,** and not written | −0.9, −0.7, +0.4; 2 µs in the profile | Yes |

## Decision

An agent's thread takes [one page of 2 MiB](../crates/baton/src/allocator/one_page.rs), and cuts its blocks from that. No size may take much more than a sixteenth, apart from a few long blocks.
An agent with hundreds of disks outgrows the page, and then gains less. Every thread has [the stacks](../crates/baton/src/allocator/recycler.rs).

It costs an agent about 1 MiB, and the project 300 lines of unsafe code.

## What went wrong

- We expected the code's pages to count for more than the data's. They count for nothing that we could measure.
- We blamed migrations between CPUs, since a quarter of an agent's wake-ups are on another. Its caches are as cold on the same one.
- Two binaries of neighbouring commits showed only 2 to 4% for the huge page. The tables' rows, but for the bookmark's, are one binary with a switch.
