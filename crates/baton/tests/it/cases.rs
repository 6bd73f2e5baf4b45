//! Runs the scripts in `tests/cases`, each of which shows one bug on real processes.

use std::env;
use std::path::Path;

use baton_known_bug::known_bug;

use crate::harness::{BATON, Background, Ran};

/// One test for each line, which runs the script of its name. A fix leaves its braces empty.
macro_rules! cases {
    ($($(#[$attribute:meta])* $name:ident { $($mark:tt)* })*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            $($mark)*
            run(stringify!($name));
        }
    )*};
}

// `make test-cases` runs the ignored ones.
cases! {
    #[ignore = "a guest"] dead_writer_resent_late {}
    #[ignore = "slow"] failing_agents_keep_a_guest_hanging {}
    #[ignore = "slow"] replay_undoes_another_connections_write {}
    #[ignore = "it waits for set times"] new_guest_is_called_paused {}
    #[ignore = "it waits for set times"] eperm_for_a_replayed_write_that_landed {}
    #[ignore = "a guest"] overlapping_writes_never_catch_up {}
    new_disk_takes_a_used_slot {}
    #[ignore = "needs Kubernetes"] read_only_pod_reads_stale {}
    #[ignore = "a guest"] read_only_device_reads_stale {}
    #[ignore = "needs Kubernetes"] salvage_then_migration {}
    import_of_broken_pipe {}
    sparse_ova_imports_garbage {}
    cut_vhdx_is_imported {}
    #[ignore = "a guest"] grown_guest_gets_errors_after_its_move {}
    #[ignore = "a guest"] paused_guest_misses_a_growth {}
    #[ignore = "needs OVMF"] uefi_large_file {}
    #[ignore = "it writes 300 MiB"] last_block_of_16t {}
    #[ignore = "slow"] lost_blocks_beyond_the_end {}
    #[ignore = "it waits for set times"] last_sector_is_never_mended {}
    #[ignore = "slow"] snapshots_take_unshown_room {}
    #[ignore = "slow"] revert_accepted_without_room {}
    #[ignore = "it writes 150 MiB"] lone_clone_occupies_nothing {}
    #[ignore = "slow"] deleted_snapshots_use_up_the_limit {}
    #[ignore = "slow"] revert_beside_a_node_at_89 {}
    #[ignore = "slow"] enospc_beside_an_empty_spare {}
    #[ignore = "slow"] writes_wait_for_a_slow_spare { known_bug!("W939" fails with "beside an empty node"); }
    #[ignore = "it writes 150 MiB"] no_creation_beside_a_full_node {}
    #[ignore = "needs 0.3.0"] old_manifest_gets_no_parity {}
    rotten_label_blames_the_key {}
    #[ignore = "it waits for set times"] repeated_finalise_ends_rollback {}
    join_again_ignores_options {}
    bad_zone_name_sticks {}
    bad_cores_stick {}
    check_passes_a_busy_drive {}
    #[ignore = "it waits for set times"] status_calls_served_volumes_held {}
    #[ignore = "slow"] status_calls_held_volumes_served {}
    #[ignore = "a guest"] moved_guest_stays_paused_unnamed {}
    #[ignore = "a guest"] plain_guest_paused_unnamed {}
    #[ignore = "a guest"] why_misses_a_paused_guest {}
    #[ignore = "a guest"] top_counts_refused_writes {}
    #[ignore = "slow"] cut_off_controller_has_no_witness {}
    #[ignore = "slow"] migration_memory_is_not_changed {}
    #[ignore = "it waits for set times"] removal_counts_a_revoked_node {}
    #[ignore = "it waits for set times"] window_hidden_while_down {}
    #[ignore = "slow"] preallocated_drive_called_full {}
    #[ignore = "slow"] failed_drive_stays_busy {}
    #[ignore = "it waits for set times"] repeated_drain_checks_nothing {}
    #[ignore = "a guest"] held_writes_block_the_monitor { known_bug!("H960" fails with "30 s into the migration"); }
    #[ignore = "a guest"] disk_hangs_after_a_relay_is_killed { known_bug!("H962" fails with "has had no answer"); }
    #[ignore = "needs QEMU 10"] paused_guest_arrives_torn {}
    #[ignore = "a guest"] restart_forgets_the_hooks_note {}
    #[ignore = "a guest"] libvirt_dies_as_the_guest_leaves {}
    #[ignore = "needs root"] restart_with_another_group {}
    #[ignore = "a heavy load"] finish_gives_up_under_load {}
    #[ignore = "slow"] export_outlives_detach {}
    #[ignore = "needs Kubernetes"] killed_plug_in_spoils_claim {}
    #[ignore = "it waits for set times"] rebuild_blocks_a_promotion {}
    #[ignore = "slow"] rebuild_refused_after_fewer_cores {}
    #[ignore = "slow"] clones_hold_up_a_write_off {}
    #[ignore = "it waits for set times"] rollback_fails_an_import {}
    #[ignore = "a guest"] resume_fails_after_an_outage {}
    #[ignore = "a guest"] vhost_memory_slots {}
    #[ignore = "slow"] clone_waits_for_expelled_origin {}
    #[ignore = "slow"] old_volume_is_never_rebuilt {}
    #[ignore = "a heavy load"] full_node_hands_targets_to_a_drained_one {}
    #[ignore = "a heavy load"] return_by_failover {}
    #[ignore = "a heavy load"] kill_on_full_links {}
    #[ignore = "a heavy load"] target_starves_behind_followers {}
    #[ignore = "a heavy load"] relayed_requests_starve {}
    #[ignore = "a heavy load"] relayed_writes_collapse {}
    #[ignore = "a heavy load"] small_writes_starve_beside_large {}
    #[ignore = "a heavy load"] unsteady_follower {}
    #[ignore = "slow"] reboot_needs_both_peers_at_once { known_bug!("T990" fails with "with a majority in reach"); }
    #[ignore = "it is timed"] remnant_drops_deep_reads {}
    #[ignore = "a guest"] move_in_stores_zeros { known_bug!("T992" fails with "MiB after move-in"); }
    #[ignore = "it waits for set times"] slow_stop_prunes_the_scheduled_backup {}
    #[ignore = "it waits for set times"] rebuild_after_a_moved_disk {}
    #[ignore = "it waits for set times"] deleted_former_disk_cancels_a_backup {}
    #[ignore = "slow"] last_backup_gives_up_on_a_disk {}
    #[ignore = "slow"] slow_detach_prunes_the_scheduled_backup {}
    #[ignore = "slow"] salvage_cancels_a_last_backup {}
    #[ignore = "it waits for set times"] unplug_just_before_a_stop {}
    #[ignore = "it waits for set times"] namesake_cancels_a_last_backup {}
    #[ignore = "it waits for set times"] former_disk_stops_a_standby {}
    #[ignore = "it sets up two clusters"] swapped_disks_stop_two_standbys {}
    #[ignore = "slow"] detach_drops_writes_with_no_warning {}
    #[ignore = "a guest"] detach_drops_a_mappings_buffers {}
    #[ignore = "a guest"] detach_drops_a_loop_devices_buffers {}
    #[ignore = "slow"] damaged_member_is_never_named {}
    #[ignore = "slow"] force_shuts_out_a_full_machine { known_bug!("H1140" fails with "and a write gets"); }
    #[ignore = "slow"] worker_keeps_its_first_ca {}
    #[ignore = "slow"] status_misses_a_blocked_log {}
    #[ignore = "it sets up five machines"] log_filter_drops_audit_lines {}
    #[ignore = "slow"] enospc_beside_a_rebuild {}
    #[ignore = "a guest"] ended_link_becomes_a_file {}
    #[ignore = "a guest"] device_inherits_settings {}
    #[ignore = "slow"] refusals_block_other_queues { known_bug!("T1102" fails with "in a queue of its own"); }
    #[ignore = "slow"] parked_writes_block_reads { known_bug!("T1105" fails with "in a queue of its own"); }
    #[ignore = "slow"] parked_zeroing_blocks_others { known_bug!("T1106" fails with "overlaps nothing"); }
    #[ignore = "a heavy load"] deep_queue_starves_on_a_full_link { known_bug!("T1108" fails with "a small write waited"); }
    #[ignore = "slow"] rotten_manifest_cannot_be_deleted {}
    #[ignore = "slow"] bucket_withholds_more_than_parity_mends { known_bug!("W1142" fails with "one bit has cost the backup"); }
    #[ignore = "slow"] set_aside_disk_is_backed_up_as_a_vm {}
    #[ignore = "needs QEMU 10"] paused_guest_cannot_be_loaded { known_bug!("H1180" fails with "can't be loaded"); }
    #[ignore = "a guest"] finish_does_not_wake_the_guest {}
    #[ignore = "it writes 700 MiB"] revocation_counts_a_dead_drive {}
    #[ignore = "slow"] revocation_counts_a_node_that_reboots {}
    #[ignore = "it writes 700 MiB"] revocation_just_after_a_write_off {}
    #[ignore = "it writes 700 MiB"] revocation_beside_a_stopped_asker {}
    #[ignore = "a guest"] plugged_leftover_passes_for_a_switch {}
    #[ignore = "needs QEMU 10"] paused_guest_is_saved_and_then_refused {}
    #[ignore = "slow"] two_machines_share_a_generation {}
    superseded_attachment_passes_for_well {}
    #[ignore = "slow"] replay_undoes_a_write_past_a_held_answer { known_bug!("L1680" fails with "has landed twice"); }
    #[ignore = "slow"] detach_drops_writes_as_the_helper_dies { known_bug!("L1682" fails with "buffered writes"); }
    #[ignore = "slow"] last_backup_hides_a_lost_disk { known_bug!("W1661" fails with "without its data disk"); }
    rebuild_after_a_handover_stops_a_standby { known_bug!("H1660" fails with "neither updated nor promoted"); }
    killed_follower_wedges_a_standby { known_bug!("H1662" fails with "applies no backup"); }
    #[ignore = "slow"] full_bucket_frees_nothing { known_bug!("H1664" fails with "none of its space is freed"); }
    #[ignore = "slow"] old_worker_fails_a_last_backup { known_bug!("H1665" fails with "fails every 15 s"); }
    guarded_drain_cannot_be_repeated { known_bug!("W1663" fails with "drain gets 409" | "undoes the later undrain"); }
    #[ignore = "slow"] rollback_breaks_a_memory_hot_plug { known_bug!("H1681" fails with "closed the guest"); }
    #[ignore = "slow"] rollback_stops_a_kubelets_agent { known_bug!("H1683" fails with "must run as root"); }
    #[ignore = "slow"] overlapping_writes_multiply_the_wait { known_bug!("T1620" fails with "with a majority in reach"); }
}

