# Alerts for a Baton cluster. They rely on the job names in prometheus.yml.

groups:
  - name: baton-critical
    rules:
      - alert: BatonVolumesUnavailable
        expr: max(baton_control_volumes_unavailable) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes have no majority, and their I/O is held."
          advice: "Bring their nodes back; `baton status` names them."

      - alert: BatonVolumesUnreadable
        expr: max(baton_control_volumes_unreadable) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes have blocks that no replica can read."
          advice: "`baton status` names them. Salvage from a remnant, or restore a backup."

      - alert: BatonGuestsGetErrors
        expr: sum by (instance, errno) (increase(baton_host_errors_total{errno=~"EIO|ENOSPC"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "VMs on {{ $labels.instance }} get {{ $labels.errno }}."
          advice: "For ENOSPC, add nodes or free space. For EIO, restore the volume from a backup."

      - alert: BatonHostAgentDown
        expr: up{job="baton-host"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The agent on {{ $labels.instance }} does not answer, so its VMs may have no disks."
          advice: "Start baton-host there. If the machine is dead, force its VMs to other hosts."

      - alert: BatonNoWorkingController
        expr: absent(baton_control_catalog_up == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No controller can reach the catalog. I/O and failover go on, but nothing can be attached or repaired."
          advice: "Start the controllers, and check etcd."

      - alert: BatonCatalogOld
        expr: max(baton_control_catalog_old) > 0
        labels: { severity: critical }
        annotations:
          summary: "The catalog is empty, or from a backup. I/O and failover go on, but nothing can be attached or repaired."
          advice: "Run `baton catalog rebuild`."

      - alert: BatonLogBlocked
        expr: baton_control_log_blocked > 0
        labels: { severity: critical }
        annotations:
          summary: "The log of controller {{ $labels.instance }} is blocked, so it refuses every change."
          advice: "See to whatever reads its standard error, such as journald."

      - alert: BatonReplicaStoppedItself
        expr: sum by (instance) (increase(baton_node_halts_total[10m]) + increase(baton_node_replica_panics_total[10m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A replica on {{ $labels.instance }} lacked an acknowledged write, or broke an invariant."
          advice: "Keep the node's log and data folder, and report it."

  - name: baton-warning
    rules:
      - alert: BatonNodeDown
        expr: max(baton_control_nodes_down) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes are down. Their replicas are rebuilt elsewhere after the grace time."
          advice: "Start them, or `baton node remove` those that are gone for good."

      - alert: BatonCopiesSetAside
        expr: max(baton_control_volumes_set_aside) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes have a remnant, which takes space and may hold writes that no volume has."
          advice: "See `baton volume copies`. Salvage from one, or `baton volume discard` them."

      - alert: BatonControllerDown
        expr: up{job="baton-control"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The controller {{ $labels.instance }} does not answer."
          advice: "Start baton-control there."

      - alert: BatonVolumesDegraded
        expr: max(baton_control_volumes_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes have a replica that is not current."
          advice: "Restart no other node. `baton status` says what the rebuild is waiting for."

      - alert: BatonCallsStuck
        expr: max(baton_control_stuck) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} creations, attachments or migrations can't be completed."
          advice: "The controllers' logs say which member they are waiting for."

      - alert: BatonNodeNearlyFull
        expr: max by (instance) (baton_node_used_bytes / baton_node_capacity_bytes) > 0.85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is more than 85% full."
          advice: "Add drives or nodes, or delete or trim volumes."

      - alert: BatonCopiesWaitForRoom
        expr: max(baton_control_room_needed_bytes) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Rebuilds, moves or fills wait for {{ $value | humanize1024 }}B of room."
          advice: "`baton status` says on which nodes. Free that much, or add drives or nodes."

      - alert: BatonNoRoomToRebuildNode
        expr: max(baton_control_node_loss_room_needed_bytes) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "If a node were lost, its rebuild would lack {{ $value | humanize1024 }}B of room."
          advice: "`baton capacity` says which. Free that much on the others, or add drives or nodes."

      - alert: BatonNoRoomToRebuildRack
        expr: max(baton_control_rack_loss_room_needed_bytes) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "If a rack or zone were lost, its rebuild would lack {{ $value | humanize1024 }}B of room."
          advice: "`baton capacity` says which. Free that much on the others, or add drives or nodes."

      - alert: BatonNodeSick
        expr: max by (instance) (baton_node_sick) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is far slower than its peers, and its targets have left it."
          advice: "`baton status` says whether its network, CPU or drives are at fault."

      - alert: BatonDiskSlow
        expr: max by (instance) (baton_node_flush_seconds) > 0.04
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A flush on {{ $labels.instance }} takes more than 40 ms."
          advice: "Check its disk, and replace it if this goes on."

      - alert: BatonDiskFailing
        expr: sum by (instance) (increase(baton_node_damaged_blocks_total[1h])) > 0 or sum by (instance) (increase(baton_drive_errors_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A drive of {{ $labels.instance }} has damaged data or failed an operation."
          advice: "Data is repaired from the other replicas. Replace the drive if this comes again."

      - alert: BatonDriveFailed
        expr: max by (instance, drive) (baton_drive_failed + baton_drive_failing) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Drive {{ $labels.drive }} of {{ $labels.instance }} has failed."
          advice: "What it held is rebuilt from other nodes. Replace it, and then `baton node drive add` it."

      - alert: BatonWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(baton_host_request_seconds_bucket{op="write"}[5m]))) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The fleet's p99 write latency is above 20 ms."
          advice: "Look for slow or busy nodes on the live page. Writes held by a volume's own limit count too."

      - alert: BatonZombieWriter
        expr: sum by (instance) (increase(baton_host_errors_total{errno="EPERM"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A VM on {{ $labels.instance }} is writing to disks that have moved on. Nothing was harmed."
          advice: "Destroy that copy of the VM."

      - alert: BatonCertificateExpiring
        expr: 0 < max by (instance) (baton_certificate_expiry_timestamp_seconds{of="member"}) - time() < 31 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a month, and has not been renewed."
          advice: "See its log. It must reach a controller, and be able to write to its `credentials`."

      - alert: BatonCertificateOverdue
        expr: max by (instance) (baton_certificate_expiry_timestamp_seconds{of="member"}) <= time()
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired. I/O goes on."
          advice: "See its log, and check the controllers' clocks."

      - alert: BatonAuthorityExpiring
        expr: min(baton_certificate_expiry_timestamp_seconds{of="authority"}) - time() < 31 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The cluster's authority expires within a month, or has expired."
          advice: "Run `baton cert replace-authority`."

      - alert: BatonUpgradeUnfinished
        expr: count(baton_newest_version > baton_cluster_version) > 0
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: "An upgrade was begun a week ago, and has not been finalised."
          advice: "`baton upgrade status` shows who lacks it. Then run `baton upgrade finalise`, or roll it back."

      - alert: BatonBackupsOverdue
        expr: max(baton_control_backups_overdue) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The scheduled backups of {{ $value }} VMs are overdue."
          advice: "`baton backup status` names each, with its last error. See that the workers run."
