# What an operator sees

**Status:** current.

## Problem

An operator must be able to script Baton, see a stall, and restart a node unnoticed, with 40,000 volumes and 600 hosts.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is an abort that came too late told from "no answer yet"? | Exit codes follow the API's statuses. Each command is one or two calls of the API's own client. | Parsing text. |
| What does the live page ask for? | `/v1/status`, which is answered from reports, and ten volumes at a time. At 40,000 volumes a poll is 7.7 kB and 11 to 27 ms. | All volumes: `baton volume list` took 2.6 s. |
| Where is latency measured? | A busy agent sends the controllers a histogram each second. | Having the page scrape 600 agents. Timing at the target, which misses a failover, a relay or a limit. |
| Who signs etcd's certificates? | An authority of its own. | The cluster's: any hypervisor could then rewrite the catalog. With `--client-cert-allowed-hostname`, etcd 3.4's own gateway failed the check. |
| What are the guides rehearsed on? | Eight Debian 12 machines under QEMU's emulation, in 16 minutes. | `systemd-nspawn`, which has neither Debian's kernel nor AppArmor. |

## Decision

The live page is one HTML file, with no build step and no library. Import and export run `qemu-img`, which knows the formats and skips holes. Every example in `--help` is parsed by a test. Each warning
is rate-limited by its place in the code.

A drain of a node's targets should stall no request for 100 ms. With 3,000 volumes, on a busy machine:

| Targets moved | The command took | Slowest write | Without a drain |
| --- | --- | --- | --- |
| 1,001 | 1.9 s | 31 ms | 24 ms |
| 1,501 | 0.9 s | 33 ms | 38 ms |
| 2,252 | 1.0 s | 29 ms | 27 ms |

`workloads/restart.toml` drains, kills and restarts each of six nodes, at d2b768b:

| Load, and where the data was | Longest stall | With no event |
| --- | --- | --- |
| 2,000 IOPS (`--load 0.25`), in memory | 41, 45 and 51 ms | 47 ms |
| 8,000 IOPS, on the disk | 136 and 100 ms | 230 and 116 ms |
| 8,000 IOPS, on the disk, sharing the cores too | 870 ms | 487 ms |

The drain can't be told from the noise, and only the first row is quiet enough to show the goal.

## What went wrong

- **`baton volume delete ../attachments/vm` detached that VM.** Found by hand: the client pasted names
  into its URLs, and the URL library resolved the dots. It now checks each name first.
- A full disk had each retry logged, 50 a second.
- The units had only been linted. `Type=exec` let libvirt start guests before their sockets were open, and shards ran at ordinary priority for want of `LimitNICE`.
- **The rehearsal found a false ENOSPC.** With one disk full and a node briefly silent, the target took "no majority with room is in touch" for "no majority has room". Such a write is now repeated for 3 s.
- Nodes with a later build sent reports with a new field under the same protocol version, and were refused as malformed. A test now pins every message.
