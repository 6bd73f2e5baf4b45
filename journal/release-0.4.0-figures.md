# The figures of 0.4.0

## Status

Current. [Performance](../docs/PERFORMANCE.md) gives their summary.

## Method

All ran in memory, on virtual machines of 32 cores that did nothing else. "0.3.0" is a00b8763, and "0.4.0" is accb0e27 with its committed profile. Later fixes changed only the controller.
3fa98c10 ran on a second machine, with a profile recorded there. It lacks only changes to the Kubernetes driver and to the agent's devices for it.

**No run had a violation, an error or a failed move.** 0.3.0's stalls of 1 s are its held moves that did not yield (H500), so they say nothing of its faults.

## The fleet

| Build | Workload | IOPS | Write p50, µs | p99 | p99.9 | Read p50 | p99 | Stall, ms | IOPS per busy core | µs a request: nodes; agents; controller | Target changes | Held moves that yielded | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | `drain` | 19,992 | 572 | 1,530 | 5,579 | 483 | 1,292 | 1,006 | 2,943 | 234.1; 101.2; 4.6 | 0 | 54 of 82 | 0.2 |
| 0.4.0 | `drain` | 19,992 | 638 | 1,550 | 3,105 | 538 | 1,301 | 24 | 2,718 | 252.8; 109.2; 5.9 | 0 | 82 of 82 | 0.0 |
| 0.3.0 | `drain` | 19,991 | 607 | 1,499 | 4,787 | 512 | 1,244 | 1,003 | 2,812 | 243.1; 107.6; 5.0 | 0 | 54 of 82 | 0.0 |
| 0.4.0 | `drain` | 19,991 | 633 | 1,539 | 2,919 | 535 | 1,300 | 16 | 2,714 | 251.5; 111.0; 6.0 | 0 | 82 of 82 | 0.0 |
| 0.3.0 | `drain` | 19,991 | 595 | 1,484 | 4,803 | 502 | 1,218 | 1,007 | 2,861 | 240.1; 104.6; 4.8 | 0 | 54 of 82 | 0.0 |
| 0.4.0 | `drain` | 19,991 | 613 | 1,489 | 2,825 | 516 | 1,252 | 20 | 2,790 | 247.1; 105.6; 5.6 | 0 | 82 of 82 | 0.0 |
| 0.3.0 | `peak` | 59,834 | 1,654 | 3,237 | 13,135 | 1,521 | 2,983 | 1,012 | 4,229 | 143.8; 89.1; 3.5 | 0 | 42 of 61 | 0.0 |
| 0.4.0 | `peak` | 59,834 | 1,467 | 2,791 | 4,115 | 1,298 | 2,517 | 39 | 4,164 | 148.0; 88.3; 3.8 | 0 | 60 of 60 | 0.0 |
| 0.3.0 | `peak` | 59,834 | 1,685 | 3,173 | 7,115 | 1,551 | 2,883 | 1,009 | 4,136 | 147.1; 91.1; 3.6 | 0 | 41 of 60 | 0.1 |
| 0.4.0 | `peak` | 59,834 | 1,547 | 3,027 | 4,819 | 1,381 | 2,753 | 35 | 3,976 | 153.5; 93.8; 4.2 | 0 | 60 of 60 | 0.1 |
| 0.3.0 | `peak` | 59,831 | 1,698 | 3,479 | 10,175 | 1,570 | 3,319 | 1,013 | 4,072 | 149.7; 92.2; 3.7 | 0 | 41 of 60 | 1.1 |
| 0.4.0 | `peak` | 59,834 | 1,474 | 2,887 | 5,147 | 1,301 | 2,595 | 32 | 4,051 | 152.6; 90.4; 3.9 | 0 | 60 of 60 | 0.1 |
| 0.3.0 | `peak-faults` | 39,869 | 1,246 | 2,787 | 96,767 | 1,190 | 2,563 | 1,292 | 3,903 | 161.0; 91.4; 3.8 | 2,243 | 86 of 111 | 0.0 |
| 0.4.0 | `peak-faults` | 39,869 | 1,209 | 2,595 | 12,759 | 1,138 | 2,409 | 65 | 3,538 | 188.6; 89.9; 4.2 | 2,257 | 111 of 111 | 0.0 |
| 0.3.0 | `peak-faults` | 39,869 | 1,341 | 3,127 | 86,591 | 1,247 | 2,911 | 1,010 | 3,761 | 165.3; 96.5; 4.1 | 2,214 | 86 of 111 | 0.0 |
| 0.4.0 | `peak-faults` | 39,869 | 1,349 | 2,797 | 14,079 | 1,245 | 2,579 | 74 | 3,541 | 181.8; 96.1; 4.5 | 2,246 | 111 of 111 | 0.0 |
| 0.3.0 | `peak-faults` | 39,869 | 1,385 | 3,159 | 93,951 | 1,275 | 2,891 | 1,105 | 3,649 | 169.3; 100.4; 4.3 | 2,228 | 86 of 111 | 0.1 |
| 0.4.0 | `peak-faults` | 39,869 | 1,340 | 2,847 | 12,391 | 1,246 | 2,611 | 73 | 3,555 | 181.6; 95.1; 4.5 | 2,257 | 111 of 111 | 0.0 |
| 0.3.0 | `peak-bursts` | 60,069 | 1,677 | 632,319 | 778,751 | 1,548 | 637,951 | 1,009 | 4,378 | 140.0; 85.0; 3.4 | 0 | 41 of 60 | 0.0 |
| 0.4.0 | `peak-bursts` | 60,140 | 1,556 | 50,271 | 170,879 | 1,408 | 55,199 | 178 | 4,277 | 143.1; 86.9; 3.8 | 0 | 60 of 60 | 0.0 |
| 0.3.0 | `peak-bursts` | 59,994 | 1,753 | 743,935 | 934,911 | 1,638 | 754,687 | 1,022 | 4,093 | 149.6; 90.9; 3.8 | 0 | 41 of 60 | 0.1 |
| 0.4.0 | `peak-bursts` | 60,130 | 1,566 | 60,191 | 145,535 | 1,419 | 64,063 | 154 | 4,241 | 144.6; 87.2; 4.0 | 0 | 60 of 60 | 0.0 |
| 0.3.0 | `peak-bursts` | 60,109 | 1,634 | 594,943 | 752,127 | 1,503 | 603,135 | 1,013 | 4,515 | 136.2; 82.0; 3.3 | 0 | 42 of 61 | 0.0 |
| 0.4.0 | `peak-bursts` | 60,131 | 1,535 | 59,999 | 98,879 | 1,388 | 63,551 | 112 | 4,358 | 141.1; 84.6; 3.7 | 0 | 60 of 60 | 0.0 |
| 0.3.0 | `noisy` | 121,592 | 2,265 | 8,019,967 | 8,282,111 | 1,153 | 5,011 | 8,290 | 8,086 | 81.5; 39.9; 2.3 | 0 | 37 of 56 | 0.1 |
| 0.4.0 | `noisy` | 139,874 | 1,143 | 13,639 | 30,975 | 925 | 4,615 | 45 | 8,066 | 76.9; 44.9; 2.2 | 0 | 56 of 56 | 0.1 |
| 0.4.0 | `half-peak` | 59,812 | 1,733 | 8,647 | 24,079 | 1,547 | 8,711 | 43 | 5,610 | 102.3; 74.1; 1.8 | 0 | 4 of 4 | 0.0 |
| 0.4.0 | `half-peak` | 59,815 | 1,692 | 13,431 | 33,951 | 1,455 | 13,103 | 61 | 5,421 | 106.8; 75.7; 1.9 | 0 | 4 of 4 | 0.0 |
| 0.4.0 | `storm` | 15,991 | 900 | 3,516,415 | 4,673,535 | 780 | 3,258,367 | 5,767 | 1,898 | 323.1; 185.0; 18.8 | 0 | 407 of 408 | 3.7 |
| 0.4.0 | `node-crash` | 20,011 | 1,082 | 8,079 | 19,967 | 948 | 8,135 | 46 | 2,481 | 284.9; 113.4; 4.8 | 667 | 50 of 50 | 4.2 |
| 0.4.0 | `rack-silent` | 20,016 | 1,051 | 14,447 | 57,983 | 917 | 14,191 | 161 | 2,614 | 266.4; 111.6; 4.5 | 1,335 | 0 of 0 | 2.6 |
| 0.4.0 | `zombies` | 20,006 | 715 | 2,099 | 4,335 | 595 | 1,904 | 27 | 2,821 | 251.9; 98.6; 3.9 | 0 | 5 of 5 | 0.1 |
| 3fa98c10 | `peak-silences` | 39,953 | 1,248 | 2,473 | 10,247 | 1,127 | 2,255 | 73 | 3,668 | 177.2; 93.6; 1.8 | 1,334 | 47 of 47 | 0.0 |
| 3fa98c10 | `peak-silences` | 39,953 | 1,608 | 4,523 | 19,679 | 1,479 | 4,499 | 73 | 3,405 | 185.5; 106.1; 2.1 | 1,329 | 47 of 47 | 3.9 |
| 3fa98c10 | `peak-silences` | 39,953 | 1,302 | 2,587 | 9,223 | 1,172 | 2,333 | 68 | 3,709 | 175.7; 92.1; 1.8 | 1,331 | 47 of 47 | 0.1 |
| 3fa98c10 | `full` | 4,929 | 780 | 2,095 | 4,371 | 534 | 1,902 | 24 | 913 | 892.9; 158.1; 44.6 | 50 | 5 of 5 | 0.0 |
| 3fa98c10 | `full-twin` | 4,929 | 660 | 1,551 | 3,837 | 444 | 1,193 | 13 | 2,158 | 363.3; 97.0; 3.0 | 51 | 5 of 5 | 0.0 |

