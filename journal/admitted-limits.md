# The limits that 0.2.0 admitted

**Status:** not kept up since 0.3.0; [the known issues](../docs/KNOWN-ISSUES.md) say what is open now. By then 63 claims were fixed, in whole or in part, and 12 were gone. 17 had no fix, 26 broke no promise, and 35 were open.

## Problem

A review of 0.2.0 listed what its guides and journal admitted outside the known issues, the judges that had been loosened, the promises that had become weaker, and the documents that contradicted each other. A promise that a caveat breaks is still broken.

## Method

Each claim is *fixed*, or *gone* since an earlier change, or has *no fix*, or breaks *no promise*, or is *open* with an id. The verdicts are model-labelled.

A reviewer who had written none of the arguments attacked all 60, by reading, and refuted 19. Most had called a fix impossible when it was only costly. Those are now fixed or open. A second reviewer read the four arguments that this added, and refuted two.

## Verdicts

| Row | The limit | Verdict | Evidence |
| --- | --- | --- | --- |
| loss 1 | The end of a source's last connection counted as `finish` | Fixed | [L75](bugs/L75-the-end-of-a-connection-taken-for-finish.md): `the_end_of_a_written_sources_last_connection_lets_no_stale_copy_write` |
| loss 2a | A guest at both ends, in a migration begun at version 18 | No promise | P9 starts at version 19, since the logs of version 18 can't hold an offer, and 0.1.0 must be able to take over until then (U3). Version 18's own hold ends only at a call, so as a default it would stall every caller that follows 0.1.0's guide (U1). `--hold-writes` gives it to those who ask. LIMITS.md says what is at stake. |
| loss 2b | A guest at both ends, with `hold_writes: false` and a destination that is let run | No promise | That field is the caller's word that no stale copy will run, as P9 says. Without a hold, a stale copy's first write is the same request as a good one's, and A5 requires it to switch. Both recipes keep their word: `a_guest_does_not_run_twice_when_its_source_misses_the_end_of_its_migration`, `a_stale_copy_is_not_resumed_though_its_source_has_gone_on_and_ended_unseen`. |
| loss 3 | A block device keeps a dead guest's writes for a second attempt on the same connections | Fixed in part | [L234](bugs/L234-a-device-keeps-a-dead-guests-write.md), from version 20 on: `a_devices_write_from_a_failed_attempt_is_not_applied_when_the_next_attempt_succeeds`. [L235](bugs/L235-a-dead-guests-write-that-looks-new.md) stays open, where the source is not seen to write afterwards: `a_dead_guests_write_is_not_applied_though_it_came_after_the_sources_last`. |
| loss 4 | An old disk goes unnoticed beside a witness that is rolled back to 0.1.0 | No fix | The witness then runs 0.1.0's own binary, which drops the marks ([L71](bugs/L71-hearsay-hid-an-old-disk.md)). The one field that it keeps must hold the newer mark, or it would miss a disk whose copy ran elsewhere. A loss also needs a restored `runtime` (loss 7a), since a rebooted disk makes good its writes with no witness: `an_old_disk_that_no_witness_in_reach_can_tell_loses_nothing_when_the_agent_restarts`. |
| loss 5 | A very old disk beside an emptied peer, and a rebuilt catalog with no mark | Fixed | [L85](bugs/L85-an-old-disk-that-nobody-remembers.md), [L120](bugs/L120-a-rebuild-keeps-the-wrong-mark.md); `an_old_disk_that_nobody_remembers_begins_no_second_history`. |
| loss 6a | Two old disks, or one old and one destroyed, lose writes | No fix | A write is acknowledged by two disks, so that one node may be away. If both lose it, it exists nowhere. LIMITS.md says so. |
| loss 6b | That fork can go unnoticed | No fix | Rebooted disks wait for every other voter and pass its epoch, and any peer or catalog with a later mark condemns them on meeting. By reading, the fork goes unnoticed only if no machine that is left has saved such a mark. The disks then look as they would after a reboot, which must not stop a volume (N6). |
| loss 7a | A node is reverted with its `runtime` | Fixed | [L220](bugs/L220-a-restored-runtime-clears-an-old-disk.md); `a_restored_bookmark_is_void`. |
| loss 7b | A disk whose copy ran elsewhere | Gone, in part | [L35](bugs/L35-a-stale-bookmark.md); `a_bookmark_clears_no_disk_whose_copy_has_since_run_elsewhere`, `a_new_member_can_tell_a_disk_whose_copy_has_run_elsewhere`. The rest is loss 7d. |
| loss 7c | A node is reverted with its memory, or with the very files of its `runtime` | No fix | With its memory it is in every byte a node that was paused. With a copy from its last run written over the same files it is one that crashed, and with an earlier release's files one that is being upgraded. Beside a laggard, those must go on without the third node (B7, N6). Any peer or catalog with a later mark still condemns it. LIMITS.md says so. For an earlier release's files that is a choice: an upgraded node could doubt once. |
| loss 7d | A disk whose copy ran elsewhere, if an operator let the copy go on without a voter | No fix | The original and that voter have seen nothing of the copy, so they are in every byte two nodes whose processes were stopped. Those must go on without the third, and with no controller (B7, C9, N6). The third node or the catalog condemns the original once it is in reach. LIMITS.md says to remove `runtime` first. |
| loss 8 | `trust-disks` or `trust_flushes` on a disk that lost writes | No promise | N7 and D13 cover honest disks only. The write, or the change of owner, is then only on the absent node, so nothing in reach can restore it. By default the volume waits; the command states the risk and needs `--accept-data-loss`. The absent copy is kept if it returns: `a_replica_with_entries_that_were_given_up_is_set_aside_and_rebuilt`. |
| loss 9 | `node remove` does not ask a node that is down | Fixed | [L83](bugs/L83-a-down-node-is-not-asked.md); `a_node_that_is_down_is_not_removed_expelled_or_revoked_with_what_a_salvage_lacks`. |
| loss 10 | `cert revoke node` gives up a last copy unchecked | Fixed | [L82](bugs/L82-a-revocation-gives-up-last-copies.md), [L161](bugs/L161-a-revocation-trusted-an-empty-disk.md); `the_second_of_a_writes_two_copies_is_not_revoked_unasked`. |
| loss 11 | `node expel` beside a survivor with rot that nobody has found | Fixed | [L210](bugs/L210-an-expulsion-beside-unfound-rot.md), `a_survivor_calls_no_expulsion_harmless_before_it_has_read_all_of_its_copy`. No check can exclude rot that comes after the reading |
| loss 12 | A start cuts a log whose last frames read as zeros nine times, beside right labels | No fix | Those are the very answers of a drive whose log ends there, as at every ordinary start, so a start that doubted them could never go on. The node is then an old disk, which its bookmark or its peers find out, and one of those loses nothing (`a_disk_that_is_behind_its_bookmark_is_found_out_with_no_witness`, `an_old_disk_loses_nothing_while_the_other_holder_is_in_reach`). A loss needs both disks of a write to do so, which is loss 6 |
| loss 13a | A drain gives up blocks and pages that only read wrong for a time | Fixed | [L84](bugs/L84-a-drain-gives-up-blocks-that-read-wrong.md), `a_drain_waits_for_a_block_at_home_that_reads_wrong_for_a_time`, and its twins for the log and for a page |
| loss 13b | So does a replica's move | Gone | `no_block_is_lost_though_a_volume_moves_while_every_replica_reads_wrong` |
| loss 14a | A drive that still reads as zeros after the approval is labelled as blank | No promise | C21 protects a drive until its write-off, which needs a whole copy of each volume elsewhere, or `--accept-data-loss`. Before that it is left alone (`a_drive_that_reads_as_blank_at_a_start_is_not_labelled_and_is_taken_back`). Afterwards it gives the answers of a replacement, which C20 says must be used. A node whose data folder is lost too, and whose every drive reads as zeros, can't be told from a new one, and counts as one destroyed disk |
| loss 14b | `mounts` can't tell a missing bind mount | Gone | [L44](bugs/L44-a-partial-list.md). `a_bind_mount_of_a_folder_on_which_nothing_is_mounted_is_another_mount` now has both cases. It tests the reading of mounts, and no start. |
| loss 15 | Two of a volume's nodes each lose a drive while down, and it needs a salvage | No fix | Each lost drive may have held the end of its node's log, and so the two may have held both copies of an acknowledged write. With two drives, a log can leave a failing one without writing to it, so what is left can't show that this did not happen. To go on unasked could then serve stale data, against B5. B1 and B2 cover one destroyed copy, and C21 drives that return. Nothing is given up before an operator's salvage |
| loss 16a | A salvage lacks acknowledged writes | No fix | Those writes are only on the replicas that are out of reach. The salvage says so first and needs the flag (O5), and the old volume keeps them (D14). |
| loss 16b | A VM on the old volume is not stopped | No promise | D14 promises that the old volume keeps its owner and its writes, as `NAME.vID`. PROMISES.md says to stop that VM first. |
| loss 17a | A mirror of a volume onto itself undoes the guest's writes, with the default hold or the script | Gone in part | A mirror's data is old only if the source has written since `begin`, and its writes are then held: `a_write_or_a_trim_of_any_disk_keeps_the_hold`, `a_hold_outlasts_the_loss_of_the_catalog_and_of_the_destinations_folder`. Those use plain writes, and no real mirror. The script copies no volume: `a_migration_that_copies_storage_loses_no_write`. The reviewer adds that a mirror's held write still lands at `switch` or `finish`, so by hand it is as loss 17b. |
| loss 17b | The same by hand, with `hold_writes: false` | No fix | A mirror's writes come from the destination's QEMU, on the guest's own connection, so nothing tells them from a guest's. With no hold, the first must switch (A5), and each must be applied (B5). HYPERVISORS.md warns of it. |
| loss 17c | A host's own write to a destination's device moves the disks | No promise | The destination's first write is the switch (A5), and the kernel does not say who wrote. By default it moves them only from a source that has not written since `begin`, so no acknowledged write is lost by the move. |
| loss 18a | A late call with no `if_*` acts on whatever has the name | Fixed in part | From version 20, the deletion of a connection, a schedule or a standby takes `if_id`: [L271](bugs/L271-late-deletions-of-namesakes.md). A call that names nothing has no fix: on a connection that is still open, it is byte for byte a new call. |
| loss 18b | A held-up commit lands after a repeat and a deletion | Fixed | [W290](bugs/W290-a-held-up-creation-lands-late.md): `a_creation_that_is_held_up_through_its_repeat_and_a_deletion_makes_nothing`. The other three calls change a row that exists, whose stamp refuses a late commit. |
| loss 19a | A detach cuts off, after 1 s, writes that are throttled or still landing | Fixed | [L230](bugs/L230-a-detach-cuts-off-the-last-writes.md): `a_detach_lets_the_writes_before_an_orderly_disconnect_finish_but_does_not_wait_for_long`. It shows the throttled case. The wait for slow writes has no test in the project. |
| loss 19b | It cuts off those of a host that is silent, lands none for 1 s, or needs over 20 s | Fixed in part | [L270](bugs/L270-a-detach-ends-at-a-short-stall.md), `a_detach_outwaits_the_longest_stall_that_is_allowed`: a host that answers gets 20 s, whether or not writes land. The rest has no fix: a silent host can't be told from a dead one, nor one that needs longer from a hostile one, and a detach must fence those. None of these writes was acknowledged. |
| loss 20a | Backups build on a changed object | Fixed | [L79](bugs/L79-a-backup-built-on-damage.md): `damage_that_a_listing_or_a_reader_has_shown_or_nothing_rules_out_is_never_built_on`; [L94](bugs/L94-a-chain-built-on-damage.md): `a_backup_does_not_build_on_a_damaged_chain` |
| loss 20b | Up to 15 backups of a large VM build on rot that only reading shows | Open | [L233](bugs/L233-a-backup-builds-on-unread-rot.md), left by [decision](whole-backups.md): `a_large_vms_backup_restores_though_a_pack_has_rotted_unnoticed` |
| loss 20c | Data spoiled before a qcow2 backup's first read-back | Fixed | [L232](bugs/L232-a-sum-vouched-for-spoiled-data.md): `a_backup_that_is_spoiled_as_it_is_written_gets_no_name` |
| loss 21a | A rebuild forgets schedules and standbys | Fixed | [L81](bugs/L81-a-rebuild-forgets-schedules.md), from version 20; `schedules_and_standbys_of_the_last_release_outlast_the_catalog_once_finalised`. |
| loss 21b | The same before version 20 is finalised | Open | [L81](bugs/L81-a-rebuild-forgets-schedules.md) stays a known issue: a node of 0.2.0 has no message that stores them. `status` now tells with no worker running: `before_finalising_an_old_schedule_prunes_nothing_and_what_is_forgotten_is_told`. |
| loss 22a | "Until you finalise, don't salvage a volume" | No promise | Nothing is lost: at version 18 the call gets 409 before it changes anything, and names both ways on. `upgrade/deletions.rs` checks the refusal, and RECOVERY.md now says it. |
| loss 22b | A rebuild gets 409 until a controller is rolled back | Fixed | The way round it failed, and now works: [H100](bugs/H100-no-rebuild-before-finalising.md); `a_catalog_that_is_lost_once_the_nodes_are_upgraded_is_rebuilt_before_finalising`. The 409 stays at version 18, as an upgrade step that the changelog lists (U1). |
| answer 1a | A restored controller believes one stale node | Fixed | [W5](bugs/W5-old-catalog-closes-disks.md); `an_old_catalog_that_one_stale_node_vouches_for_answers_no_call`, `a_controller_whose_files_are_restored_with_no_reboot_finds_that_out_by_itself`. |
| answer 1b | The same if most nodes are stale, as after a power cut within a minute of the backup | Open | [W280](bugs/W280-an-old-catalog-that-most-nodes-vouch-for.md); `a_catalog_from_just_before_a_power_cut_answers_no_call`. |
| answer 2a | A rebuild that expels a node beside an old disk loses a change of members | Fixed | [K23](bugs/K23-a-rebuild-undoes-a-revocation.md), [K31](bugs/K31-an-old-controller-makes-an-old-disk-sure.md); `a_revocation_outlasts_an_old_disk_since_no_rebuild_expels_its_last_witness_unasked`, `a_controller_and_a_node_that_are_restored_together_let_no_rebuild_undo_a_revocation_unasked`. The simulator combines both faults: `no_confirmed_change_is_lost_to_an_old_disk_and_an_expulsion`. |
| answer 2b | The replaced catalog and the expelled node still run | Open | [K30](bugs/K30-a-replaced-catalog-and-an-old-disk.md); `a_replaced_catalog_confirms_nothing_by_an_expelled_node_and_an_old_disk`. |
| answer 3a | EIO after 30 s while whole drives are out | Fixed | [W270](bugs/W270-eio-in-a-long-outage-of-drives.md), `a_read_waits_out_a_long_outage_of_a_drive_on_every_node` |
| answer 3b | EIO after 30 s for a block or page that a working drive fails to read, or whose outage the target can't see | Open | [W271](bugs/W271-eio-for-a-sector-that-recovers.md), `a_read_waits_for_drives_that_take_writes_and_fail_reads_for_long` |
| answer 3c | An unreadable page costs blocks that other replicas have | Gone | [W15](bugs/W15-eio-beside-a-good-copy.md), `one_block_that_is_bad_on_the_other_replicas_does_not_cost_all_of_an_unreadable_page` |
| answer 4a | ENOSPC beside one full node and one away for 3 s | Open | [W319](bugs/W319-enospc-while-a-replica-is-away.md), `a_write_beside_one_full_node_waits_for_a_replica_with_room_that_is_away` |
| answer 4b | ENOSPC for an overwrite that waited 5 s | Fixed | [W317](bugs/W317-an-overwrite-gets-anothers-refusal.md) |
| answer 4c | ENOSPC on cramped nodes, of unverified cause | Open | Which cause that run met can't be known. Testers found [W395](bugs/W395-slow-flushes-refuse-an-overwrite.md) and [W396](bugs/W396-a-burst-exhausts-all-nodes.md), which are fixed. [W319](bugs/W319-enospc-while-a-replica-is-away.md) and [W397](bugs/W397-a-burst-exhausts-the-followers.md) are open. |
| answer 5 | Cinder calls an extension failed that then happens | Fixed | [W291](bugs/W291-a-failed-extension-happens-later.md): `test_an_extension_is_not_called_failed_while_it_may_yet_happen` |
| answer 6a | At version 18, `status` says that a healthy volume has no majority | Fixed | [W296](bugs/W296-no-majority-before-finalising.md): `a_leftover_replica_makes_no_volume_unavailable_in_version_18_either` |
| answer 6b | A 0.1.0 controller answers 200 to a `begin` that it then aborts | No fix | Both sides of that race run in the released binary. Later controllers don't have it, at any version: `no_repeat_begins_a_migration_that_the_reconciler_is_giving_up`. |
| answer 7 | A late `begin` is carried out after an abort | Fixed | [W294](bugs/W294-a-late-beginning-after-an-abort.md), from version 20 on, for a call with `if_revision`: `a_beginning_that_arrives_after_another_migration_was_aborted_does_nothing`. Without it, the call is byte for byte a new try (U1). |
| answer 8 | Lists show the source and `open`, marked `unconfirmed` | No promise | The item says that it may have switched since, which is true and is all that can be known. A10 is about a `GET` of one, which gets 503. Refusing the page would let one volume hide every VM. API.md now tells of the field. Test: `a_list_does_not_vouch_for_a_vm_whose_switch_it_cannot_look_into`. |
| answer 9a | `can-stop` may tell two callers yes | No promise | It is a query, and each answer is true when given. No answer could cover a stop that comes later, whether by a script or by a crash. `can-stop n1 n4` asks about both, and `drain` reserves: of two that conflict, one is refused. |
| answer 9b | A replaced leader may move a replica to a removed node | Gone, by reading | Every move and creation commits only while its new nodes' rows say that they stay (`Stakes::check_staying`). `a_controller_that_has_yet_to_hear_of_a_nodes_removal_places_no_volume_on_it` shows that check for a creation; that a move makes the same call was read. |
| answer 10 | A wrong block passes its checksum one time in 2^31 | Open | [W340](bugs/W340-a-wrong-block-passes-by-chance.md), `no_block_passes_for_another_by_chance` |
| answer 11 | A Cinder upload loses its export at an unshelve | Fixed | [W292](bugs/W292-an-unshelve-cuts-an-upload-off.md): `test_an_upload_keeps_its_export_though_its_shelved_server_returns_on_another_host` |
| security 1a | A hostile destination takes a disk though the migration is aborted | Fixed | [K22](bugs/K22-a-destination-takes-a-disk.md), from version 20 on: `an_abort_leaves_the_source_a_disk_that_the_destination_claimed_out_of_turn` |
| security 1b | The same at version 18 or 19 | No fix | A released node takes such a claim, and may be any volume's target until the cluster is finalised (U3). K22 stays among the known issues: `an_abort_leaves_the_source_its_disks_in_version_19_too`. |
| security 2 | A hostile host overloads a node, stops its own volume, uses up its snapshots, or holds up finalising | Fixed in part | [K55](bugs/K55-a-held-destination-halts-a-volume.md), `a_destination_that_is_held_cannot_stop_the_sources_disks_by_lying`. A host that owns a volume or may claim it can still halt it until its node restarts, but could overwrite it anyway. The rest keeps to X2, which promises that a host reaches only what is granted, can't write once fenced, and poses as nobody; revoking the host ends it. U3 requires finalising to wait for a member that says it is older. Overload may break D30 for other hosts: [K66](bugs/K66-a-host-floods-a-shard.md). |
| security 3a | A revoked or replaced member is believed by those who are cut off | No fix | A member that hears from nobody who knows can't tell. It could only stop serving when it is out of touch, which C8 and C9 forbid. One honest peer is enough, and a log refuses a replaced host once its successor has opened it: `nodes_that_are_cut_off_from_all_who_know_do_not_serve_a_replaced_host`. |
| security 3b | A revoked controller keeps its members for up to 8 minutes | Fixed | [K40](bugs/K40-a-revoked-gateway-withholds-the-news.md); `a_member_leaves_a_revoked_gateway_soon_after_a_peer_has_shown_it_the_revocation`. A member with no informed peer, such as a host with no disk, still waits for its next visit. |
| security 4 | A thief with the authority's key and a controller's address plants a successor | Open | [K42](bugs/K42-a-revoked-controller-plants-an-authority.md); `the_authoritys_key_alone_plants_no_successor_in_a_member`. |
| security 5a | An unknown key with a higher serial is let in and reported | Open | [K41](bugs/K41-a-revoked-controller-returns-under-another-name.md); `a_revoked_controller_does_not_get_back_in_under_another_name`. |
| security 5b | Members accept expired certificates | No promise | X6 and C8 promise just that. A member that has never joined is barred: `expiry_bars_a_member_that_has_never_joined`. |
| security 5c | A join token can last twice its life | Fixed | [K43](bugs/K43-a-restart-renews-a-join-token.md); `a_restart_with_the_clock_set_back_gives_an_invitation_no_time_back`. |
| security 5d | It gains the time for which no controller ran, if the clock is set back by as much | Open in part | [K44](bugs/K44-a-token-gains-an-outage.md) is fixed from version 20. After a reboot it is [K60](bugs/K60-a-token-gains-a-reboot.md). |
| security 6a | A node that reports 2^47 has later numbers ignored | No promise | Only a hostile node reports that, and nodes are trusted until revoked: it could as well forge data. A revoked one is not followed ([K5](bugs/K5-revoked-node-and-a-starting-controller.md)). |
| security 6b | No member can be revoked while the catalog is old | No promise | O6 promises 503 for calls meanwhile, so no revocation is confirmed and then ignored. No host can hold the rebuild up ([K10](bugs/K10-unbounded-answers-of-hosts.md)), and `catalog rebuild --expel` shuts a node out. |
| security 7a | Any guest's QEMU opens any export of its host | No promise | X7 gives the exports to `socket_group` as a whole. A guest reaches only its disks (X1), unless it first takes over QEMU, which is then one of that group's users. |
| security 7b | An agent with devices is as good as root; workers hold an admin token; no encryption at rest | No promise | None lets anyone do more than ACCESS.md allows them. The kernel gives out devices only with those capabilities. Only D22 and D26 promise encryption. |
| security 7c | Metrics are open | Open | [K50](bugs/K50-metrics-need-no-token.md), against X1: `metrics_name_no_vm_to_a_caller_with_no_token`. A documented scrape is byte for byte a stranger's, so any fix breaks U1. |
| stall 1a | Targets left nodes that were starved by turns, some twice | Fixed | [T47](bugs/T47-a-shortage-that-goes-round.md): `no_target_moves_twice_while_a_shortage_of_cpu_goes_slowly_round_the_racks` and `pauses_that_go_round_move_only_the_first_racks_targets`. The hundred nodes were not run again, so the 1,414 verdicts stay unchecked. |
| stall 1b | They still do if each node holds up requests for 3 s | Open | [T88](bugs/T88-a-harsh-shortage-still-moves-targets.md): `a_harsh_shortage_that_goes_round_moves_only_the_first_racks_targets`. To wait longer stalled writes for 31 s. |
| stall 1c | PERFORMANCE.md called them all slow nodes, and left out the second moves | Fixed | Its table now has both counts, and gives no cause. |
| stall 2a | Waits of 17.9 to 133 s counted as no violation | No promise | B7 counts from when a request is sent, and the checker found none of those over 10 s. The rest of each wait was in a load generator that offered more than the machines carried, and such a queue grows without bound on any system. The cause of the 133 s was never separated, and those machines were not run again. |
| stall 2b | Requests that were sent wait over 10 s for want of CPU | Open | [T41](bugs/T41-half-the-cpu-at-the-peak.md) is fixed: `nodes_that_lose_half_of_their_cpu_at_their_peak_keep_every_queue_moving`. [T39](bugs/T39-a-storm-without-cpu.md) and [T17](bugs/T17-a-backlog-of-long-writes.md) are open, each with a marked test. |
| stall 3a | Held writes wait after the agent's restart, though libvirt can tell | Fixed | [T45](bugs/T45-a-restart-leaves-writes-held.md): `a_departure_is_found_by_an_agent_that_asks_libvirt_before_it_has_its_exports` |
| stall 3b | They wait with no libvirt, a dead source, or a libvirt that has forgotten | Open | [T120](bugs/T120-a-hold-with-no-word-from-the-source.md): `a_busy_guests_destination_needs_no_call_though_its_source_has_no_libvirt`; T45: `a_guest_writes_though_libvirt_forgot_it_while_its_agent_had_no_connection`. Each file shows that the wait guards a write. |
| stall 4 | Under libvirt before 9.2, an agent's restart pauses guests | Open | [H302](bugs/H302-an-agents-restart-pauses-guests.md): `a_guest_is_not_paused_by_a_restart_of_its_agent` |
| stall 5 | Demotions take up to 48 s beyond the 30 | Fixed | [T46](bugs/T46-demotions-fall-behind.md): 12,000 begin within 1.2 s. `hundreds_of_volumes_go_on_after_a_reboot_beside_a_long_absent_node`. |
| stall 6 | A log's drive dies beside a reboot: up to 21 s | Gone | The log goes on on another drive, and the stall is at most 125 ms in `a_reboot_beside_a_log_on_a_dead_drive_waits_for_no_write_off`. The simulator's excuse is deleted. A node with no other drive that has room can't flush, and counts as away. The test demands 2 s. |
| stall 7 | A node that can't flush holds a volume against `trust-disks` | Open | [T126](bugs/T126-the-longest-log-cannot-flush.md), `a_reboot_ends_though_the_longest_log_is_on_a_node_that_cannot_flush`. To pass over that node lost a write ([L57](bugs/L57-a-word-waives-a-slow-node.md)), but the others could fetch its entries. |
| stall 8a | A node that lacks a drive at its start stays down until each of its volumes is whole elsewhere | Open | [H380](bugs/H380-one-volume-keeps-a-node-down.md), `a_node_with_an_emptied_drive_heals_those_of_its_volumes_that_are_whole_elsewhere` |
| stall 8b | A node's only drive is waited for without end | Fixed | Its replicas were never rebuilt: [H284](bugs/H284-a-dead-only-drive-is-never-rebuilt.md), `a_replica_on_a_node_whose_only_drive_hangs_is_rebuilt_after_the_grace_time` |
| stall 8c | So is a drive that hangs in a start | Open | [H381](bugs/H381-a-hung-drive-stops-a-start.md), `a_start_goes_on_without_a_drive_that_hangs` |
| stall 9 | Copies with over 256 flaws that could mend each other wait, as do any at version 18 | Open | [H280](bugs/H280-too-many-flaws-to-compare.md), `two_replicas_stand_in_together_though_one_has_hundreds_of_damaged_extents` |
| stall 10a | Rebooted nodes wait for a rebuild if the catalog is lost | No promise | They wait for an absent voter, which guards a write and is a known issue. Only the operator's override needs the rebuild, as every call does (O6). `a_controller_that_has_lost_its_catalog_does_not_say_that_nothing_waits` goes through both steps to a served read. |
| stall 10b | A founder that ran for under 2 s after a reboot waits | No fix | Nobody heard of that run, so nothing but a clock could show that it came before the creation. The node is as it would be had it voted for the volume and then lost that in a reboot. It is the listed wait of a reboot beside an absent node. |
| stall 11 | A clone waits for `grace_s` if a move's three destinations die | Fixed | [T116](bugs/T116-a-clone-knew-only-dead-destinations.md); `no_clone_is_made_that_would_know_only_the_empty_destinations_of_a_move`. No guest waits; the call gets 503 meanwhile. |
| stall 12 | A panic in the store or a command ends the node; a replica that keeps panicking pauses up to 10 s | No promise | Any panic would itself break C22, and none is known; this is only what follows one. A store that has panicked may be half changed, so to go on could answer wrongly, while an exit costs one failover (`a_panic_in_the_store_ends_the_node`). The pause is one replica's, and its volume stalls for under 0.5 s (`a_volume_goes_on_without_a_replica_that_panics_whenever_it_starts`) |
| stall 13a | A lost vote on slow drives costs a whole election | Gone | `a_target_is_replaced_in_time_though_every_disk_is_slow_and_a_vote_is_lost` loses the request or the vote, with drives 300 to 900 ms late, and demands 10 s. |
| stall 13b | An election on slow drives fails because its candidate does | Open | [T26](bugs/T26-a-slow-transfer-and-a-second-fault.md): `a_slow_transfer_ends_in_time_though_the_successor_dies_at_its_very_end` |
| stall 13c | Slow allocation outlasts the log | Open | Writes that need no new space go on: `writes_go_on_while_the_allocating_threads_do_not_run_at_all`. The others can't be flushed faster than the file system gives space, which is 27 MiB/s at 300 ms a slab. That is a drive that carries less than its load, and is listed as [T8](bugs/T8-drives-that-carry-a-quarter.md). T8's marked tests slow the writes, and not the allocation. |
| stall 13d | Reads push out each other's patches | Fixed | [T140](bugs/T140-reads-push-out-each-others-patches.md): `reads_at_once_do_not_push_out_each_others_patches_for_those_that_have_served` |
| stall 14a | A pause of 120 to 400 ms moves a node's targets | No promise | B10 forbids a second replacement, and epochs that rise with hosts' reports or after the fault. A pause can't be told from a death, and costs one replacement: `a_paused_target_is_replaced_once_and_wakes_to_serve_nothing`. Pauses that go round cost no more (`pauses_that_go_round_move_only_the_first_racks_targets`). |
| stall 14b | A node that is far only from its hosts passes for healthy | No promise | C19 is broken by a wait of 10 s or by repeated moves. `a_node_that_is_far_only_from_its_hosts_serves_them_in_time` shows neither, with round trips of up to 0.5 s. Its volumes are slower, as LIMITS.md says. To move targets on hosts' word is what B10 forbids. |
| stall 15a | A drive dies when the others have few slabs | Open | [T15](bugs/T15-a-failing-drive-on-every-full-node.md), `a_nearly_full_node_goes_on_committing_beside_a_drive_that_fails_every_write` |
| stall 15b | A write-off logs its writes again behind a flood | Open | [H283](bugs/H283-a-write-off-behind-a-flood.md), `a_write_off_behind_more_records_than_there_is_room_for_is_still_committed` |
| stall 15c | `baton up` waits in vain for a replaced member | Fixed | [H281](bugs/H281-up-after-a-replacement.md), `a_local_cluster_comes_up_again_without_a_member_that_has_been_replaced` |
| stall 16a | A full node's reserve does no good on Btrfs | Fixed | [H282](bugs/H282-no-reserve-on-btrfs.md), `reserved_room_can_be_overwritten_on_a_full_btrfs` |
| stall 16b | Nor on ZFS, after a snapshot of the file system, or in files that an earlier release made | Open in part | An earlier release's files: [H382](bugs/H382-old-files-on-a-full-btrfs.md), `an_earlier_releases_files_can_be_overwritten_on_a_full_btrfs`. The rest has no fix: each write there needs fresh room, which another program can take and none can reserve. Nothing is acknowledged meanwhile |
| stall 17a | A stalled hypervisor's other disk is closed | Fixed | [H233](bugs/H233-a-stalled-hypervisor-loses-its-disks.md): `a_hypervisor_that_stalls_with_replies_unread_keeps_all_of_its_disks` |
| stall 17b | A slow host is cut off up to four times a minute | Open | Its agent asks again, so a VM sees only a wait. That is [T5](bugs/T5-a-hosts-narrow-link.md): `a_host_whose_link_is_very_small_and_far_keeps_p4_with_a_path_cut`. The cut itself keeps N19. |
| judge 1 | The simulator's operator ends any named wait | Fixed | It acts only where the stores show that the sure voters in reach are no majority ([strict judges](strict-judges.md)). `a_doubt_that_waits_though_no_voter_is_away_is_caught`, `a_doubt_that_should_have_ended_before_a_voter_went_away_is_caught`. |
| judge 2 | A deletion that comes back is excused too easily | Fixed | [H96](bugs/H96-a-deletion-lost-with-two-disks.md). Only the loss of every disk that got it is excused. `a_deletion_that_no_spare_is_told_of_is_caught`, `a_deletion_that_lacks_its_log_is_caught_though_two_members_are_lost`. |
| judge 3 | No old disk beside an expulsion | Fixed | Every seed combines them, since [K23](bugs/K23-a-rebuild-undoes-a-revocation.md). `no_confirmed_change_is_lost_to_an_old_disk_and_an_expulsion`, `a_rebuild_that_expels_a_node_beside_an_old_roster_is_caught`. With a replaced catalog that runs on, it found [K30](bugs/K30-a-replaced-catalog-and-an-old-disk.md). |
| judge 4 | The check excused a held destination's wait until `switch` | Fixed | It now excuses only writes, and reads behind 2 MiB of them. It does so only if the record shows the source writing since `begin`, and only until the call is sent and has a controller, as [T120](bugs/T120-a-hold-with-no-word-from-the-source.md) requires. Doctored records: `test_a_held_write_may_wait_only_for_its_call`, `test_a_slow_call_excuses_a_held_write_only_while_it_has_no_controller`, `test_a_hold_excuses_no_write_if_the_source_has_not_written`, `test_a_hold_excuses_only_those_reads_that_lie_behind_a_backlog`. |
| judge 5 | The test of demotions was cut to 5,000 | Fixed | [T46](bugs/T46-demotions-fall-behind.md). The test that was cut, `the_changes_for_a_whole_rack_are_spread_over_less_than_two_seconds`, has 12,000 again, in 2 s and not 28. |
| judge 6 | `rack-lost-when-full.toml` got twice the room | Fixed | It has its first sizes again. It passed one run at those, and is no part of `make test`. |
| judge 7 | The store's wide model repairs while it waits | Fixed | Only a row with a bad page, or a bad block that it must copy, may wait for repair. `a_merge_that_waits_for_a_repair_that_it_does_not_need_is_caught` |
| judge 8 | Any earlier absence excuses a demotion | Fixed | The absence must be the present one, and a lost disk must be lost when the removal is proposed. `a_demotion_for_an_absence_that_is_over_is_caught`. That found [T127](bugs/T127-a-new-target-removes-a-sound-voter.md), which is open, and has a named excuse; and [T128](bugs/T128-a-demotion-that-nobody-seconded.md), which is fixed. |
| judge 9 | An old disk need not be found out after a catalog's loss | Fixed | That holds only if neither a peer nor the rebuilt catalog has a later mark, and then nothing can tell it. `an_old_disk_that_its_peers_let_pass_is_caught_though_the_catalog_is_lost`. |
| judge 10 | A remnant may refuse reads by extent | Fixed | The read must have a damaged block, or its extent a gap, which may hide a later version of any block. `a_remnant_that_refuses_a_rotten_blocks_neighbours_is_caught` |
| judge 11 | Bounds on a lost drive's cost, and on the page's size | No promise | No promise bounds either. The tests still demand that every block comes back. `an_emptied_drive_with_a_log_costs_…` allows no more than the drive held, and one element for each volume still fails the page's test. |
| judge 12a | W66's test needs the successor to have opened the volume | No fix | Nodes that are cut off from all who know see just what they would with no join, and must then serve with no controller (C9). Refusing them would break that, and a join that waited for every volume could not shut a host out during an outage. Once the successor has opened the volume, its log fences the old host, so two never write. SECURITY.md states the limit. |
| judge 12b | A remnant's test uses a full copy | No promise | The controller keeps the origin while a remnant reports unfilled extents, whatever the kind of clone, and that test shows it. `a_remnant_keeps_its_base_and_is_unfilled_for_as_long_as_that_is` shows that a shared base reports them. |
| judge 13 | Tests of partial rebuilds and of the old salvage were deleted | Gone | So are those features. `a_vm_keeps_a_disk_whose_nodes_are_away_and_moves_with_it_afterwards` demands that such a rebuild is refused, and `a_majority_that_is_cut_off_with_its_vm_keeps_its_writes_beside_the_salvaged_volume` that the two volumes never mix. |
| judge 14 | The benchmark's 10 s leave out the VM's queue | No promise | B7 counts from when a request is sent, and so does the checker. A request that a VM has not sent is unknown to Baton, and under an open load above capacity that queue grows without bound on any system. The reports' latencies and stalls include it. `only_a_fault_that_leaves_no_majority_in_reach_excuses_a_stall` has the doctored histories. |
| document 1 | "No open bug is known to lose data or give a wrong answer" | Fixed | The README and the known issues list each one that does. |
| document 2 | "Each was traced" | Fixed | The three seeds are H98 and H101. TESTING.md now says that longer sweeps still find bugs. |
| document 3, 4 | Limits that broke a promise were not among the known issues | Fixed in part | Each open row has an id. Loss 7c and 7d have none, and are among the known issues' losses that can't be ruled out. Security 3a is in ACCESS.md. |
| document 5 | "One old disk loses nothing" | Fixed | PROMISES.md links to its exceptions, which loss 4 to 8 settle. |
| document 6 | `trust-disks` "lets all of them go on" | Open | H101 is fixed. What is left is stall 7. |
| document 7 | "Kept every promise", beside waits of 66 s | Fixed | The README gives those waits, and the targets that moved twice. |
| document 8 | The limits sent the reader to a file that is not kept up | Fixed | A reviewer read that file for ways to lose data. The six that no guide stated are now in the guides. |
| document 9 | Three entries called mended bugs open | Fixed | Each says what became of its bug. |
| weaker 1, 2; contradiction 2 | A first write may wait for a call, and so for a controller | Open | [T120](bugs/T120-a-hold-with-no-word-from-the-source.md), T45 and [H260](bugs/H260-a-fence-with-no-verdict.md). The stronger statement and P9 can't both hold. |
| weaker 3 | A volume needs both of the others until a demoted replica has caught up | Open | [T176](bugs/T176-a-demoted-replica-that-missed-nothing.md). The volume waits even if that replica has missed no write, where 0.1.0 went on. |
| weaker 4, 6, 7, 15 | A rebuild needs every node; a salvaged volume can't be reverted to older snapshots; deletions and revocations need a majority; an upgrade may have to pass through an earlier release | No promise | D15 asks for every node, and a volume's quorum may lie on the absent ones. D14 leaves snapshots with the old volume. D17 and D27 ask for the majorities, and the changelog now lists both. No release has raised `OLDEST`, and VERSIONS.md now forbids it. |
| weaker 5 | A rebuild recovers less | Fixed in part | Schedules and standbys: loss 21. Disks' marks: loss 5. Nodes' modes are recovered. |
| weaker 8 | 120 ms of silence replace a target, where it was 250 | No promise | Neither figure promised that a shorter pause is waited out: see stall 14a. The shorter time does not make a glitch move targets: `a_long_calm_does_not_let_a_short_glitch_of_everything_change_a_target` and `cutting_off_all_hosts_for_three_seconds_changes_no_target`. |
| weaker 9a, contradiction 8a | Full nodes refuse some trims that end within a block | Open | [W315](bugs/W315-a-trim-of-sectors-needs-room.md), `trims_of_sectors_that_a_full_follower_lacks_succeed_without_snapshots` |
| weaker 9b | A clone or a revert gets 507 at 87% | No promise | D10 asks for it: a copy must not take the guests' room. |
| weaker 10; contradiction 9 | The deletion of a source's last connection may get 503 or 409 | Open | [H143](bugs/H143-a-source-dies-in-a-migration.md): `test_a_source_that_has_died_in_a_migration_is_detached`; [H145](bugs/H145-a-hold-outlasts-novas-deletion.md). OPENSTACK.md now names the exception in both places. |
| weaker 11 | An import's format is "never from its contents" | Gone | The words are back in OPERATIONS.md, and were always true: `a_raw_image_that_begins_like_a_qcow2_one_is_imported_as_it_is` |
| weaker 12a | B7 needs enough bandwidth | No fix | If guests have sent more than the links or drives carry in 10 s, the last request can't be flushed in time. NBD has no error that a guest retries, so a refusal would break its file system. Waits beyond that arithmetic are open as T5 to T8, whose files give the bare link's or drive's time. |
| weaker 12b | B7 needs every voter just after a reboot | No fix | [L1](bugs/L1-old-disks.md). Let a write be on A and B alone, and let A reboot with an old disk while B is away. A and C then see just what they would had there been no such write. To serve in that harmless case is to lose the write in this one. |
| weaker 12c | T41 and T43 | Fixed | `nodes_that_lose_half_of_their_cpu_at_their_peak_keep_every_queue_moving` and `a_write_is_answered_though_a_full_node_writes_off_a_drive_as_a_follower_stalls` |
| weaker 12d | T39 | Open | [T39](bugs/T39-a-storm-without-cpu.md): `a_glitch_of_every_host_in_a_fleet_that_is_short_of_cpu_only_slows_it` |
| weaker 13 | Exceptions for memory, for a copy that ran elsewhere, and for revoking | Fixed, in part | Revoking is checked (loss 10), and a copy that ran elsewhere is found out (loss 7b). A machine that goes back with its memory has no fix (loss 7c). |
| weaker 14 | An abort leaves ownership with the source | Fixed | As security 1 |
| contradiction 1 | The older copy "writes nothing", yet both recipes ask for no hold | Gone | In both recipes it never runs: see loss 2b. By default it is held: `a_guest_that_runs_at_both_ends_loses_nothing_and_runs_on`. L235 is the one open bug against it. |
| contradiction 3, 4 | Deletions and losses that the known issues left out | Fixed | [H96](bugs/H96-a-deletion-lost-with-two-disks.md), and document 1 and 3. |
| contradiction 5 | The catalog "needs no backup", yet schedules do | Fixed | From version 20 (loss 21). |
| contradiction 6 | An expelled node's name can, and can't, be used again | Fixed | The guide meant `catalog rebuild --expel`, and the help `node expel --revoke`. ACCESS.md now says "but not revoked". |
| contradiction 7 | Revoked "for good", yet believed by a member that is cut off | No fix | As security 3a. |
| contradiction 8b | Full nodes refuse some overwrites | Open in part | [W317](bugs/W317-an-overwrite-gets-anothers-refusal.md) is fixed. With only the logs' reserve left, an overwrite would take the room that trims need: [W397](bugs/W397-a-burst-exhausts-the-followers.md). |
| contradiction 10 | RECOVERY.md does not warn of a salvage before finalising | Fixed | It does now. The salvage is refused, so it blocks no rollback (loss 22a). |
| contradiction 11 | An error comes "only where waiting can't help", yet EIO comes after 30 s | Open | True now for an outage of whole drives ([W270](bugs/W270-eio-in-a-long-outage-of-drives.md)). The rest is [W271](bugs/W271-eio-for-a-sector-that-recovers.md) |
| contradiction 12 | A hung drive costs "up to 5 s", yet a node's only drive is waited for without end | Gone | The node waits, and its volumes don't: `volumes_wait_under_five_seconds_for_a_nodes_only_drive_that_hangs`. They are now rebuilt too ([H284](bugs/H284-a-dead-only-drive-is-never-rebuilt.md)) |
| contradiction 13 | "Each backup restores by itself" | Open | As loss 20: only L233 is left |
| contradiction 14 | The guides disagree on whether a VM's queue counts | No promise | They speak of two queues. What a guest has sent counts towards P4 even while the agent leaves it unread, and LIMITS.md means that. The benchmark's latency also has the time before its VM sends a request. PERFORMANCE.md now says so. |
