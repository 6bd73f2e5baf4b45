# The journal

One entry for each key decision, under the same headings: its status, the problem, the options with their numbers, the decision, and what went wrong.
An entry's figures are from when it was written. [The architecture](../docs/ARCHITECTURE.md) tells how things stand now.

To see how Baton came to be as it is, read [fencing](fencing.md), [failover](failover.md), [a log with homes](log-with-homes.md) and [health](health.md).
[The cleaner](cleaner.md) and [the overload rules](overload-rules.md) are our two largest mistakes.

## The protocol

- [Fencing](fencing.md): what reservations taught us, and where the check goes.
- [Failover](failover.md): one new target with no coordinator, and Raft without its clock.
- [Health](health.md): one judgement for a node that is lossy, distant, starved or slow.
- [Silence](silence.md): a calm cluster gives up on a mute peer sooner.
- [Failure domains](failure-domains.md): joint consensus keeps every quorum on two nodes and in two racks.
- [Catch-up by version](catch-up-by-version.md): one mechanism for catch-up, rebuild and damage.
- [Layers](layers.md): how replicas keep snapshots, repair them and free their space.
- [Clones](clones.md): a clone or a revert is a gap, which is filled from the snapshot.
- [Old disks](old-disks.md): a disk can't tell that it is old, so others witness it.
- [Confirming reads](confirming-reads.md): through the target or at the host, both built and measured.
- [The host agent](host-agent.md): holding I/O, landing each write once, and switching in two commits.
- [A confirmed switch is saved](confirmed-switch.md), so that a restarted agent's disks wait for no sibling.
- [A host's timers](host-timers.md): one estimator for each path, early pings, and paths that race.
- [Whole-VM snapshots](whole-vm-snapshots.md): a marker in each disk's writes, and the logs as the judge.

## The data path

- [A log with homes](log-with-homes.md): the store, against a pure log, on drives that are large, full and old.
- [A cold log](cold-log.md): why write-back in place overran a virtual disk, and where scattered blocks go instead.
- [One pool of drives](pool-of-drives.md): no allocation table on disk, detours, and marks.
- [Write-offs](write-offs.md): a node overwrites nothing that it can't read until that is whole elsewhere; hung drives.
- [A node's drives and cores](drives-and-cores.md): who keeps the list of drives, and shards that retire.
- [Bad disks](bad-disks.md): reads that fail, writes that fail, and a device that another has filled.
- [The benchmark's disk](the-write-cache.md): what brings on a shared virtual disk's slow spells.
- [Waits that were not the data path's](the-tail.md): a 50 ms stall, pinning, polling, and the pileup.
- [Flushing](flushing.md): for each shard or for the node, at once or gathered.
- [Short turns](short-turns.md): write-back spreads each stage over many.
- [Overlapping commits](overlapping-commits.md): one in flight on each shard, or several.
- [Third copies](third-copies.md): all three at once, or two and the third gathered.
- [One scheduler](scheduler.md): credit and one queue for every link and drive.
- [Connections](connections.md): one non-blocking endpoint for each thread.
- [One io_uring](one-ring.md) for sockets and drives, which lost to mio.
- [Large payloads](aligned-payloads.md): copied, or received into aligned memory.
- [What a request costs](wake-ups.md): wake-ups, spinning, and why the CPU was not halved.
- [Redialling](redialling.md): telling a broken path from a busy peer.
- [The host's process](host-process.md): one thread for NBD, the protocol and the network.
- [A node's memory](node-memory.md): why it takes huge pages, ahead of need, and gives nothing back.


## The control plane

- [Controllers](controllers.md): no locks, and the lead volume's log as the judge.
- [Gateways](gateways.md): one control connection for each machine, and controllers that forward for each other.
- [The catalog](catalog.md): three calls, over etcd or an embedded store.
- [Rebuilding the catalog](catalog-rebuild.md): labels in the logs, and marks by which an old catalog is found out.
- [Placement](placement.md): few neighbours for each shard, and counts before bytes.
- [Spreading load](spreading-load.md): busy volumes move, by steps that can only even things out.
- [Relieving full nodes](relieving-full-nodes.md): each volume is judged alone, by a planner with no I/O.
- [Salvage](salvage.md): the best copy is taken, and the others are set aside.
- [Operating](operating.md): what an operator sees, and what trying it found.
- [Backups](backups.md): chains of plain qcow2 files, written by stock tools.
- [Keys](keys.md): controllers hold the authority, members keep one key, and a token joins a machine.
- [Upgrades](upgrades.md): one version for the cluster, carried by every frame and record; and two honest builds to test it.
- [libvirt](libvirt.md): a script around `virsh`, not a hook.
- [OpenStack](openstack.md): a VM's first connection on another host offers all of its disks.
- [Block devices](block-devices.md): the kernel is one more client, and keeps the only record.
- [A local cluster](local-cluster.md): hundreds of real processes on one machine.

## Evidence

- [The simulator](simulator.md), with the model check.
- [Racks, shards and the real planner in the simulator](simulated-racks.md), and its check of P1.
- [Bugs that the simulator found](bugs-the-simulator-found.md).
- [Blind spots](blind-spots.md): four breakages that passed every test, and what catches them now.
- [The benchmark](benchmark.md), and its checker.
- [The baseline](baseline.md), against which speed is measured.
- [The independent check](independent-check.md).
- [Separate machines](separate-machines.md): power loss, partitions and destroyed nodes.
- [Scaling](scaling.md): what a request costs among many peers, copysets, and a hundred nodes.
- [The storm](storm.md): why targets changed when CPU was short, and where a glitch's last second goes.
- [Real clients](real-clients.md): a guest under QEMU and libvirt, fio and libnbd.
- [Comparing with Ceph](ceph-comparison.md), and giving it the benefit of each doubt.
- [Replaced tests](replaced-tests.md): each test that was changed after it failed, and the verdict on it.
- [Fresh readers](review.md): what those who wrote none of the code found in it.

## Replaced

- [A pure log](pure-log.md) and [its cleaner](cleaner.md), by a log with homes.
- [A rule for each symptom of overload](overload-rules.md), by one scheduler and one judgement of health.

## The code

- [Constants](constants.md): a few shared time scales, and how they are counted.
- [Libraries](libraries.md): what each is for, and where its choice is explained.