- `half-peak` is half of the peak's nodes and load, at twice that load. A third run found no time.
- `storm` and `zombies` ran on one half of the cores, beside `node-crash` and `rack-silent` on the other. They were their machine's first runs.
- In `noisy`, the web VMs' write p99 was 4.8 ms with 0.3.0, and 4.4 with 0.4.0. The greedy VMs' was 8,053 and 15.
- In `peak-bursts`, the p99 of the VMs that burst was 753, 893 and 710 ms with 0.3.0, and 158, 135 and 94 with 0.4.0. The other classes' stayed under 5 ms.
- The pauses of 40 ms in `peak-silences` stalled for 55, 58, 54, 55, 56 and 52 ms; for 58, 53, 57, 57, 54 and 64; and for 57, 53, 58, 50, 59 and 56.
- In one run, deleting snapshots for 18.5 s took a neighbour's p99 from 0.92 to 1.86 ms (T204).

## One host, and Ceph

Three rounds in turns, each one run of `compare/compare.py`. The new build is 3fa98c10.

| | 0.3.0, one agent | New, one agent | New, four agents, 16 cores | Ceph by NBD | Ceph by librbd |
| --- | --- | --- | --- | --- | --- |
| 4 KiB write at depth 1: p50, µs | 234; 247; 259 | 183; 187; 175 | 194; 175; 175 | 1,466; 1,565; 1,597 | 1,155; 1,286; 1,401 |
| Its p99 | 518; 594; 643 | 342; 436; 309 | 330; 387; 395 | 1,991; 2,474; 2,212 | 1,597; 1,843; 1,810 |
| 4 KiB read at depth 1: p50, µs | 132; 179; 251 | 136; 151; 131 | 134; 155; 134 | 412; 436; 444 | 301; 313; 354 |
| Its p99 | 420; 498; 545 | 243; 281; 232 | 226; 285; 239 | 561; 692; 676 | 440; 469; 545 |
| 4 KiB writes, eight disks at depth 32: IOPS | 121,035; 120,249; 108,212 | 123,178; 119,604; 125,456 | 173,496; 151,252; 172,306 | 9,293; 9,026; 9,500 | 12,366; 11,476; 10,732 |
| For each busy core | 13,608; 12,706; 12,332 | 12,413; 12,076; 12,127 | 12,745; 11,153; 12,741 | 710; 681; 721 | 926; 859; 800 |
| 4 KiB reads, likewise: IOPS | 183,932; 174,798; 161,948 | 168,640; 171,865; 172,238 | 317,486; 294,801; 342,971 | 47,270; 39,983; 45,615 | 69,937; 69,524; 65,393 |
| For each busy core | 35,388; 35,259; 32,344 | 22,465; 24,120; 26,798 | 23,849; 22,254; 25,343 | 3,524; 2,960; 3,398 | 4,741; 4,697; 4,460 |
| 1 MiB writes, eight disks at depth 4: MiB/s | 917; 909; 910 | 1,548; 1,482; 1,583 | 1,501; 1,369; 1,508 | 1,241; 940; 1,332 | 1,506; 1,349; 1,427 |
| The first fill | 875; 925; 803 | 1,228; 926; 1,371 | 1,159; 1,209; 1,250 |  | 1,279; 1,283; 1,261 |
| 1 MiB reads, likewise: MiB/s | 1,127; 1,175; 1,175 | 2,527; 2,830; 2,799 | 3,635; 3,231; 3,368 | 3,335; 3,725; 3,899 | 5,196; 4,751; 4,999 |
| One disk by `qemu-img bench`: 4 KiB writes a second | 17,009; 18,141; 17,003 | 32,073; 32,857; 32,538 | 33,588; 32,557; 34,199 | 3,011; 2,744; 2,769 | 3,904; 3,585; 3,332 |
| Reads a second | 28,903; 26,939; 25,505 | 44,171; 44,620; 44,800 | 49,115; 49,752; 47,208 | 16,322; 15,317; 15,347 | 31,847; 30,400; 30,126 |