#[test]
#[ignore = "a heavy load"]
fn no_request_waits_ten_seconds_beside_an_unsteady_follower() {
    known_bug!("T1322" may fail with "stalled for");
    run("unsteady_follower");
}

fn run(name: &str) {
    let stem = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases").join(name);
    let script = ["sh", "py"].map(|it| stem.with_extension(it)).into_iter().find(|it| it.exists());
    let is_root = rustix::process::geteuid().is_root();
    let mut case = Background::command(if is_root { "" } else { "unshare --map-root-user" });
    case.arg(script.expect("each case has a script"));
    let ran = Ran::from(case.env("BATON", env::var_os("BATON").unwrap_or(BATON.into())));
    // The panic has only the verdict, so that no mark can match the rest by chance.
    println!("{}{}", ran.stdout, ran.stderr);
    match (ran.code, ran.stdout.lines().find(|line| line.starts_with("WRONG: "))) {
        (Some(0), _) => {}
        (Some(1), Some(verdict)) => panic!("{verdict}"),
        (code, _) => panic!("the set-up of the case failed, with exit code {code:?}"),
    }
}

/// K995. The guests of `devices.rs` and `csi` show that it needs none.
#[test]
fn the_units_give_the_agent_no_privileges() {
    let units = [
        include_str!("../../../../deploy/systemd/baton-host.service"),
        include_str!("../../../../deploy/systemd/devices.conf"),
        include_str!("../../../../deploy/systemd/kubelet.conf"),
    ];
    let grants =
        |line: &&str| line.starts_with("User=") || line.starts_with("AmbientCapabilities=");
    let granted = Vec::from_iter(units.iter().flat_map(|it| it.lines()).filter(grants));
    assert_eq!(granted, ["User=baton-host"]);
}

