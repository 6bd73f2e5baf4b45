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

The drain can't be told from the noise. The tests assert only the promised 10 s, since they share
their machine.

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

The page shows flush latency, since that is what nodes report. Latency as VMs see it is known only to
the agents, which send controllers no reports; it is in Prometheus.