## Goals

| Against 0.3.0, unless it says otherwise | Measured | |
| --- | --- | --- |
| The peak's p50 and p99 halved, for no more CPU | 0.87 and 0.89, for 2% more | Missed |
| The drain's p99 at two thirds | 1.03 | Missed |
| The bursts' p99 at a tenth | 0.09 | Met |
| Twice the load all served, under 10 ms in every run | All served; 8.6 and 13.4 ms | Missed |
| A write at depth 1 halved | 0.74 | Missed |
| One disk's deep writes by QEMU tripled | 1.9 by NBD. In a guest, vhost-user-blk has 3.8 times this build's NBD | Missed by NBD |
| One host's large writes and reads at 1.8 times | 1.7 and 2.4 | Missed and met |
| Level with Ceph in large reads, a first fill, and reads by QEMU | 0.67, 0.95 and 1.6 | Missed, about level, and met |
| A silent node or rack stalls for 70 ms at most | 65, 74, 73; and 73, 73, 68 | Missed |
| Six pauses of 40 ms move no target | None in 18 | Met |
| A catch-up's p99 within 1.5 times a calm one | 2.3 | Missed |
| Full nodes: no ENOSPC, and a p99 within 1.5 times empty ones' | 1.35, in one run | Met |
| Deleting snapshots raises a neighbour's p99 by half at most | 2.0 times | Missed |

## What went wrong

- [The CPU that was lost](the-lost-cpu.md) did not all come back.
- One agent's deep reads take nearly half more CPU than 0.3.0's, for no more IOPS. That showed only in these runs, and is untraced. Its [I/O threads](io-threads.md) are the first suspect.
- There was no time for the drain on disk, `peak-wide`, other loads, the first version, Vitastor, or 0.3.0's `storm`.
