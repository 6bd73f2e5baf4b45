# Kubernetes: a driver that is its own attacher

## Status

Current. [The guide](../docs/KUBERNETES.md) says what has run, and what has not.

## Problem

KubeVirt migrates a VM by starting a second pod on a `ReadWriteMany` claim. Other drivers then let both nodes write, so a guest that a failed migration has left on both destroys its disks.

CSI's `ControllerPublishVolume` names a volume and a node. That can't say which VM a disk belongs to, whether a second node is a migration, or which attempt it is. With real kubelets:

- A VolumeAttachment survives a retry to the same node. So the second attempt would get the first one's devices, with a dead guest's write in them.
- A hot-plugged disk is unpublished, unstaged and even detached while its guest uses it, since its pod is replaced or evicted.
- Each guest has its own libvirt inside its pod, so the machine's libvirt can't say that it has left.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who attaches? | The driver, from pods, VolumeAttachments and VMIs | external-attacher: the three faults above |
| Who lifts a hold? | The source's agent, on its launcher's word | The VMI's status: the destination writes it, and may be the stale copy. A closed device: the guest may have resumed, written and quit |
| How is an ended pod's connection found? | A list of Baton's attachments, at the start and each minute | A finalizer. It must be released while a drained hot-plug pod's disk stays connected, so it orders nothing that Baton's 409 does not. It needs one more right, and blocks an uninstall |
| What names a Kubernetes cluster? | The UID of `kube-system` | A setting. Two clusters with its default would fence each other |
| How is a device's number kept from another tenant? | A read-only loop device over it, until its pod's folder has gone | A descriptor in the plug-in, which its upgrade would close. Kubelet's own loop device ends with the hot-plug pod, and the launcher keeps its device node |
| Who syncs a device before its fence? | A child process of the agent | A thread. One that waits for the agent's own device can't be killed, so after a crash it would keep the sockets from the next agent |
| Libraries | tonic with no features, over hyper; 450 lines over reqwest for Kubernetes. Five new crates, and no shared crate's features change | `kube` and `k8s-openapi`. By their manifests they turn on `log` in `tracing`, which the data path uses, and more in `tower`, `hyper-rustls` and `rustls`, and bring a second `jiff`. They were not built |

## Decision

[`attacher/plan.rs`](../crates/csi/src/attacher/plan.rs) has the six rules, as a pure function. Caches only say when to look: whatever fences, aborts or connects a launcher is planned again from uncached reads, made after the read of Baton.

[The model](../crates/csi/src/attacher/model/mod.rs) runs that function against pods, guests, KubeVirt's reports, and Baton's connections. A cache may lag in any one pod or kind, and one whole plan may land late.

| Story | States |
| --- | --- |
| One migration of two disks, with a late plan | 165,589 |
| A retry, a move straight back, and one onwards, abridged: two disks, or one and a late plan | 4,601 to 28,315 each |
| A restart during a migration | 56,663 |
| Hot-plugging beside a second VM, in each of three modes | 34,362 to 53,891 |
| Two pods and a VM that take turns, in each mode | 14,519 to 94,197 |

| Rule | Wrong variant | What the model finds | After states |
| --- | --- | --- | --- |
| 1 | An attachment for each disk | A stale write lands | 1,040 |
| 2 | One attachment for all nodes | A running pod is fenced | 916 |
| 3 | A closed connection is replaced | A launcher that has lost is offered the disks again | 7,320 |
| 4 | The cache is believed | A running guest is fenced | 85 |
| 4 | A connection ends with its VolumeAttachment | A running guest is fenced | 635 |
| 5 | A launcher is connected beside an ended one | The retry never gets its disks. Baton's own [guard](bugs/L402-a-retry-disk-by-disk.md) keeps the dead write out | 19,716 |
| 5 | Any source will do | A stale write lands | 5,796 |
| 5 | One refusal stops the other deletions | A connection stays for ever | 2,445 |
| 6 | No abort | A doomed process can't die | 1,307 |

