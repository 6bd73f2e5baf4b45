# Stop counting a replica that is away

## Status

Current. It needs version 19.

## Problem

A rebooted replica [waits for both others](bugs/L1-old-disks.md). With a hundred nodes one is often away, so an ordinary reboot held their shared VMs until an operator spoke.

## Options

| Option | Verdict |
| --- | --- |
| Trust the drives' flushes, as etcd and Ceph do | Loses a write with one old disk. Kept as a setting, off by default. |
| Demote the absent voter in one step | An exhaustive model of three replicas lost a write in ten moves. It is the planted bug `demotion-not-joint`. |
| **Demote it by joint consensus** | Chosen. Changes of members, and the doubt's rule for a silent demoted member, were there already. |
| Put an empty voter in its place | It would serve during the reboot too, but takes twice the changes, and its model lost writes. |
| Give the vote back whenever a survivor is down | The survivor returns, and clears an old disk that has forgotten the change. It is the planted bug `vote-returns-unasked`. |
| Give it back unasked if the survivor's own node answers from another disk | Built in 43571363, and undone. Without it, one old or empty disk stops a volume with every node up, until the command. With it, a write is lost if that disk was only out of its bay and returns, while the other survivor goes back in time and the third is away. That was safe before demotion. |

## Decision

**A shard counts how long each peer has been lost.** Its census already visits each degraded volume, so no volume has a timer for that. After 30 s the target asks the other survivor, which agrees if it has missed
the member for 15 s and is out of doubt. Without that question, one broken link would cost a volume its spare. Both must be whole. Demotions and promotions book turns 0.1 ms apart on their shard.

**A survivor that is gone for good passes its vote to the demoted member.** No quorum is left to commit that, and there are two cases.

- *The demotion is complete.* The other survivor is in every quorum. So its log has all that is committed, and every target since has had all of that log. It applies its log up to any change of members, and looks again.
  If there is none, it writes two entries in the next epoch, in which nobody can have led: one promotes the heir, and one demotes the survivor that is gone.
- *The configuration is still joint.* The outgoing member may have committed writes with the lost one. So the two that are left count votes by the old side alone, which meets every quorum that could be, and leave the joint configuration. The first case follows.

Only an operator says that a survivor is gone for good, with `baton node expel`. A node that has stopped is revoked, if the operator adds `--revoke`. One that runs with another disk, or has frozen the replica, stays a member, and only the replicas that volumes wait for are given up.

An expulsion is no word about a reboot. If the remaining survivor is in doubt, it still waits for `trust-disks`, or, beside a node that runs with another disk, [for `--accept-data-loss`](bugs/L155-an-expulsion-trusted-a-rebooted-survivor.md).

**An undrain ends once each replica has its vote back,** and a drain counts only voters (`plan::drain`). One test takes six nodes through a drain, a demotion, a reboot of all the rest, and the next drain.

**`trust_flushes` gives that word in advance.** The replica still asks first, so an old disk is found out whenever the others are up. It costs the 2 s in which a wait is confirmed.

**From version 21, no voter is demoted if all three trust flushes.** No reboot waits there, so a demotion would only add T176's wait. Heartbeats carry the setting, and each shard saves what it has heard, since the survivors may restart while the third is away.
A peer that has never been heard counts as not trusting. One node without the setting keeps demotion: after its reboot beside a dead peer, an expulsion loses nothing, where `trust-disks` might.

**A member that returns gets its vote back as soon as it follows the log.** It then has the same gaps as a voter that was away for 29 s, and each survivor has all that fills them. One that is short of room, or no longer placed, must still be current.
So must one whose demotion the target has not seen in this run. A replica that is built anew on a full node has the same role, and with a vote it took overwrites into the guests' room (H86's test).
Busy volumes skip the queue of turns. [One that can't flush](bugs/T165-a-dead-drive-keeps-its-vote.md) is demoted too.

**A controller that has just started takes an absence from the shards' reports,** after 4 s. So its restart no longer begins the grace time anew, and the catalog needs no clock.

## Measured

All on a machine that others were using. With a node away for a minute, eight volumes had each served a read and a write 1.1 to 2.3 s after one or all of the others had started again, in four runs on three and six nodes.

In one run of `storms/rack-demoted.toml` at half its load, all 40,000 replicas were demoted in 20 s, from 30 s after the kill. The median second's write p99 was about 23 ms meanwhile, and 14 ms in the ten seconds before. The worst were 49 and 33 ms.

With 600 agents at the full load, on a quiet machine, seconds' p99s were 1.9 to 4.1 ms from 30 to 52 s after the kill, and 1.4 to 3.1 in the ten seconds before.
Two runs whose host took CPU away were far worse: one had two seconds of 306 and 212 ms, and the other 9 to 106 ms. None of the three counted the demotions.
With a quarter of the nodes, volumes and load, and 60 agents, on cores of their own, the median second had 4.3 ms meanwhile and 4.3 before.

## What went wrong

- At first a target announced each change of votes to its hosts, and turns were 2 ms apart. With 600 agents on eight cores, which the failover alone had stalled for 25 s, the p99 then rose from 0.1 to 11 s. Both were changed, and the run above has 60 agents and more cores, so what either gained is not known. The runs above had turns of 4 ms, which [T46](bugs/T46-demotions-fall-behind.md) has since shortened.
- The first rule wanted the heir in another rack than the survivor. A volume that was being spread over racks then passed for ended. Now an heir that is apart is only preferred.
- A replica in doubt that had yet to apply the joint configuration never said whom it waited for, so it never heard of the expulsion (seed 213).
- A write-off waited for a target, which two voters can't have without the node. See [the rule that replaced it](letting-a-copy-go.md).
- The status and the command said that an expulsion loses no write, even beside a survivor that knew it was damaged (W116). Shards now report that, and the command then needs `--accept-data-loss`. Rot that nobody had found was [L210](bugs/L210-an-expulsion-beside-unfound-rot.md).
- A node that waited for a write-off counted as down, so `expel` revoked it with all its other drives. That write-off waited for a volume which the demoted member had never had.
  The command now writes the drive off, and gives up only what went with it. It needs `--accept-data-loss` unless each survivor is whole, on a node whose drives all work.
- That fix still went by whether the node was connected ([H91](bugs/H91-an-expulsion-revoked-a-running-node.md)).
- Seed 3039165 was listed as a replica's move that never ends (H90). It was a VM's move, held up by that same wait, which its shards named. The simulator's operator now acts as the command does, and every promise holds.
  The write-off could be approved unasked there, but the volume would need the command all the same, and the drive could then no longer return.
- Only a member that was still placed got its vote back, so one that returned during its own rebuild had none ([T44](bugs/T44-a-returned-replica-never-votes.md)).
- At first the vote came back only once the member had caught up. A large volume was exposed for that long.

## What a tester found

On real processes a node was away for 34 s, and a second was killed 0.5 to 3 s after its return. Drives also failed or hung for 36 s. Every read was right, beside clones, reverts and trims of sectors.