/// systemd stops units in the reverse of their order, and pods need their disks until they end.
#[test]
fn the_agent_is_ordered_before_kubelet() {
    let unit = include_str!("../../../../deploy/systemd/baton-host.service");
    let mut later = unit.lines().filter_map(|line| line.strip_prefix("Before="));
    assert!(later.any(|it| it.contains("kubelet.service")), "the agent may stop before its pods");
}

/// L922. A folder stands for the cgroups, and functions for the programs that would act on this machine.
#[test]
fn at_a_shutdown_pods_that_are_in_no_slice_end_before_their_disks_are_synced() {
    let unit = include_str!("../../../../deploy/systemd/kubelet.conf");
    let stop = unit.split('\'').nth_back(1).unwrap().replace("$$", "$").replace("\\\n", "");
    let folder = crate::harness::temporary_folder();
    let script = format!(
        r#"systemctl() {{ echo stopping; }}; timeout() {{ :; }}; umount() {{ :; }}; sync() {{ cat saved; }}
        mkdir -p kubepods/pod; mkfifo ready
        sh -c 'trap "sleep 0.3; echo its last write >saved; : >kubepods/pod/cgroup.procs; exit" TERM
            echo $$ >kubepods/pod/cgroup.procs; echo >ready; for _ in $(seq 100); do sleep 0.1; done' >/dev/null 2>&1 &
        cat ready; {}"#,
        stop.replace("/sys/fs/cgroup/", "")
    );
    let ran = Ran::from(
        std::process::Command::new("sh").args(["-c", &script]).current_dir(folder.path()),
    );
    assert!(ran.stdout.contains("its last write"), "{}", ran.stderr);
}
