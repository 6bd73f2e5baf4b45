# The journal

One entry for each key decision, under the same headings: its status, the problem, the options with their numbers, the decision, and what went wrong.
An entry's figures are from when it was written. [The architecture](../docs/ARCHITECTURE.md) tells how things stand now.

## The main decisions

| Question | Decision |
| --- | --- |
| How is a former owner kept from writing? | [Changes of owner go in the volume's log,](fencing.md) and [the destination waits until the source lets go](held-offers.md) |
| Who replaces a failed target? | [The other two replicas,](failover.md) by [one judgement of health](health.md) |
| How is data stored? | [A log as a write buffer, and a home for every block](log-with-homes.md) |
| How does a replica catch up? | [By each block's version,](catch-up-by-version.md) for absence, rebuilds and damage alike |
| What if a disk goes back in time? | [Others witness it,](old-disks.md) and [an absent replica loses its vote](demotion.md) |
| Who waits under overload? | [The VMs, by one scheduler for every link and drive](scheduler.md) |
| How are snapshots kept? | [As layers of a volume's map](layers.md) |
| What if the catalog is lost? | [It is rebuilt from the volumes' logs](whole-rebuilds.md) |

[The cleaner](cleaner.md) and [the overload rules](overload-rules.md) were our two largest mistakes.
Every decision follows by area, and then [the evidence](#evidence) and [the bugs](#bugs).

## The protocol

- [Fencing](fencing.md): what reservations taught us, and where the check goes.
- [Failover](failover.md): one new target with no coordinator, and Raft without its clock.
- [Health](health.md): one judgement for a node that is lossy, distant, starved or slow.
- [Elections on backlogged drives](patient-elections.md): no new epoch while this one's votes are queued.
- [One chooser of targets](chooser.md): every handover and election ranks the replicas alike.
- [Urgent messages](urgent-messages.md): votes and changes of owner pass the data on a full link.
- [Silence](silence.md): a calm cluster gives up on a mute peer sooner.
- [Unanswered relays](unanswered-relays.md): it gives up sooner still if a request is waiting.
- [Failure domains](failure-domains.md): joint consensus keeps every quorum on two nodes and in two racks.
- [Zones](zones.md): the widest kind of failure domain that a cluster has three of.
- [Moving in](moving-in.md): exact sizes, imports from a pipe, and a running guest's disks.
- [Catch-up by version](catch-up-by-version.md): one mechanism for catch-up, rebuild and damage.
- [Forgotten epochs](bugs/L62-too-many-elections.md): a replica that can no longer be checked is set aside.
- [Zeros that keep their space](bugs/W86-zeros-without-holes.md): the agent writes them, and no format changes.
- [Layers](layers.md): how replicas keep snapshots, repair them and free their space.
- [Clones](clones.md): a clone or a revert is a gap, which is filled from the snapshot.
- [Rewinds](rewinds.md): a revert to the newest snapshot drops the layers above it.
- [Shared bases](shared-bases.md): a shard stores an image once for all of its clones, and only the store knows.
- [Boot storms](boot-storms.md): long reads take turns, so that a bystander waits less.
- [One way to fetch](one-way-to-fetch.md): one request and one resolver for repairs, fills and reads.
- [Old disks](old-disks.md): a disk can't tell that it is old, so others witness it.
- [The order of elections](order-of-elections.md): where the time goes when a node dies under load.
- [Panics](panics.md): one stops its replica, and one in the store ends the node.
- [Confirming reads](confirming-reads.md): through the target or at the host, both built and measured.
- [The host agent](host-agent.md): holding I/O, landing each write once, and switching in two commits.
- [Held offers](held-offers.md): a destination writes only once its source has let go.
- [A confirmed switch is saved](confirmed-switch.md), so that a restarted agent's disks wait for no sibling.
- [A host's timers](host-timers.md): one estimator for each path, early pings, and paths that race.
- [Whole-VM snapshots](whole-vm-snapshots.md): a marker in each disk's writes, and the logs as the judge.
- [A destination proves that it has claimed the lead](locked-claims.md).
- [Seal a destination's first stamps with the migration's lock](sealed-stamps.md).
- [Withdrawn writes](withdrawn-writes.md).
- [Parked writes](parked-writes.md).
- [Remembering that nodes have been starved](remembering-starvation.md).

## The data path

- [A log with homes](log-with-homes.md): the store, against a pure log, on drives that are large, full and old.
- [Loose blocks](loose-blocks.md): a snapshot's or a clone's scattered blocks take 4 KiB each. [The price of a row](row-price.md): how their maps count as room.
- [Masks of trimmed sectors](sector-masks.md): the edge of a trim is kept beside the map, and needs no room.
- [A cold log](cold-log.md): why write-back in place overran a virtual disk, and where scattered blocks go instead.
- [A long log](long-log.md) in its place writes less, and dirties more fresh space. So block devices [adopt segments](adopted-segments.md), and folders only [while the CPU is the limit](adopting-under-load.md). That entry has a write's stages, and what is left of its CPU.
- [The CPU that was lost since 0.3.0](the-lost-cpu.md)
- [Preallocated folders](preallocated-folders.md), and why io_uring's worker stays.
- [Large reads, and a first fill](large-requests.md).
- [Early direct writes](early-direct-writes.md), which later commits overlap.
- [One pool of drives](pool-of-drives.md): no allocation table on disk, detours, and marks.
- [Using every drive](every-drive.md): writes dealt in turn, logs that move, and discards.
- [Handing I/O to the kernel](handing-io-to-the-kernel.md): where io_uring's workers run.
- [Write-offs](write-offs.md): a node overwrites nothing that it can't read until that is whole elsewhere; hung drives.
- [A node's drives and cores](drives-and-cores.md): who keeps the list of drives, and shards that retire.
- [Bad disks](bad-disks.md): reads that fail, writes that fail, and a device that another has filled.
- [The benchmark's disk](the-write-cache.md): what brings on a shared virtual disk's slow spells.
- [Slow spells](slow-spells.md) decide the drain on a virtual disk, for d2047c4 too.
- [One trip for a cold read](one-trip.md): a block is read beside its page, and the index is packed.
- [Emulated drives](emulated-drives.md): a set latency, bandwidth and IOPS under the real node.
- [Waits that were not the data path's](the-tail.md): a 50 ms stall, pinning, polling, and the pileup.
- [Flushing](flushing.md): for each shard or for the node, at once or gathered.
- [Sliced walks](sliced-walks.md): no turn grows with the node, and merges keep to a pace. [The packed index](packed-index.md): its memory and restart under snapshots.
- [Full nodes](full-nodes.md): where their CPU and operations go, and what did not cut them. [Steady write-back](steady-write-back.md): what it costs at true proportions.
- [One budget](one-budget.md) for a store's background work, after [short turns](short-turns.md) for write-back.
- [A fast MAC](fast-sums.md) for stored sums, made once for each block.
- [Sums of 64 bits](long-sums.md), which the scrub gives to old blocks.
- [Overlapping commits](overlapping-commits.md): one in flight on each shard, or several.
- [The main job after the changes of flow](figures-after-0.4.0.md): the peak is worse, and faults cost less CPU.
- [Pauses are not queues](pauses.md): credit for a path that stands still now and then.
- [Running ahead](running-ahead.md): a follower's hiccup holds no write back.
- [Deferred copies](deferred-copies.md): a small write's third copy waits for company. [The first try](third-copies.md) lost.
- [The short path](short-path.md): what the protocol's own code costs a request, and what limits one volume.
- [One scheduler](scheduler.md): credit and one queue for every link and drive.
- [Sharing a shard](sharing-a-shard.md): its log, its memory and its turns, and why not by deadline.
- [Turns](turns.md): one rule for volumes that credit keeps waiting, and what is left of the others.
- [Catching up under load](catching-up-under-load.md): why repair never ended near capacity.
- [Pacing patches](pacing-patches.md): why a catch-up still raises the p99, and a pace that did not pay.
- [Sharing a shard's CPU](cpu-shares.md): a window for greedy volumes, set by their shards.
- [Connections](connections.md): one non-blocking endpoint for each thread.
- [One io_uring](one-ring.md) for sockets and drives, which lost to mio.
- [Large payloads](aligned-payloads.md): copied, or received into aligned memory.
- [The host and the wire](the-wire.md): TLS records in place, and why pools and a faster cipher lost.
- [One huge page](one-huge-page.md) for an agent, and stacks of freed blocks for every thread.
- [The wide peak](the-wide-peak.md): a busy shard keeps to one CPU, and a disk that is behind may exceed its share.
- [Prefetching](prefetching.md) what a message needs of its volume.
- [Few, full threads](few-full-threads.md): shards share a thread while their load is light.
- [Spaced turns](spaced-turns.md): a busy shard leaves gaps between its looks at the network.
- [Spinning](spinning.md) for one busy disk, and for no other load.
- [Needless spins and sleeps](needless-spins-and-sleeps.md): where 0.4.0 lost CPU.
- [I/O threads](io-threads.md): a full agent lends its connections to them.
- [The drain's p99](the-drains-p99.md): the stages of a write, their roofline, and what did not help.
- [A profile-guided build](guided-build.md): what it gains, and how every release build gets it.
- [What a request costs](wake-ups.md): wake-ups, spinning, and why the CPU was not halved.
- [Redialling](redialling.md): telling a broken path from a busy peer.
- [The host's process](host-process.md): one thread for NBD, the protocol and the network.
- [A node's memory](node-memory.md): why it takes huge pages, ahead of need, and gives nothing back.
- [vhost-user-blk](vhost-user-blk.md): a second front end, whose connections outlive the agent.
- [Handing an agent's connections to its successor](handover.md), so that an upgrade pauses no guest.
- [Lasting connections](lasting-connections.md): how guests' connections and their history outlive a crash of their agent.
- [The order of a disk's writes](order-of-writes.md).
- [Turns on late shards and very long links](making-up-turns.md).
- [What trims cost](what-trims-cost.md).

## The control plane

- [Controllers](controllers.md): no locks, and the lead volume's log as the judge.
- [Gateways](gateways.md): one control connection for each machine, and controllers that forward for each other.
- [The catalog](catalog.md): three calls, over etcd or an embedded store.
- [A slow etcd](slow-etcd.md): the next member is asked, and the first is still heard.
- [Rebuilding the catalog](catalog-rebuild.md): labels in the logs, and marks by which an old catalog is found out.
- [Answering while down](answering-while-down.md): a node that waits for a write-off ends its volumes' doubts.
- [Demotion](demotion.md): a replica that is away loses its vote, so that a reboot needs no operator.
- [One judge](one-judge.md): every call that gives up a node or a drive asks the same three questions, with or without a catalog.
- [Letting a copy go](letting-a-copy-go.md): one rule for write-offs, and a fresh start for a full replica.
- [Whole rebuilds](whole-rebuilds.md): every node answers, and a deletion lives in its volume's log.
- [Placement](placement.md): few neighbours for each shard, and counts before bytes.
- [Blast radius](blast-radius.md): how many VMs two or three nodes take with them, and why a VM's disks go together.
- [What a rebuild keeps](what-a-rebuild-keeps.md): every table of the catalog, and what the nodes keep for it.
- [Full rebuilds](full-rebuilds.md): what they get of the spare bandwidth, and what guests pay.
- [Ten times the volumes, and a year](ten-times-the-volumes.md): what grows with the fleet, and with time.
- [Ten times the fleet, through a storm](ten-times-the-fleet.md): 400,000 volumes on 200 nodes, and the catalog's size.
- [Small rebuilds](small-rebuilds.md): copies share a slot by their size.
- [Headroom](headroom.md): targets leave a shard within seconds, by its delay.
- [Spreading load](spreading-load.md): busy volumes move, by steps that can only even things out.
- [The account of room](room.md): each node reserves room for its copies, and keeps the rest for guests.
- [Reserve, then rejoin](reserve-then-rejoin.md): why a replica that is behind reserves nothing, and takes back what it frees.
- [Relieving full nodes](relieving-full-nodes.md): each volume is judged alone, by a planner with no I/O.
- [A salvage makes a new volume](salvage-makes-a-new-volume.md): a clone of a frozen copy takes the name. It replaces [histories](salvage.md).
- [Operating](operating.md): what an operator sees, and what trying it found.
- [A repository of backups](backup-repository.md): packs of changed blocks, pruned with no lock.
- [Whole backups](whole-backups.md): what a backup checks before it builds on another, and what pruning keeps.
- [The order of backups](order-of-backups.md): by snapshots' numbers and by descent, and by dates last.
- [When an object counts as absent](absence-in-a-repository.md): one handle on a repository, and a second question.
- [Parity in backups](parity-in-backups.md), in objects of its own, which 0.3.0 ignores.
- [What a job vouches for](what-a-job-vouches-for.md): when a scheduled backup counts as on time.
- [A backup has its VM's detached disks](a-vms-detached-disks.md), since they come and go one at a time.
- [A backup job changes in the commit that changes its VM](a-backup-job-follows-its-vm.md), and not at the next survey.
- [Each volume that leaves a VM is owed a backup](what-a-volume-is-owed.md), and its log says so.
- [Who runs backups](backup-schedules.md): workers that alone have the keys; and standbys.
- [Other hypervisors' images](foreign-images.md): headers are read before qemu-img sees them.
- [Backups](backups.md): chains of plain qcow2 files, written by stock tools.
- [Sums in backups](backup-sums.md): of what a file's tables hold, in labels that go where the file goes.
- [True reports](true-reports.md): counts are sets, waits ask the targets, and the page drops what it can't renew.
- [Admit only listed keys while a revoked controller has the authority's key](listed-keys.md).
- [The roster](roster.md): membership as one signed register on a majority of the nodes, and serials in certificates.
- [A beginning that was given up](bugs/W113-a-beginning-given-up.md): upkeep marks a row before it undoes anything.
- [An unconfirmed expulsion](bugs/W111-an-unconfirmed-expulsion.md): a rebuild may start from a roster that was never confirmed.
- [Keys](keys.md): controllers hold the authority, members keep one key, and a token joins a machine.
- [Upgrades](upgrades.md): one version for the cluster, carried by every frame and record; and two honest builds to test it.
- [Old versions wait](old-versions-wait.md): every version opens, and only the last two serve.
- [libvirt](libvirt.md): a script around `virsh`, not a hook.
- [Asking libvirt](asking-libvirt.md): how an agent learns that a guest has left, and how long that pauses its writes.
- [Growing under a guest](growing-under-a-guest.md): the agent hangs up on clients that are sure to dial again.
- [Moving in](moving-in.md): how a run knows which disks have switched, and proves the next boot.
- [Serials and names](serials-and-names.md): a disk's serial is its volume's name, and DNS is asked off the I/O thread.
- [Metrics, search and evacuation](fleet-tools-for-watching.md): a path of their own, a bounded scan, and no state.
- [Clients that leave](clients-that-leave.md): their last writes go first, unless those are held.
- [OpenStack](openstack.md): a VM's first connection on another host offers all of its disks.
- [Kubernetes](kubernetes.md): the driver is its own attacher, and never lifts a hold.
- [Privileges](privileges.md): a helper makes the devices and dials the launchers, so the agent needs none.
- [Block devices](block-devices.md): the kernel is one more client, and keeps the only record.
- [A local cluster](local-cluster.md): hundreds of real processes on one machine.
- [Who is busy](top.md): agents meter each disk, and are asked only when someone looks.
- [The capacity report](capacity-report.md): each loss is booked on the other nodes ahead of time.
- [Draining a rack](rack-drains.md): a node at a time, with a window in each node's row.
- [A witness that may have gone back proves nothing by silence](witnesses-that-go-back.md).

## The code

- [The controller's parts](controller-parts.md): each holds only what it uses.
- [Constants](constants.md): a few shared time scales, and how they are counted.
- [Libraries](libraries.md): what each is for, and where its choice is explained.

## Replaced

- [A pure log](pure-log.md) and [its cleaner](cleaner.md), by a log with homes.
- [A rule for each symptom of overload](overload-rules.md), by one scheduler and one judgement of health.

## Evidence

- [Leads from reading 0.3.0](leads-from-reading.md): which of them showed.
- [The simulator](simulator.md), with the model check.
- [Judges of rot, sizes and room](judges-of-rot-sizes-and-room.md), in the store's model and the simulator.
- [Racks, shards and the real planner in the simulator](simulated-racks.md), and its check of P1.
- [Bugs that the simulator found](bugs-the-simulator-found.md).
- [Blind spots](blind-spots.md): four breakages that passed every test, and what catches them now.
- [The benchmark](benchmark.md), and its checker.
- [The baseline](baseline.md), against which speed is measured.
- [The independent check](independent-check.md), and [each promise as it stood before 0.2.0](promises-checked.md).
- [The 134 promises against a record of 0.2.0](promises-of-0.2.0.md): kept, broken by which bug, or not checked; and [again after the first fixes](promises-at-7bba9298.md), [after the second](promises-at-952269f7.md), and [after the third](promises-at-a09337d3.md).
- [The promises at c6e5d57a](promises-at-c6e5d57a.md): the record's check, and attacks on zones, resets, the hook and sizes in sectors.
- [Releasing 0.4.0](release-0.4.0.md): upgrades from old releases, the package, and the seal.
- [The checks of release 0.4.0](release-0.4.0-checks.md): what judges each promise, and every run, the failed ones too.
- [New seeds for release 0.4.0](seeds-of-0.4.0.md): how many ran, and the cause of each failure.
- [Attacks on the new features of 0.4.0](promises-of-0.4.0s-features.md): moving in, adoption, balancing, the hook and operators' tools.
- [The checks of release 0.3.0](release-0.3.0.md), and what its fixes cost.
- [The limits that 0.2.0 admitted](admitted-limits.md): each one fixed, gone, argued or open.
- [Attacks on the arguments that no fix is possible](attacks-on-limits.md): which stood.
- [Two designs that would each end four old hangs](two-models-of-old-hangs.md): what their models show.
- [The weaker promises and the contradictions of 0.4.0](promises-settled.md): how each was settled.
- [Seeded stories of backups](backup-stories.md), on two real clusters.
- [Strict judges](strict-judges.md): the simulator excuses only what a proof requires.
- [Separate machines](separate-machines.md): power loss, partitions and destroyed nodes.
- [Scaling](scaling.md): what a request costs among many peers, copysets, and a hundred nodes.
- [A starved fleet](starved-fleet.md): the 98-node failure in the simulator, and its three causes.
- [The storm](storm.md): why targets changed when CPU was short, and where a glitch's last second goes.
- [Real clients](real-clients.md): a guest under QEMU and libvirt, fio and libnbd.
- [Comparing with Ceph](ceph-comparison.md), and giving it the benefit of each doubt.
- [Replaced tests](replaced-tests.md): each test that was changed after it failed, and the verdict on it.
- [What the fixes cost](what-the-fixes-cost.md): speed before and after them, and each one's price.
- [What the fixes changed](what-the-fixes-changed.md) for users, before release 0.1.0.
- [The figures of 0.4.0](release-0.4.0-figures.md): every run, beside 0.3.0 and Ceph.
- [The figures of 0.2.0](release-figures.md): every run, beside two earlier versions, the floor and Ceph.
- [Figures up to release 0.1.0](earlier-figures.md), with the runs on separate machines; and [a million IOPS](a-million.md).
- [Where the time goes](where-the-time-goes.md) at full size, beside what the machines allow.
- [Independent tests after 0.4.0](tests-after-0.4.0.md): what they found, which fixes they have tried, and their leads; and [again from 227ffba3 on](tests-at-227ffba3.md).
- [Edge cases](edge-cases.md) that the guides leave out.
- [Fresh readers](review.md): what those who wrote none of the code found in it.

## Bugs

Each has a file in [bugs/](bugs), whose name says what it was: how it showed, its cause, the fix, its tests, its cost, and what a reviewer found.
**A bug is open only if [the known issues](../docs/KNOWN-ISSUES.md) list it.** Below its status, a file stands as it was written, so it may name tests and limits that have since gone.

"The review that made the list" of bugs was of f5624b6. H37 is in H17's file, and no bug has the id H26. [The random runs](random-runs.md) checked the first fixes together.

### Lost data

[L1](bugs/L1-old-disks.md), [L2](bugs/L2-diverged-replicas.md), [L3](bugs/L3-the-whole-replica-never-took-over.md),
[L4](bugs/L4-moves-erased-unreadable-copies.md), [L5](bugs/L5-clones-lost-unreadable-blocks.md), [L6](bugs/L6-rot-in-a-filling-clone.md),
[L7](bugs/L7-blocks-with-like-sums.md), [L8](bugs/L8-late-calls.md), [L9](bugs/L9-unfilled-copies-passed-for-whole.md),
[L10](bugs/L10-repairing-copies-passed-for-whole.md), [L11](bugs/L11-unplaced-last-copy.md), [L12](bugs/L12-hung-through-a-rebuild.md),
[L13](bugs/L13-forgotten-epochs.md), [L14](bugs/L14-two-salvages.md), [L15](bugs/L15-late-salvage-order.md),
[L16](bugs/L16-overlapping-copies.md), [L17](bugs/L17-a-node-gives-up-its-copy.md), [L18](bugs/L18-removal-ends-early.md),
[L19](bugs/L19-cinder-deletes-a-new-volume.md), [L20](bugs/L20-disks-swapped-after-a-replacement.md), [L21](bugs/L21-volume-copied-onto-itself.md),
[L22](bugs/L22-copies-trimmed-ahead.md), [L23](bugs/L23-deletion-overtakes-salvage.md), [L24](bugs/L24-snapshots-after-a-rebuild.md),
[L25](bugs/L25-folders-never-flushed.md), [L26](bugs/L26-clones-and-undone-salvages.md), [L27](bugs/L27-a-clone-made-during-a-salvage.md),
[L28](bugs/L28-an-older-root.md), [L29 to L31, W25](bugs/L29-holes-in-the-versions.md), [L32](bugs/L32-the-last-writes-of-a-backup.md),
[L33](bugs/L33-a-guest-runs-twice.md), [L34](bugs/L34-names-pass-during-a-backup.md), [L35](bugs/L35-a-stale-bookmark.md),
[L36](bugs/L36-a-rebuild-erased-a-held-volume.md), [L37](bugs/L37-a-rebuild-forgot-a-salvage.md), [L38](bugs/L38-a-clone-and-a-trusted-disk.md),
[L39](bugs/L39-no-drive-mounted.md), [L40](bugs/L40-a-stale-tombstone.md), [L41](bugs/L41-a-returning-disk-was-erased.md),
[L42](bugs/L42-a-stale-copy-is-resumed.md), [L43](bugs/L43-garbled-reads.md), [L44](bugs/L44-a-partial-list.md),
[L45](bugs/L45-undated-tombstones.md), [L46](bugs/L46-another-clusters-socket.md), [L47](bugs/L47-a-drive-written-off-unseen.md),
[L48](bugs/L48-a-use-under-an-earlier-grant.md), [L49](bugs/L49-zeros-passed-for-blank.md), [L50](bugs/L50-wrong-reads-of-the-log.md),
[L51](bugs/L51-garbled-reads-cut-a-log.md), [L52](bugs/L52-a-page-that-seems-rotten.md), [L53](bugs/L53-sinking-freed-damaged-homes.md),
[L54](bugs/L54-a-fill-ended-on-wrong-reads.md), [L55](bugs/L55-a-complete-rebuild-forgets-a-salvage.md), [L56](bugs/L56-one-lender-ended-a-fill.md),
[L57](bugs/L57-a-word-waives-a-slow-node.md), [L58](bugs/L58-the-witness-is-away-for-the-rebuild.md), [L59](bugs/L59-two-histories-with-one-number.md),
[L62](bugs/L62-too-many-elections.md), [L66](bugs/L66-a-label-that-comes-and-goes.md), [L67](bugs/L67-zeros-and-then-errors.md),
[L68](bugs/L68-errors-beside-right-labels.md), [L69](bugs/L69-a-hold-that-came-too-late.md), [L70](bugs/L70-a-page-with-the-sums-of-damaged-blocks.md),
[L71](bugs/L71-hearsay-hid-an-old-disk.md), [L75](bugs/L75-the-end-of-a-connection-taken-for-finish.md), [L76](bugs/L76-a-growth-shrinks-a-guests-disk.md),
[L77](bugs/L77-a-promoted-standby-follows-again.md), [L78](bugs/L78-pruned-for-a-namesake.md), [L79](bugs/L79-a-backup-built-on-damage.md),
[L80](bugs/L80-pruned-for-a-damaged-twin.md), [L81](bugs/L81-a-rebuild-forgets-schedules.md), [L82](bugs/L82-a-revocation-gives-up-last-copies.md),
[L83](bugs/L83-a-down-node-is-not-asked.md), [L84](bugs/L84-a-drain-gives-up-blocks-that-read-wrong.md), [L85](bugs/L85-an-old-disk-that-nobody-remembers.md),
[L90](bugs/L90-a-backup-that-a-listing-hid.md), [L91](bugs/L91-backups-under-the-mount-point.md), [L92](bugs/L92-pruned-by-a-withdrawn-rule.md),
[L93](bugs/L93-one-disk-for-the-whole-vm.md), [L94](bugs/L94-a-chain-built-on-damage.md), [L95](bugs/L95-a-lost-answer-deletes-a-standbys-snapshot.md),
[L96](bugs/L96-a-standby-reverts-a-vms-writes.md), [L110](bugs/L110-an-expulsion-misses-a-volume-that-is-down.md), [L111](bugs/L111-a-write-slips-past-the-finish-check.md),
[L120](bugs/L120-a-rebuild-keeps-the-wrong-mark.md), [L125](bugs/L125-a-follower-takes-a-used-volume.md), [L126](bugs/L126-a-forgotten-vm-is-reverted.md),
[L127](bugs/L127-a-forgotten-vm-on-a-half-promoted-standby.md), [L130](bugs/L130-an-audit-that-never-moved-on.md), [L131](bugs/L131-a-standby-lost-a-disk.md),
[L132](bugs/L132-a-place-that-left-no-trace.md), [L140](bugs/L140-finalising-returns-before-the-deposits.md), [L145](bugs/L145-a-rebuild-expels-the-last-whole-copy.md),
[L150](bugs/L150-a-standby-goes-back.md), [L155](bugs/L155-an-expulsion-trusted-a-rebooted-survivor.md), [L160](bugs/L160-a-removed-disk-passes-for-scratch.md),
[L161](bugs/L161-a-revocation-trusted-an-empty-disk.md), [L170](bugs/L170-an-expelled-target-cleared-an-old-disk.md), [L171](bugs/L171-an-expelled-voter-clears-the-survivor.md),
[L180](bugs/L180-a-revocation-raced-a-write-off.md), [L181](bugs/L181-a-copy-in-quarantine-clears-the-survivor.md), [L190](bugs/L190-a-rebuild-forgets-a-migrated-vm.md),
[L191](bugs/L191-going-back-did-nothing.md), [L192](bugs/L192-a-new-authority-voided-the-deposits.md), [L193](bugs/L193-a-join-shut-out-a-last-copy.md),
[L200](bugs/L200-place-and-size-are-a-guess.md), [L210](bugs/L210-an-expulsion-beside-unfound-rot.md), [L220](bugs/L220-a-restored-runtime-clears-an-old-disk.md),
[L230](bugs/L230-a-detach-cuts-off-the-last-writes.md), [L231](bugs/L231-two-clusters-with-one-vm-name.md), [L232](bugs/L232-a-sum-vouched-for-spoiled-data.md),
[L233](bugs/L233-a-backup-builds-on-unread-rot.md), [L234](bugs/L234-a-device-keeps-a-dead-guests-write.md), [L235](bugs/L235-a-dead-guests-write-that-looks-new.md),
[L250](bugs/L250-an-overlay-on-a-volume-is-not-copied.md), [L270](bugs/L270-a-detach-ends-at-a-short-stall.md), [L271](bugs/L271-late-deletions-of-namesakes.md),
[L275](bugs/L275-backups-of-given-snapshots.md), [L276](bugs/L276-a-standby-without-a-hold.md), [L277](bugs/L277-a-standby-whose-backups-are-deleted.md),
[L278](bugs/L278-a-late-backup-from-the-future.md), [L280](bugs/L280-a-former-machine-at-the-same-address.md), [L281](bugs/L281-an-expulsion-in-the-quiet-seconds.md),
[L285](bugs/L285-a-full-replica-gives-up-a-whole-copy.md), [L290](bugs/L290-a-late-backup-that-is-cut-short.md), [L291](bugs/L291-a-late-backup-after-one-of-0.2.0.md),
[L300](bugs/L300-a-wrong-date-uses-up-kept-days.md), [L320](bugs/L320-an-update-cuts-off-the-last-writes.md), [L321](bugs/L321-a-new-controller-fences-at-once.md),
[L325](bugs/L325-a-rebuild-expels-beside-unfound-rot.md), [L400](bugs/L400-a-backup-of-an-unfinished-restore.md), [L401](bugs/L401-a-node-restored-in-place.md),
[L402](bugs/L402-a-retry-disk-by-disk.md), [L414](bugs/L414-a-stopped-vms-last-writes.md), [L415](bugs/L415-a-copied-clusters-socket.md),
[L436](bugs/L436-rot-that-nobody-had-found.md), [L450](bugs/L450-a-detach-meets-a-handover.md), [L460](bugs/L460-a-write-off-at-a-start-reads-no-copy.md),
[L461](bugs/L461-drives-of-zeros-pass-for-new.md), [L462](bugs/L462-drive-add-empties-a-last-copy.md), [L465](bugs/L465-a-killed-restore-without-its-attachment.md),
[L466](bugs/L466-a-run-between-two-surveys.md), [L467](bugs/L467-pruned-for-a-namesake-with-as-much-data.md), [L771](bugs/L771-an-old-note-frees-a-stale-copy.md),
[L800](bugs/L800-drive-add-empties-a-remnant.md), [L850](bugs/L850-an-old-kernel-revives-a-retired-device.md), [L870](bugs/L870-libvirt-misses-a-switch.md).

### Wrong answers

[W1](bugs/W1-partial-attachments.md), [W2](bugs/W2-reused-names.md), [W3](bugs/W3-script-fences-an-unmoved-guest.md),
[W4](bugs/W4-salvaged-lead.md), [W5](bugs/W5-old-catalog-closes-disks.md), [W6](bugs/W6-rebuild-renames-a-live-volume.md),
[W7](bugs/W7-forgotten-migrations.md), [W8](bugs/W8-status-misses-volumes.md), [W9](bugs/W9-drain-during-a-move.md),
[W10](bugs/W10-reads-that-needed-room.md), [W11](bugs/W11-a-lone-voters-backup.md), [W12](bugs/W12-old-replicas-fenced-the-owner.md),
[W13](bugs/W13-a-salvage-beside-a-living-majority.md), [W14](bugs/W14-a-snapshot-changed-in-a-salvage.md), [W15](bugs/W15-eio-beside-a-good-copy.md),
[W16](bugs/W16-old-saved-export.md), [W17](bugs/W17-rebuild-answers.md), [W18](bugs/W18-cinder-takes-a-borrowed-volume.md),
[W19](bugs/W19-history-out-of-order.md), [W20](bugs/W20-the-benchmark-passed-errors.md), [W21](bugs/W21-since-misses-trims.md),
[W22](bugs/W22-recipes-strand-the-living-guest.md), [W23](bugs/W23-stale-source-connection.md), [W24](bugs/W24-failed-extension-has-happened.md),
[W26 and W28](bugs/W26-a-growth-that-half-happened.md), [W27](bugs/W27-a-disk-that-left-fences-the-rest.md), [W29](bugs/W29-an-earlier-version-beside-a-kept-page.md),
[W30](bugs/W30-the-scripts-exit-code.md), [W31](bugs/W31-a-drain-that-had-not-ended.md), [W32](bugs/W32-status-missed-a-stalled-host.md),
[W33](bugs/W33-a-salvage-lost-labels.md), [W34](bugs/W34-a-recovered-drive-is-written-off.md), [W35](bugs/W35-images-that-have-changed.md),
[W36](bugs/W36-answers-without-exports.md), [W37](bugs/W37-old-replicas-refuse-a-snapshot.md), [W38](bugs/W38-a-written-off-fill-loses-zeros.md),
[W39](bugs/W39-a-save-in-one-slot.md), [W40](bugs/W40-a-stale-disk-hides-a-move.md), [W41](bugs/W41-a-stale-claim-to-be-whole.md),
[W42](bugs/W42-a-host-was-not-told-of-a-salvage.md), [W43](bugs/W43-an-agent-forgets-a-salvage.md), [W44](bugs/W44-a-list-misses-a-switch.md),
[W45](bugs/W45-a-drain-of-a-node-that-is-being-removed.md), [W46](bugs/W46-a-removal-with-nowhere-to-go.md), [W47](bugs/W47-a-late-export-undid-limits.md),
[W48](bugs/W48-a-drain-beside-unfit-replicas.md), [W49](bugs/W49-a-sparse-reimage.md), [W50](bugs/W50-three-outcomes-of-the-script.md),
[W51](bugs/W51-eio-from-a-full-device.md), [W52](bugs/W52-served-volumes-called-unavailable.md), [W53](bugs/W53-a-write-past-the-end.md),
[W54 and H40](bugs/W54-H40-a-replaced-machine-returns.md), [W55](bugs/W55-sockets-that-have-moved.md), [W56](bugs/W56-two-removals-in-one-rack.md),
[W57](bugs/W57-a-recorded-growth-was-lost.md), [W58](bugs/W58-a-host-that-has-yet-to-rejoin.md), [W59](bugs/W59-a-report-got-an-earlier-epoch.md),
[W60](bugs/W60-a-removal-forgets-a-drain.md), [W61 and W65](bugs/W61-a-full-nodes-reason.md), [W62](bugs/W62-a-confirmed-deletion-came-back.md),
[W63](bugs/W63-lists-that-cannot-look.md), [W64](bugs/W64-a-salvage-before-its-save.md), [W66](bugs/W66-an-old-key-that-is-not-shut-out.md),
[W67](bugs/W67-a-rebuild-forgets-a-drain.md), [W68](bugs/W68-a-late-check-undoes-an-undrain.md), [W69](bugs/W69-a-running-drain-undoes-an-undrain.md),
[W70](bugs/W70-the-cure-kills-a-guest-in-post-copy.md), [W71](bugs/W71-a-guest-that-is-still-arriving.md), [W72](bugs/W72-a-successor-answers-for-the-old-machine.md),
[W73](bugs/W73-no-doubts-without-a-catalog.md), [W74](bugs/W74-an-import-leaves-an-empty-volume.md), [W75](bugs/W75-a-given-up-call-makes-it-again.md),
[W76](bugs/W76-a-lone-voter-may-run-on.md), [W77](bugs/W77-a-successor-of-a-node-that-is-left.md), [W78](bugs/W78-a-good-volume-taken-for-a-leftover.md),
[W79](bugs/W79-deleting-what-a-rebuild-left-out.md), [W80](bugs/W80-a-removal-hides-a-salvage.md), [W86](bugs/W86-zeros-without-holes.md),
[W111](bugs/W111-an-unconfirmed-expulsion.md), [W113](bugs/W113-a-beginning-given-up.md), [W117](bugs/W117-a-kept-block-outranked-a-trim.md),
[W118](bugs/W118-an-old-answer-vouched-for-a-new-repair.md), [W119](bugs/W119-trims-wedge-full-nodes.md), [W120](bugs/W120-a-backup-of-an-earlier-instant.md),
[W121](bugs/W121-a-vhd-loses-its-end.md), [W122](bugs/W122-an-import-keeps-an-old-tail.md), [W123](bugs/W123-a-cut-qcow2-is-imported.md),
[W124](bugs/W124-an-export-is-not-its-format.md), [W125](bugs/W125-evacuate-misses-a-migrating-vm.md), [W126](bugs/W126-can-stop-misses-a-cut-link.md),
[W127](bugs/W127-clones-refused-before-finalising.md), [W128](bugs/W128-a-deleted-snapshot-returns.md), [W140](bugs/W140-backups-readable-by-all.md),
[W145](bugs/W145-a-half-written-standby-can-be-attached.md), [W150](bugs/W150-a-cut-link-in-version-18.md), [W155](bugs/W155-a-fragmented-node-loses-a-drive.md),
[W160](bugs/W160-a-closed-connection-keeps-a-dead-owner.md), [W161](bugs/W161-a-slow-detach-takes-the-next-attachment.md), [W162](bugs/W162-two-detaches-leave-a-writer.md),
[W163](bugs/W163-a-refused-plug-takes-effect.md), [W164](bugs/W164-two-old-detaches-leave-a-writer.md), [W170](bugs/W170-a-rebuild-forgets-the-migration-before.md),
[W171](bugs/W171-status-is-ok-beside-a-frozen-agent.md), [W172](bugs/W172-backups-stop-after-a-clock-was-ahead.md), [W173](bugs/W173-a-new-vm-inherits-a-last-backup.md),
[W174](bugs/W174-a-restarted-vm-is-never-overdue.md), [W175](bugs/W175-a-first-status-calls-nodes-down.md), [W176](bugs/W176-a-standby-stops-at-a-backup-from-the-future.md),
[W190](bugs/W190-deleting-a-half-promoted-standby.md), [W195](bugs/W195-an-abort-forgets-closed-connections.md), [W200](bugs/W200-an-undone-update-keeps-the-cluster-full.md),
[W201](bugs/W201-one-schedule-ends-the-warning.md), [W205](bugs/W205-a-cut-vdi-is-imported.md), [W210](bugs/W210-a-new-vm-is-born-overdue.md),
[W211](bugs/W211-a-standby-stops-if-both-clocks-were-ahead.md), [W212](bugs/W212-a-first-status-calls-hosts-down.md), [W215](bugs/W215-a-drain-strands-a-host.md),
[W216](bugs/W216-a-remnant-of-a-served-volume-may-stop.md), [W217](bugs/W217-trims-around-two-snapshots.md), [W225](bugs/W225-a-revert-undoes-a-trim-on-full-nodes.md),
[W226](bugs/W226-a-zeroing-gets-anothers-enospc.md), [W230](bugs/W230-the-status-called-an-expulsion-harmless.md), [W231](bugs/W231-no-probes-before-finalising.md),
[W232](bugs/W232-a-drain-strands-a-filling-clone.md), [W237](bugs/W237-a-write-dropped-after-finish.md), [W240](bugs/W240-a-refused-snapshot-appears.md),
[W241](bugs/W241-a-rebuild-keeps-half-an-attach.md), [W242](bugs/W242-a-rebuild-closes-a-new-connection.md), [W243](bugs/W243-a-call-refuses-its-own-snapshot.md),
[W245](bugs/W245-a-changed-rack-went-unnoticed.md), [W246](bugs/W246-a-rebuild-condemned-itself.md), [W247](bugs/W247-an-idle-schedule-was-not-checked.md),
[W250](bugs/W250-a-deleted-image-is-never-freed.md), [W255](bugs/W255-a-repeated-detach-skips-its-fence.md), [W256](bugs/W256-a-salvages-repeat-was-refused.md),
[W257](bugs/W257-a-rebuild-gives-a-left-disk-back.md), [W270](bugs/W270-eio-in-a-long-outage-of-drives.md), [W271](bugs/W271-eio-for-a-sector-that-recovers.md),
[W280](bugs/W280-an-old-catalog-that-most-nodes-vouch-for.md), [W281](bugs/W281-a-copy-in-quarantine-was-listed-as-whole.md), [W290](bugs/W290-a-held-up-creation-lands-late.md),
[W291](bugs/W291-a-failed-extension-happens-later.md), [W292](bugs/W292-an-unshelve-cuts-an-upload-off.md), [W293](bugs/W293-cinder-believes-a-first-status.md),
[W294](bugs/W294-a-late-beginning-after-an-abort.md), [W295](bugs/W295-a-rebuild-forgets-who-made-a-volume.md), [W296](bugs/W296-no-majority-before-finalising.md),
[W305](bugs/W305-a-second-rescue-fences-nothing.md), [W310](bugs/W310-a-move-swaps-a-salvaged-volume.md), [W315](bugs/W315-a-trim-of-sectors-needs-room.md),
[W316](bugs/W316-a-stalled-clone-kept-a-deleted-image.md), [W317](bugs/W317-an-overwrite-gets-anothers-refusal.md), [W318](bugs/W318-why-blamed-the-network-on-full-nodes.md),
[W319](bugs/W319-enospc-while-a-replica-is-away.md), [W325](bugs/W325-revoking-a-third-rack-goes-unwarned.md), [W326](bugs/W326-finalising-forgets-a-controller.md),
[W327](bugs/W327-a-refused-revert-takes-effect.md), [W328](bugs/W328-capacity-counts-dead-replicas.md), [W329](bugs/W329-a-rollback-fills-nodes.md),
[W330](bugs/W330-capacity-is-short-of-room-at-version-19.md), [W340](bugs/W340-a-wrong-block-passes-by-chance.md), [W345](bugs/W345-namesakes-at-two-paces.md),
[W346](bugs/W346-a-refusal-after-an-unanswered-extension.md), [W347](bugs/W347-an-unshelve-on-an-uploads-host.md), [W350](bugs/W350-a-restore-that-the-bookmark-missed.md),
[W351](bugs/W351-a-refused-trust-took-effect.md), [W352](bugs/W352-former-disks-are-forgotten.md), [W353](bugs/W353-a-backup-from-before-the-upgrade.md),
[W355](bugs/W355-a-hung-node-counted-as-room.md), [W370](bugs/W370-a-restore-in-place-ends-the-doubt.md), [W371](bugs/W371-a-future-backup-outranks-a-restored-vm.md),
[W380](bugs/W380-a-standby-of-0.2.0-takes-a-namesake.md), [W381](bugs/W381-a-standby-stops-when-the-clock-goes-back.md), [W382](bugs/W382-a-slow-clock-reorders-a-failover.md),
[W395](bugs/W395-slow-flushes-refuse-an-overwrite.md), [W396](bugs/W396-a-burst-exhausts-all-nodes.md), [W397](bugs/W397-a-burst-exhausts-the-followers.md),
[W400](bugs/W400-a-rebuild-calls-a-running-node-absent.md), [W450](bugs/W450-a-clone-of-an-unfinished-import.md), [W451](bugs/W451-a-restore-takes-a-namesake.md),
[W452](bugs/W452-a-restore-lacks-a-disk.md), [W453](bugs/W453-a-damaged-ova.md), [W454](bugs/W454-eio-outlasts-the-damage.md),
[W455](bugs/W455-a-dead-drive-that-answers-enospc.md), [W456](bugs/W456-a-healthy-move-is-said-to-be-stuck.md), [W457](bugs/W457-a-reinstalled-node-leaves-its-rack.md),
[W458](bugs/W458-a-restore-drops-limits.md), [W459](bugs/W459-a-versioned-bucket-frees-nothing.md), [W460](bugs/W460-nothing-shows-who-fills-a-node.md),
[W461](bugs/W461-small-nodes-fill-first.md), [W462](bugs/W462-a-fast-zeroing-is-slow.md), [W463](bugs/W463-advice-that-would-not-work.md),
[W510](bugs/W510-a-volume-with-only-quarantined-copies.md), [W512](bugs/W512-a-former-vm-takes-its-name-back.md), [W530](bugs/W530-a-dead-guests-parked-write.md),
[W531](bugs/W531-an-overwrite-beside-a-full-node-that-is-behind.md), [W540](bugs/W540-a-call-with-no-witness.md), [W555](bugs/W555-namesakes-from-0.2.0.md),
[W600](bugs/W600-a-stopped-vm-takes-a-strangers-disk.md), [W601](bugs/W601-a-drive-of-zeros-passes-for-rot.md), [W730](bugs/W730-a-read-passes-a-write-that-was-left.md).

### Security

[K1](bugs/K1-import-follows-an-image.md), [K2](bugs/K2-disk-kept-after-an-abort.md), [K3](bugs/K3-planted-authority.md),
[K4](bugs/K4-force-during-a-replacement.md), [K5](bugs/K5-revoked-node-and-a-starting-controller.md), [K6](bugs/K6-returning-node-and-revoked-members.md),
[K7](bugs/K7-strangers-on-the-api.md), [K8](bugs/K8-trims-of-an-empty-volume.md), [K9](bugs/K9-memory-without-bound.md),
[K10](bugs/K10-unbounded-answers-of-hosts.md), [K11](bugs/K11-names-with-one-id.md), [K12](bugs/K12-forged-marker-in-a-rebuild.md),
[K13](bugs/K13-another-project-joins-a-vm.md), [K14](bugs/K14-invitations-that-come-back.md), [K15](bugs/K15-accusations-of-a-revoked-node.md),
[K16](bugs/K16-revoking-a-namesake.md), [K17](bugs/K17-rows-without-data.md), [K18](bugs/K18-a-namesake-after-a-rebuild.md),
[K19](bugs/K19-a-change-with-no-audit-line.md), [K20](bugs/K20-a-revocation-that-no-node-had.md), [K21](bugs/K21-an-invitation-outlives-its-token.md),
[K22](bugs/K22-a-destination-takes-a-disk.md), [K23](bugs/K23-a-rebuild-undoes-a-revocation.md), [K30](bugs/K30-a-replaced-catalog-and-an-old-disk.md),
[K31](bugs/K31-an-old-controller-makes-an-old-disk-sure.md), [K32](bugs/K32-block-status-takes-an-agents-memory.md), [K33](bugs/K33-a-buckets-error-had-its-secrets.md),
[K34](bugs/K34-a-typo-logged-a-token.md), [K35](bugs/K35-a-reader-wrote-into-status.md), [K36](bugs/K36-a-rebuild-forgot-who-holds-what.md),
[K37](bugs/K37-a-read-token-that-is-an-admins.md), [K40](bugs/K40-a-revoked-gateway-withholds-the-news.md), [K41](bugs/K41-a-revoked-controller-returns-under-another-name.md),
[K42](bugs/K42-a-revoked-controller-plants-an-authority.md), [K43](bugs/K43-a-restart-renews-a-join-token.md), [K44](bugs/K44-a-token-gains-an-outage.md),
[K50](bugs/K50-metrics-need-no-token.md), [K55](bugs/K55-a-held-destination-halts-a-volume.md), [K60](bugs/K60-a-token-gains-a-reboot.md),
[K66](bugs/K66-a-host-floods-a-shard.md), [K70](bugs/K70-a-misspelt-revocation.md).

### Hangs and crashes

[H1](bugs/H1-a-store-deadlocks-on-space.md), [H2](bugs/H2-floors-exceed-the-free-slabs.md), [H3](bugs/H3-detours-use-up-the-slabs.md),
[H4](bugs/H4-unbounded-connections.md), [H5](bugs/H5-stalling-follower.md), [H6](bugs/H6-hung-drive-holds-calls.md),
[H7](bugs/H7-hung-target-and-a-distant-follower.md), [H8](bugs/H8-elections-on-slow-drives.md), [H9](bugs/H9-targets-that-spoil-reads.md),
[H10](bugs/H10-reads-beside-a-full-node.md), [H11](bugs/H11-reads-of-filling-clones.md), [H12](bugs/H12-a-lost-block-stopped-rebuilds.md),
[H13](bugs/H13-an-unreadable-sector-in-a-log.md), [H14](bugs/H14-a-start-without-a-drained-drive.md), [H15](bugs/H15-finalising-waits-for-labels.md),
[H16](bugs/H16-a-demoted-target-blocked-elections.md), [H17](bugs/H17-a-restart-needed-a-controller.md), [H18](bugs/H18-replicas-moved-behind-a-host.md),
[H19](bugs/H19-embedded-catalog-stays-broken.md), [H20](bugs/H20-idle-hosts-forgotten.md), [H21](bugs/H21-states-that-never-end.md),
[H22](bugs/H22-leader-cut-off.md), [H23](bugs/H23-log-blocks-a-failover.md), [H24](bugs/H24-lost-exports-and-a-fenced-disk.md),
[H25](bugs/H25-a-follower-kept-its-log.md), [H25, in part](bugs/H25-status-underflow.md), [H27](bugs/H27-a-power-cut-that-kills-a-drive.md),
[H28](bugs/H28-trims-outgrow-the-leap.md), [H29](bugs/H29-room-taken-from-accepted-writes.md), [H30](bugs/H30-a-founder-that-was-away.md),
[H31](bugs/H31-rescue-from-a-frozen-host.md), [H32](bugs/H32-drives-that-hold-reads.md), [H33](bugs/H33-lenders-that-spoil-reads.md),
[H34](bugs/H34-a-laggard-was-left-out.md), [H35](bugs/H35-full-replicas-with-gaps.md), [H36](bugs/H36-version-18-changed-in-place.md),
[H38](bugs/H38-damaged-labels-pass-for-a-version.md), [H39](bugs/H39-sinking-waits-for-room.md), [H41](bugs/H41-clones-lose-their-source.md),
[H42 and H45](bugs/H42-disks-that-wait-for-each-other.md), [H43](bugs/H43-cinder-leftovers-hold-a-vm.md), [H44](bugs/H44-a-drain-of-an-idle-node.md),
[H46](bugs/H46-a-removal-beside-a-dead-drive.md), [H47](bugs/H47-up-after-a-revocation.md), [H48](bugs/H48-room-that-is-refused.md),
[H49](bugs/H49-a-full-node-stays-in-doubt.md), [H50](bugs/H50-two-shards-count-on-the-same-slabs.md), [H51](bugs/H51-held-writes-outlast-their-switch.md),
[H52](bugs/H52-a-start-never-looked-again.md), [H53](bugs/H53-a-bar-that-keeps-rising.md), [H54](bugs/H54-the-rightful-machine-is-locked-out.md),
[H55](bugs/H55-a-refused-trim-blocked-the-log.md), [H56](bugs/H56-a-full-folder-and-the-count-of-shards.md), [H57](bugs/H57-rotten-blocks-keep-the-log.md),
[H58](bugs/H58-a-shut-out-that-the-catalog-lacks.md), [H59](bugs/H59-a-shelved-server.md), [H60](bugs/H60-a-full-node-and-a-deleted-snapshot.md),
[H61](bugs/H61-a-rebuild-waits-for-a-witness.md), [H62](bugs/H62-a-controller-cannot-join-again.md), [H63](bugs/H63-a-full-node-misses-trims.md),
[H64](bugs/H64-a-loan-of-a-shelved-servers-volume.md), [H65](bugs/H65-an-answer-from-a-dying-drive.md), [H66](bugs/H66-a-join-removes-a-running-member.md),
[H67](bugs/H67-rot-makes-a-node-full.md), [H68](bugs/H68-a-write-off-during-a-move.md), [H69](bugs/H69-a-stale-export-looks-like-a-salvage.md),
[H70](bugs/H70-an-unshelve-during-an-upload.md), [H71](bugs/H71-a-salvaged-revert-on-a-full-node.md), [H73](bugs/H73-a-rebuild-that-is-never-enough.md),
[H80](bugs/H80-a-frozen-member-never-answered.md), [H87](bugs/H87-a-stale-agreement.md), [H88](bugs/H88-a-rescue-behind-a-flood.md),
[H89](bugs/H89-damage-waits-for-room.md), [H91](bugs/H91-an-expulsion-revoked-a-running-node.md), [H92](bugs/H92-a-resignation-missed-a-new-voter.md),
[H93](bugs/H93-a-write-off-missed-a-moved-source.md), [H94](bugs/H94-a-drain-waits-for-a-dead-copy.md), [H95](bugs/H95-a-killed-grow-leaves-a-guest-paused.md),
[H96](bugs/H96-a-deletion-lost-with-two-disks.md), [H97](bugs/H97-a-clone-refused-beside-a-stopped-node.md), [H98](bugs/H98-a-kept-copy-renews-the-identity.md),
[H99](bugs/H99-clones-are-not-rebuilt.md), [H100](bugs/H100-no-rebuild-before-finalising.md), [H101](bugs/H101-a-word-deposes-the-only-holder.md),
[H102](bugs/H102-a-salvage-blocks-drains.md), [H102](bugs/H102-backups-stop-after-a-salvage.md), [H103](bugs/H103-a-full-cluster-cannot-promote.md),
[H104](bugs/H104-one-odd-domain-blinds-the-agent.md), [H105](bugs/H105-grow-stops-its-guest.md), [H106](bugs/H106-two-backups-of-one-snapshot.md),
[H107](bugs/H107-a-file-name-too-long.md), [H108](bugs/H108-a-removed-socket-stays-gone.md), [H120](bugs/H120-a-hung-worker-kept-its-job.md),
[H121](bugs/H121-verify-ended-at-an-error.md), [H122](bugs/H122-a-restore-without-a-hold.md), [H123](bugs/H123-a-failing-worker-took-the-jobs.md),
[H124](bugs/H124-a-full-repository-was-never-pruned.md), [H125](bugs/H125-the-end-of-a-job-breaks-a-backup.md), [H126](bugs/H126-a-killed-follower-leaves-things.md),
[H130](bugs/H130-one-of-two-voters-written-off.md), [H131](bugs/H131-a-learner-could-not-inherit.md), [H132](bugs/H132-an-expulsion-needs-most-nodes.md),
[H140](bugs/H140-an-upload-begins-a-migration.md), [H141](bugs/H141-a-salvaged-volume-never-detaches.md), [H142](bugs/H142-a-leftover-blocks-an-evacuation.md),
[H143](bugs/H143-a-source-dies-in-a-migration.md), [H144](bugs/H144-a-failed-hot-plug-pins-a-vm.md), [H145](bugs/H145-a-hold-outlasts-novas-deletion.md),
[H146](bugs/H146-an-unfinished-unplug-pins-a-vm.md), [H155](bugs/H155-a-start-deletes-others-sockets.md), [H156](bugs/H156-both-processes-of-a-grow-are-killed.md),
[H160](bugs/H160-two-full-followers.md), [H170](bugs/H170-a-revert-does-not-free-a-standby.md), [H171](bugs/H171-a-rebuild-forgets-an-idle-standby.md),
[H172](bugs/H172-a-salvage-test-waited-in-vain.md), [H173](bugs/H173-a-snapshot-holds-up-a-jobs-end.md), [H175](bugs/H175-a-blank-hold-kept-everything.md),
[H176](bugs/H176-a-scratch-disk-ended-pruning.md), [H177](bugs/H177-a-full-bucket-was-never-pruned.md), [H180](bugs/H180-grow-fails-with-copy-on-read.md),
[H181](bugs/H181-a-fence-without-a-switch.md), [H182](bugs/H182-a-failed-connection-leaves-a-migration.md), [H183](bugs/H183-a-departure-without-a-socket.md),
[H184](bugs/H184-a-fenced-source-and-no-controller.md), [H190](bugs/H190-a-resting-job-deletes-a-manual-snapshot.md), [H191](bugs/H191-future-backups-must-all-go.md),
[H195](bugs/H195-a-write-off-waited-though-it-cost-no-vote.md), [H196](bugs/H196-an-heir-with-no-replica.md), [H197](bugs/H197-a-restart-exceeds-the-capacity.md),
[H200](bugs/H200-an-exported-standby-counts-as-used.md), [H215](bugs/H215-reboot-beside-full-followers.md), [H216](bugs/H216-restart-beside-a-full-and-a-dead-follower.md),
[H217](bugs/H217-writes-behind-a-zeroing-stall-the-disk.md), [H220](bugs/H220-a-rack-drain-with-a-window-never-ends.md), [H230](bugs/H230-a-read-only-data-folder.md),
[H231](bugs/H231-saves-go-to-deleted-files.md), [H232](bugs/H232-a-failed-bind-is-never-retried.md), [H233](bugs/H233-a-stalled-hypervisor-loses-its-disks.md),
[H234](bugs/H234-closed-probes-keep-their-places.md), [H235](bugs/H235-a-link-in-a-private-tmp.md), [H236](bugs/H236-a-full-node-did-not-catch-up.md),
[H240](bugs/H240-a-follower-spoils-a-promotion.md), [H241](bugs/H241-a-rebuild-disowns-a-new-standby.md), [H242](bugs/H242-a-fenced-source-pins-its-vm.md),
[H245](bugs/H245-force-shut-out-running-members.md), [H246](bugs/H246-undoing-a-join-is-refused.md), [H250](bugs/H250-no-promotion-on-full-file-systems.md),
[H251](bugs/H251-no-drive-for-a-full-node.md), [H252](bugs/H252-a-rotten-label-is-never-mended.md), [H253](bugs/H253-a-dead-first-drive-cannot-be-replaced.md),
[H254](bugs/H254-a-full-drive-never-drains.md), [H255](bugs/H255-a-blank-data-folder-forgets-drives.md), [H256](bugs/H256-a-new-clone-inherits-unnoticed-rot.md),
[H257](bugs/H257-rotten-log-headers-on-two-nodes.md), [H258](bugs/H258-no-word-on-ext3.md), [H259](bugs/H259-a-shrunken-clone-waits-for-room.md),
[H260](bugs/H260-a-fence-with-no-verdict.md), [H261](bugs/H261-a-signal-ends-the-scripts-finish.md), [H262](bugs/H262-a-migration-in-a-growths-pause.md),
[H263](bugs/H263-a-growth-ends-between-two-looks.md), [H265](bugs/H265-a-rotten-id-invents-a-drive.md), [H280](bugs/H280-too-many-flaws-to-compare.md),
[H281](bugs/H281-up-after-a-replacement.md), [H282](bugs/H282-no-reserve-on-btrfs.md), [H283](bugs/H283-a-write-off-behind-a-flood.md),
[H284](bugs/H284-a-dead-only-drive-is-never-rebuilt.md), [H285](bugs/H285-a-base-keeps-room-for-no-copy.md), [H286](bugs/H286-drains-stick-in-the-stores-model.md),
[H300](bugs/H300-damage-stops-pruning.md), [H301](bugs/H301-a-renamed-scratch-disk-is-never-pruned.md), [H302](bugs/H302-an-agents-restart-pauses-guests.md),
[H303](bugs/H303-a-machine-starts-long-after-its-join.md), [H320](bugs/H320-a-test-waited-for-a-spared-replica.md), [H321](bugs/H321-a-forgotten-device-never-fails.md),
[H330](bugs/H330-a-growth-kills-a-guest-that-arrived-paused.md), [H331](bugs/H331-a-second-move-kills-a-paused-guest.md), [H332](bugs/H332-a-move-overtakes-a-growth.md),
[H333](bugs/H333-a-guest-arrives-to-closed-connections.md), [H334](bugs/H334-an-encrypted-disk-that-copies-on-read-does-not-grow.md), [H335](bugs/H335-a-plugged-in-disk-pins-a-guest.md),
[H336](bugs/H336-a-restored-guest-is-called-stale.md), [H339](bugs/H339-a-lost-guest-is-said-to-need-both-ends.md), [H340](bugs/H340-an-interrupted-move-leaves-a-definition.md),
[H341](bugs/H341-a-growth-misses-a-renamed-volume.md), [H342](bugs/H342-a-hung-source-keeps-a-guest-paused.md), [H345](bugs/H345-a-clones-sector-trims-wedge-full-nodes.md),
[H346](bugs/H346-sector-trims-wedge-a-full-follower.md), [H347](bugs/H347-held-writes-use-up-a-devices-tags.md), [H360](bugs/H360-old-backups-never-expire.md),
[H370](bugs/H370-catch-up-stops-before-the-trims.md), [H371](bugs/H371-a-dropped-replica-never-votes.md), [H372](bugs/H372-an-exhausted-store-frees-nothing-in-place.md),
[H373](bugs/H373-missed-writes-pass-for-a-copy.md), [H380](bugs/H380-one-volume-keeps-a-node-down.md), [H381](bugs/H381-a-hung-drive-stops-a-start.md),
[H382](bugs/H382-old-files-on-a-full-btrfs.md), [H390](bugs/H390-a-standby-calls-its-own-cluster-foreign.md), [H395](bugs/H395-a-waiting-controller-keeps-its-members.md),
[H400](bugs/H400-a-read-waits-for-an-expelled-node.md), [H401](bugs/H401-a-clone-that-frees-under-half.md), [H402](bugs/H402-a-full-replica-never-hears-of-trims.md),
[H430](bugs/H430-a-question-that-version-18-lacks.md), [H440](bugs/H440-a-read-only-disks-growth-pauses-its-guest.md), [H445](bugs/H445-a-sick-node-bars-a-second-revert.md),
[H446](bugs/H446-a-clone-waits-for-a-dead-node.md), [H450](bugs/H450-the-simulator-tends-a-deleted-clone.md), [H455](bugs/H455-a-blocked-log-drops-audit-lines.md),
[H500](bugs/H500-the-benchmarks-libvirt-names-no-disk.md), [H501](bugs/H501-a-locked-bucket-refuses-backups.md), [H502](bugs/H502-a-batch-too-large-for-etcd.md),
[H503](bugs/H503-etcds-errors-read-as-no-answer.md), [H504](bugs/H504-a-guest-stays-paused-unnoticed.md), [H505](bugs/H505-a-detach-takes-a-writing-guests-disk.md),
[H506](bugs/H506-a-drained-node-is-rebuilt.md), [H507](bugs/H507-controllers-disagree-on-upkeep.md), [H508](bugs/H508-a-check-passes-a-bad-config.md),
[H509](bugs/H509-the-live-pages-search.md), [H510](bugs/H510-a-test-hides-its-own-program.md), [H530](bugs/H530-overwrites-take-a-full-nodes-last-slabs.md),
[H595](bugs/H595-too-many-missed-rewinds.md), [H620](bugs/H620-clones-that-free-a-base-only-together.md), [H621](bugs/H621-overwrites-exhaust-a-follower-that-is-not-needed.md),
[H622](bugs/H622-overwrites-exhaust-one-of-two-followers-that-are-behind.md), [H640](bugs/H640-a-failing-log-drops-audit-lines.md), [H770](bugs/H770-a-pod-returns-to-a-fenced-node.md),
[H772](bugs/H772-a-revert-waits-for-a-node-that-is-just-full.md), [H800](bugs/H800-a-zones-test-waits-for-a-chance.md), [H801](bugs/H801-a-restarted-source-keeps-its-export.md),
[H851](bugs/H851-a-launcher-does-not-know-the-agents-user.md), [H852](bugs/H852-a-dead-xfs-is-never-unpublished.md), [H853](bugs/H853-a-growth-stops-the-devices-thread.md),
[H871](bugs/H871-checks-that-pass-a-slip.md).

### Stalls and needless moves

[T1](bugs/T1-long-trims.md), [T2](bugs/T2-bursts-move-targets.md), [T3](bugs/T3-one-long-request.md),
[T4](bugs/T4-large-packets-lost.md), [T5 and T8](bugs/T5-a-hosts-narrow-link.md), [T6](bugs/T6-long-writes-on-slow-drives.md),
[T7](bugs/T7-a-majority-that-loses-packets.md), [T8](bugs/T8-drives-that-carry-a-quarter.md), [T9](bugs/T9-a-switch-waits-for-every-disk.md),
[T10 and T11](bugs/T10-slow-starts.md), [T12](bugs/T12-a-sick-lender.md), [T13](bugs/T13-a-slow-log.md),
[T14](bugs/T14-paused-at-both-ends.md), [T15](bugs/T15-a-failing-drive-on-every-full-node.md), [T16](bugs/T16-nearly-full-with-slow-flushes.md),
[T17](bugs/T17-a-backlog-of-long-writes.md), [T18](bugs/T18-everyone-far.md), [T19](bugs/T19-a-boot-storm-of-clones.md),
[T20](bugs/T20-a-clones-target-cut-from-its-source.md), [T21](bugs/T21-a-start-read-block-by-block.md), [T22](bugs/T22-reads-behind-a-switch.md),
[T23](bugs/T23-followers-forget-what-is-read.md), [T24](bugs/T24-everyone-very-far.md), [T25](bugs/T25-pacing-for-a-slow-disk.md),
[T26](bugs/T26-a-slow-transfer-and-a-second-fault.md), [T27](bugs/T27-a-long-queue-is-still-paced.md), [T28](bugs/T28-an-abandoned-join-stops-renewals.md),
[T29](bugs/T29-held-writes-need-a-controller.md), [T30](bugs/T30-a-starved-agent-and-long-reads.md), [T31](bugs/T31-a-slow-connection-to-libvirt.md),
[T32](bugs/T32-patches-push-each-other-out.md), [T33](bugs/T33-a-storm-of-resends.md), [T36](bugs/T36-a-committed-log-that-never-drains.md),
[T37](bugs/T37-slow-allocation.md), [T39](bugs/T39-a-storm-without-cpu.md), [T40](bugs/T40-an-election-that-cannot-end.md),
[T41](bugs/T41-half-the-cpu-at-the-peak.md), [T42](bugs/T42-moves-off-a-half-full-node.md), [T43](bugs/T43-a-write-off-on-a-full-node.md),
[T44](bugs/T44-a-returned-replica-never-votes.md), [T45](bugs/T45-a-restart-leaves-writes-held.md), [T46](bugs/T46-demotions-fall-behind.md),
[T47](bugs/T47-a-shortage-that-goes-round.md), [T60](bugs/T60-a-replica-in-a-voters-rack.md), [T61](bugs/T61-slow-drives-hide-a-lossy-node.md),
[T62](bugs/T62-very-far-on-a-starved-machine.md), [T65](bugs/T65-a-test-counted-on-even-placement.md), [T80](bugs/T80-a-reboot-waits-for-a-silent-node.md),
[T86](bugs/T86-a-rebuild-test-short-of-cpu.md), [T87](bugs/T87-a-starved-node-is-waited-for.md), [T88](bugs/T88-a-harsh-shortage-still-moves-targets.md),
[T93](bugs/T93-one-block-stalls-all-writes.md), [T94](bugs/T94-zeroing-runs-up-a-debt.md), [T95](bugs/T95-clients-take-the-nodes-descriptors.md),
[T96](bugs/T96-a-long-zeroing-holds-later-writes.md), [T100](bugs/T100-an-inherited-write-and-a-full-follower.md), [T103](bugs/T103-a-switch-did-not-tell-the-destination.md),
[T115](bugs/T115-a-reboot-waits-for-a-dead-destination.md), [T116](bugs/T116-a-clone-knew-only-dead-destinations.md), [T120](bugs/T120-a-hold-with-no-word-from-the-source.md),
[T126](bugs/T126-the-longest-log-cannot-flush.md), [T127](bugs/T127-a-new-target-removes-a-sound-voter.md), [T128](bugs/T128-a-demotion-that-nobody-seconded.md),
[T140](bugs/T140-reads-push-out-each-others-patches.md), [T150](bugs/T150-a-reboot-needs-a-controller.md), [T165](bugs/T165-a-dead-drive-keeps-its-vote.md),
[T170](bugs/T170-a-rebooted-destination-waits-for-a-dead-voter.md), [T171](bugs/T171-a-paused-target-demotes-a-voter-that-is-back.md), [T172](bugs/T172-a-voter-that-missed-a-demotion-holds-up-a-reboot.md),
[T173](bugs/T173-a-write-off-and-a-reboot-wait-for-each-other.md), [T175](bugs/T175-a-deep-queue-on-full-slow-nodes.md), [T176](bugs/T176-a-demoted-replica-that-missed-nothing.md),
[T200](bugs/T200-one-pause-slows-every-failover.md), [T201](bugs/T201-a-dead-node-is-dialled-for-ever.md), [T202](bugs/T202-two-blank-drives-hold-half-of-all-volumes.md),
[T203](bugs/T203-walks-in-one-turn.md), [T204](bugs/T204-merges-disturb-neighbours.md), [T205](bugs/T205-the-scrub-misses-its-week.md),
[T215](bugs/T215-a-lossy-follower-holds-writes.md), [T220](bugs/T220-a-long-shortage-of-cpu.md), [T230](bugs/T230-a-reboot-beside-a-node-with-one-drive-left.md),
[T239](bugs/T239-missing-blocks-in-one-record.md), [T260](bugs/T260-a-rack-lost-in-a-starved-and-lossy-fleet.md), [T261](bugs/T261-a-pause-that-nobody-remembers.md),
[T262](bugs/T262-a-paused-node-is-taken-for-a-slow-link.md), [T880](bugs/T880-a-drain-hands-targets-to-a-sick-node.md), [T890](bugs/T890-balancing-in-a-test-of-overload.md).
