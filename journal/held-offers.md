# Held offers: a destination writes only once its source has let go

## Status

Current. It replaces the opt-in hold of [L33](bugs/L33-a-guest-runs-twice.md), and ends that bug, L61 and [T29](bugs/T29-held-writes-need-a-controller.md).

## Problem

libvirt resumes a migration's source whenever the answer to its last call is lost, and Nova never starts a destination paused. The guest then runs twice. The destination's first write was the
switch, so the older copy took the disks and overwrote what the source had synced since (L33).

Version 18 had a hold, which was off by default. It was a flag in the catalog and in the destination's export, and only `switch` or `finish` lifted it. So held writes needed a controller (T29),
and a rebuilt catalog forgot the flag (L61): an agent that had lost its exports was given one with no hold.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| Version 18's hold, by default | Every move waits for a controller and for Nova's clean-up. Nine of the 17 tests of connections stalled when that was tried. |
| A watcher of libvirt that calls `switch` | It needs a controller. An event that comes late, after the source has resumed, loses data. |
| QEMU's file locks | A source that resumed, wrote and quit looks like one that migrated. |
| A yield that is final | A source that resumes is then without its disks, though no destination has written. |
| **A hold in the log, which the source's agent lifts** | One more commit, and three or four reads of the logs' state, before the claim. A move with no hold sends exactly what it did. |

Within the last there were three smaller choices.

| Question | Chosen | Against |
| --- | --- | --- |
| How does the source hear that a write waits? | The destination asks the lead every 100 ms, and after 3 s every second. Each time the target tells the source, by way of all three replicas. | A logged record would stay true after its client had gone. A source that polls costs every open migration a timer. |
| How does the source know the VM's disks? | Each offer lists them, with their generations. | An attachment's name can be used again, and a disk that was plugged in later is an export of its own. An agent that has lost its folder gets those back one at a time. |
| How does `switch` pass the hold? | A record of its own, `Switch`, which only a controller may send. | A log can't tell who sent a `Claim`. A `Yield` from the controller would leave a moment in which the hold is lifted unknown to a source that still writes. |

## Decision

The rules are at the top of [`proto/hold.rs`](../crates/proto/src/hold.rs), [`agent/departure.rs`](../crates/core/src/agent/departure.rs) and [`agent/arrival.rs`](../crates/core/src/agent/arrival.rs).
They were first checked in a small exhaustive model, with two disks, late messages and restarts. Sixteen variants of it were wrong, and each is now a test of the real agent against the real log's state. We planted each in the code, and its test failed.

| Wrong variant | Test |
| --- | --- |
| A yield outlives the source's next write | `a_write_after_a_yield_withdraws_the_offer_before_it_goes_to_any_disk` |
| Quiet counts from when the agent heard of the offer | `a_write_counts_though_the_agent_had_yet_to_hear_of_the_offer` |
| Only the lead is asked about writes | `a_write_or_a_trim_of_any_disk_keeps_the_hold` |
| A write that is in no log yet doesn't count | `nothing_is_asked_while_a_write_is_in_no_log_yet` |
| Quiet counts from libvirt's answer | `a_write_between_the_question_and_its_answer_voids_the_answer` |
| A yield counts only once it is committed | `a_yield_stops_writes_as_soon_as_it_is_sent` |
| `Yield` names no generation | `a_late_yield_or_withdrawal_does_nothing_to_the_next_migration` |
| `Yield` names no session | `a_yield_from_the_agents_last_run_is_refused` |
| A restarted agent writes before the lead has answered | `after_a_restart_no_disk_is_written_until_the_lead_has_said_whether_it_had_yielded` |
| A restarted agent takes a claimed lead for one with no offer | `after_a_restart_every_disk_refuses_writes_if_the_lead_has_been_claimed` |
| After a late withdrawal, each disk is left to its own fence | `after_a_withdrawal_that_came_too_late_every_disk_refuses_writes` |
| A dead client's write goes unless its hang-up was noticed | `a_write_whose_client_has_gone_is_dropped_between_the_lifting_and_the_release` |
| The destination tries, and leaves the hold to the log | `no_claim_or_write_leaves_before_the_hold_is_seen_to_be_lifted` |
| The destination claims all disks at once | `after_a_yield_the_lead_is_still_claimed_first` |
| After a yield the source's writes only wait | `an_abort_after_a_yield_leaves_the_source_its_disks` |
| Every log enforces the hold | `a_yield_on_the_lead_frees_every_disk_though_the_news_of_it_is_lost` |

Connections have two more rules. The end of the source's last one is refused, and finishes nothing, if the source has written since the offer and its libvirt has not said that the guest has migrated.
We refuse and don't abort, since an operator can still go either way. And a volume's second block device on a held destination begins a new migration, since the kernel's client outlives QEMU.

**What it removed.** No lines yet: it adds about 1,000, and version 18's hold stays, in about 20, until that version is shed. Three rules went: that an orchestrator must ask for a hold, that a held
write waits for a controller, and that only the destination remembers a hold.

## What went wrong

- L33's entry says that no fix is possible within Baton, since a good and a bad migration send the same requests. They do, but the source's agent can ask its hypervisor.
- The model gives the source one export. A real VM has one for each disk that was plugged in, and under Cinder that is every disk. So the source's state belongs to the offer, and not to an attachment.
- In the model, libvirt speaks only once every disk is offered. A real one may speak sooner, and a disk with no offer would not wait for the lead after a restart. So no `Yield` is sent until every log has shown the offer.
- A lead that refuses its owner has not always been claimed: after an abort it may have been unplugged. So the log says which generation came next, and any disk's log can tell of the abort.
- The simulator's destination at first wrote as soon as it started, so few became stale. A planted agent that ignored the logs' writes passed 100 seeds. Once the steps were steered, it failed 10 of 150.
  A yield that outlives a write fails 2 of those, and quiet that counts from libvirt's answer 1. Skipping the release fails none, and has only its own tests.
- We first inferred a finish unless the source said that the guest had stayed. A tester paused its agent for 2.5 s, and slowed its libvirt by 1.2 s: each lost an acknowledged write (L63). Silence and
  ignorance now refuse. The price is an operator's `finish` if a source dies in mid-move after it has written, or forgets a guest before it has yielded.
- That fix remembered libvirt only in memory, so an agent that restarted while the socket was missing said that it had no hypervisor (L65). A file now records any sign: a socket, an error
  other than its absence, or the folder of the guests' state. Being installed is no sign, since a host may have the package and run QEMU by hand. A libvirt at an address that the agent never tries stays unseen.
- The agent asked libvirt only about the lead's generation. If the guest had unplugged that disk, a good move stayed held (T34). It now asks about all of them.
- After a rebuild, the catalog showed a hold of version 18 as none, though the agent kept it (W100). The rebuild now takes it from the destination's exports.