A late call can still cost a VM its disks, and so a restart: a dead launcher's connection aborts the next attempt, or a deletion lands on a disk that has been plugged in again. In the model neither ever lets a stale write land.

## What went wrong

- **The design's six rules let a stale guest overwrite its disks.** The model found it on its first run. An idle source loses its disks to a target's write, the migration's last answer is lost, and KubeVirt keeps the source.
  That guest is fenced, but nothing kept it from migrating again, and the next target was connected as any other. Rule 5 now connects a target only while the disks rest on the VMI's node.
- **`ReadWriteOnce` disks were to end with their VolumeAttachments,** so a drain would have taken a hot-plugged one from its guest. A launcher's block device now follows the launcher, and a node's file system stays while a VM has it plugged in.
- **A missing PersistentVolume ended its node's connection,** in the first version. That was found by reading, and the model now has such a cache.
- **The attacher fences a launcher as soon as its pod has ended,** which can be before kubelet unpublishes its disks. So the plug-in's sync is too late, and only the agent's saves buffered writes.
- **Kubelet does not unstage a file system of which it sees another mount.** A test of hot-plugging waited for that in vain.
- **The model was first too large to run,** since connections' ids counted the calls before them. Ids that depend only on the connection made it small enough.
- **csi-sanity found that a `ReadWriteOncePod` volume could be published twice.** Three more of its specs failed in two early runs, each because a call to Baton got 503 for over 15 s.
  That cluster was in an emulated guest, on a machine with a load of 100, and the cause was not traced. The run for block devices that passed let the driver repeat a call for 120 s.
- **A watch's events were parsed whole,** so a tenant's deeply nested pod could have made the attacher list every pod, again and again.

Not built: group snapshots, health on claims, and a disk that joins at a destination.

## What a tester found

All of `make test-kubernetes` first ran at 2d836a9a, in 19 minutes on a very busy machine. Its 21 tests passed, and the four that need the sidecars were skipped.

Four claims then each passed through a dozen pods on two nodes, while a plug-in or a controller was killed every 8 s. They were ext4, xfs and both kinds of block device. No pod synced its write, and two in five were deleted by force. Each found its predecessor's.
One pod that returned to a fenced node never started, which was [H770](bugs/H770-a-pod-returns-to-a-fenced-node.md).

## The check before 0.4.0

One who had not written the driver ran all of it again. The machine's load was between 45 and 170 throughout, on 32 cores.

**The guide was followed on two emulated Debian 12 machines,** each with the package, systemd, containerd, kubelet and real nbd devices. The image came from the Containerfile, and the chart's pods ran as pods.
Each launcher had its own unprivileged libvirt. Its guest was a boot sector that counts on two disks and checks them, since a kernel would hardly boot under two emulators.

| Found | Why no test had |
| --- | --- |
| [H851](bugs/H851-a-launcher-does-not-know-the-agents-user.md): as the guide had it, no busy VM could migrate | Every test ran the agent as root |
| [H852](bugs/H852-a-dead-xfs-is-never-unpublished.md): a dead XFS kept its claim for ever | H770's test gets there only by chance, and then did |
| [H853](bugs/H853-a-growth-stops-the-devices-thread.md): a tenant could stop its host's attaching | Only Linux 6.1 had been tried |
| [L850](bugs/L850-an-old-kernel-revives-a-retired-device.md): a dead guest's write could land | That kernel refuses what older ones take |

A wrong guess: a disk that is unplugged and plugged in again seemed bound to meet its old device, which its pin keeps open. It gets a new generation, and so a new link.

The trials on those machines ran once each, on the code from before the four fixes, with `kubelet.conf` from the second row on.

