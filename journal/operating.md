# What an operator sees, and what trying it found

## The command line

Each command is one or two calls of the API's own client, so a script loses nothing by using HTTP.
Exit codes follow the API's statuses, because the one that matters most, an abort that came too late,
must be told from "no answer yet" without parsing text. A wrong address or authority fails at once;
only a controller that has answered is retried. Every example in `--help` is parsed by a test.

`clap` and `clap_complete`, `comfy-table`, `indicatif`, `parse-size` and `jiff` each replace code
that isn't Baton's idea. Import and export attach the volume and run `qemu-img`, which already knows
the formats and skips holes. An import makes a new volume or nothing, since only a new one is known to
be zeros; an export is renamed into place only when whole.

## etcd needs an authority of its own

The controller first showed etcd its member certificate, with etcd trusting the cluster's authority.
Writing the guide showed the hole: etcd would then take a host's certificate too, and any hypervisor
could rewrite the catalog.

The first attempt kept one authority, and set etcd's `--client-cert-allowed-hostname` to the name that
only controllers' certificates bear. With Debian's etcd 3.4 every call then got 503: its JSON gateway,
which the controller uses, fails that check when it dials etcd itself. So the controller has
`etcd_credentials`, required for an `https` etcd, and the deployment test checks that a host is
refused.

That test first ran all members in one network namespace. etcd compares a peer's source address with
its certificate, and there every connection came from the address that it went to. Each member now has
a namespace of its own, which is also nearer to the real thing.

## How long a drain stalls

The goal is 100 ms. Measured once for each node: three nodes of two shards on one disk, 3,000 volumes,
and fio offering 200 writes of 4 KiB a second, at depth 1, to each of 24 of them. The machine was busy
with other work (load 50 on 32 cores), so each five-second run with a drain followed one without.

| Targets moved | The command took | Slowest write | Without a drain |
| --- | --- | --- | --- |
| 1,001 | 1.9 s | 31 ms | 24 ms |
| 1,501 | 0.9 s | 33 ms | 38 ms |
| 2,252 | 1.0 s | 29 ms | 27 ms |

That was by hand. `workloads/restart.toml` now drains, kills and restarts each of six nodes under 200
busy VMs, with 3,000 volumes and about 3,200 changes of target. Measured at d2b768b, on 14 cores of a
machine that was busy with other work, beside runs with no event:

| Load, and where the data was | Longest stall | With no event |
| --- | --- | --- |
| 2,000 IOPS (`--load 0.25`), in memory | 41, 45 and 51 ms | 47 ms |
| 8,000 IOPS, on the disk | 136 and 100 ms | 230 and 116 ms |
| 8,000 IOPS, on the disk, sharing the cores too | 870 ms | 487 ms |

The drain can't be told from the noise, and only the first row is quiet enough to show the goal. The
tests assert only the promised 10 s, since they share their machine.

## Bugs found

- **A drain returned at once, with targets still on the node.** Its progress came from reports up to a
  second old, and the latest one was from before the node had any. An operator would have restarted it
  and stalled those volumes. A drain or an undrain now answers only after fresh reports.
- **`baton status` said "critical", and advised salvage, while 40,000 volumes were being created.** A
  report had caught replicas in the moment before their first election. A replica now counts as having
  no target only at its second report in a row.
- **`baton volume delete ../attachments/vm` detached that VM.** Found by hand: the client pasted names
  into its URLs, and the URL library resolved the dots. It now checks each name first.

## The live page

One HTML file with no build step and no library. It polls `/v1/status`, which the controller answers
from reports and not by scanning, and asks for ten volumes at a time. Listing them all was rejected:
each is described by its replicas, and `baton volume list` took 2.6 s for 40,000.

Measured once in Chromium, with 40,000 volumes, 600 hosts and 5,001 volumes degraded, on a busy
machine: 449 elements on the page, and 7.7 kB and 11 to 27 ms for each poll. The test in `make test`
uses 1,200 volumes, and bounds the elements.

The page first showed only flush latency, since that is what nodes report. Now a busy agent sends the
controllers a histogram each second (`hdrhistogram`, to within a sixteenth), and an idle one nothing.
Having the page scrape 600 agents was rejected, as was timing at the target, which misses just what
matters: a failover, a relay, a limit. A request counts only once it is answered, so a stall shows
when it ends. Seen again at 40,000 volumes and 60 hosts: 363 elements.

## Logs

A full disk had each retry logged, 50 a second. The network layer had a limit of its own for strangers,
and a host could still fill a controller's log with messages out of place. One layer in `baton` now
limits every warning and error by its place in the code, and counts what it leaves out.

## Revoking a controller

Members already refused whoever a controller named, so it took only letting the API name one. It must
not name itself: if it were the last, nobody could undo that. The API's clients check no revocations,
and etcd none of Baton's, so the guide has the operator drop its address and renew etcd's authority.

## The rehearsal

The units had only been linted. `make rehearse` boots eight Debian 12 machines under QEMU's emulation,
and follows the guide with ssh. `systemd-nspawn` would be far quicker, but has neither Debian's kernel
nor AppArmor. What it found:

- **A false ENOSPC.** With one disk full, a VM's write was refused while an emulated node was briefly
  silent: the target took "no majority with room is in touch" for "no majority has room". A scenario in
  the simulator then showed the same. Such a write is now dropped, and so repeated, for 3 s. Appending
  it instead would use up the room that the nearly full replica keeps for TRIM.
- **Shards ran at ordinary priority,** since the unit allowed no other. Hence `LimitNICE`.
- **The audit log's JSON escaped each body twice.**
- From reading the units, not from a failure: `Type=exec` let libvirt start guests before their
  sockets were open, and made `systemctl start` succeed with a bad config. Hence `Type=notify`
  (`sd-notify`).

The sandbox was no trouble to io_uring, descriptors or the sockets' folder. Two virtual CPUs with the
default clock spent 70% of their time in the kernel, so each machine has one, and the TSC. Once, fio
reported a wrong block: a second copy of it, left from a failed start, was writing the same range.

The trials ran on one set of machines, with the script mended between them, and only later, at
7e2c773, did the rehearsal pass in one go (in 16 minutes). That first time all passed but the full disk's, which found the bug above and was then shortened.
The one without a disk was rewritten afterwards, and its new form got only as far as the refusal and
the restart: by then the nodes had been given a later build, whose reports had a new field under the
same protocol version. The controllers refused those as malformed, and not as another version. Nothing
yet makes a change to a message raise `PROTOCOL_VERSION`.