| Trial | Result |
| --- | --- |
| Block, ext4 and xfs claims grown in use; a larger restore; a clone beside its source | Right sizes and contents |
| Three migrations of the busy guest | Each switched by libvirt's word alone, and the guest counted on |
| Every plug-in killed, and then `helm upgrade` to another tag of the same image | No error, and the same connections and devices. A pod's round of synced writes took 0.37 s at the median before, 0.40 and 0.41 s meanwhile, and at most 0.75, 0.56 and 1.24 s |
| A target that sends 32 large writes at once, and has its disk grown, while it is held | A neighbour's rounds took 0.37 s, and at most 2.4 s. A new claim was attached there meanwhile. The target was deleted in 8 s, and the guest counted on |
| A pod makes a device node for another's disk | It can't open it |
| A running node is put out of service, and later loses power and returns | Its pod got EIO after round 3,546. The heir had all of those, and so did a pod back on that node |
| The source's node loses power in mid-move | Open until the VM was deleted, and then aborted. The disks had 10,647; the last read before the cut was 10,645 |
| Statistics | Kubelet reported them for block, ext4 and xfs |

csi-sanity 5.7 ran there too, also before the fixes: 84 passed and none failed, for file systems and for block devices. It skipped 23 for what the driver does not offer, and has one pending itself.
Both of `make test`'s guests also passed by hand on Linux 6.12, after the fixes.

H770's test with kubelets fails on a build from before its fix, with the third pod pending, so it tests what it says. Its step in the guest was only read: without the fix that call gets "is not staged".

**The suite, from a fresh clone and a fresh install of its programs, on the release candidate accb0e27:** all 23 tests that need no sidecars passed, in a run of 29 minutes.
The machine's panic and overcommit settings, cgroups and loop devices were as before. The three tests with the official sidecars failed, and looking into that showed two faults of the harness:

- A sidecar exits when its controller is killed, as an earlier test does, and nothing started it again.
- The provisioner prefers `KUBECONFIG` to its option, so it had always run as an admin. The API server's audit log showed that.

With the first mended, the three passed after such a kill. With both, they passed under the chart's rights. Those runs had the second candidate, which adds T880's fix. The whole suite was not run again.
The audit logs show every right of the chart in use, but for `get` on three kinds that it may list anyway.

200 claims were bound and attached after 49.3, 49.3 and 49.1 s on that candidate, at a load of 36 to 46. One run before the fixes took 50.3 s, at about 70. An earlier debug build took 50.1 s, and 21 s with a controller manager that may make 500 calls a second.

| Hazard | Shown by |
| --- | --- |
| A retry meets a dead guest's write, or the old VolumeAttachments | `test_a_retry_has_devices_of_its_own…`, and L235's step on real devices |
| A hot-plug pod is replaced, or evicted | `test_plugged_disks_outlive_their_pods…` |
| A target with a held write can't die | `test_a_target_with_a_held_write_can_be_deleted`, and by hand on real devices |
| The last answer is lost | `test_a_migration_whose_last_answer_is_lost…` |
| An idle source has lost its disks, and KubeVirt keeps it | `test_a_source_that_has_lost_its_disks…` |
| The agent hears late, or never | `test_a_departure_counts…` and `test_a_departure_that_its_agent_has_missed…`; the second also by hand, as H851 |
| The source writes one disk, and a stale target another | `hold_a_write`, and the model's first wrong variant |
| Straight back | `test_an_idle_vm_moves_and_comes_straight_back` |
| Two nodes want one shared claim | `test_a_second_node_waits…` |
| A frozen node is out of service | `test_a_node_that_is_out_of_service_is_fenced`, and by hand |
| A buffered write at a detach | A step of `a_device_outlives_its_agent…` |
| A new disk at the destination, or during a migration | `test_a_target_gets_no_disk…` and `test_a_disk_is_plugged_in_only_after…` |
| Post-copy | `test_a_guest_writes_during_post_copy`. One that fails was not tried |
| A plug-in or the agent restarts | `test_io_goes_on_while_the_plug_ins_are_dead…`, `a_device_outlives_its_agent…`, and by hand |
| The source's node dies | Only by hand |
