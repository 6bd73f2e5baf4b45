# promtool test rules alerts-test.yml
#
# Each alert is quiet just before it is due, and then fires. A sample is taken each minute.

rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - interval: 1m
    input_series:
      - series: baton_control_volumes_unavailable{job="baton-control", instance="c1"}
        values: 0 0 3x10
    alert_rule_test:
      - { alertname: BatonVolumesUnavailable, eval_time: 2m }
      - alertname: BatonVolumesUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "3 volumes have no majority, and their I/O is held."
              advice: "Bring their nodes back; `baton status` names them."

  - interval: 1m
    input_series:
      - series: baton_host_errors_total{job="baton-host", instance="h1", errno="EPERM"}
        values: 0+1x10
      - series: baton_host_errors_total{job="baton-host", instance="h1", errno="EIO"}
        values: 0x4 1x5
    alert_rule_test:
      - { alertname: BatonGuestsGetErrors, eval_time: 4m }
      - alertname: BatonGuestsGetErrors
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: h1, errno: EIO }
            exp_annotations:
              summary: "VMs on h1 get EIO."
              advice: "For ENOSPC, add nodes or free space. For EIO, restore the volume from a backup."

  - interval: 1m
    input_series:
      - series: up{job="baton-host", instance="h1"}
        values: 1 1 0x10
    alert_rule_test:
      - { alertname: BatonHostAgentDown, eval_time: 2m }
      - alertname: BatonHostAgentDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: h1, job: baton-host }
            exp_annotations:
              summary: "The agent on h1 does not answer, so its VMs may have no disks."
              advice: "Start baton-host there. If the machine is dead, force its VMs to other hosts."

  - interval: 1m
    input_series:
      - series: baton_control_catalog_old{job="baton-control", instance="c1"}
        values: 0 0 1x10
    alert_rule_test:
      - { alertname: BatonCatalogOld, eval_time: 1m }
      - alertname: BatonCatalogOld
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The catalog is empty, or from a backup. I/O and failover go on, but nothing can be attached or repaired."
              advice: "Run `baton catalog rebuild`."

  - interval: 1m
    input_series:
      - series: baton_control_catalog_up{job="baton-control", instance="c1"}
        values: 1 1 0x10
    alert_rule_test:
      - { alertname: BatonNoWorkingController, eval_time: 2m }
      - alertname: BatonNoWorkingController
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No controller can reach the catalog. I/O and failover go on, but nothing can be attached or repaired."
              advice: "Start the controllers, and check etcd."

  - interval: 1m
    input_series:
      - series: baton_node_halts_total{job="baton-node", instance="n1", shard="0"}
        values: 0x4 1x5
      - series: baton_node_replica_panics_total{job="baton-node", instance="n1", shard="0"}
        values: 0x10
    alert_rule_test:
      - { alertname: BatonReplicaStoppedItself, eval_time: 4m }
      - alertname: BatonReplicaStoppedItself
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: n1 }
            exp_annotations:
              summary: "A replica on n1 lacked an acknowledged write, or broke an invariant."
              advice: "Keep the node's log and data folder, and report it."

  - interval: 1m
    input_series:
      - series: baton_control_nodes_down{job="baton-control", instance="c1"}
        values: 0 1 0 1x10
    alert_rule_test:
      - { alertname: BatonNodeDown, eval_time: 4m }
      - alertname: BatonNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 nodes are down. Their replicas are rebuilt elsewhere after the grace time."
              advice: "Start them, or `baton node remove` those that are gone for good."

  - interval: 1m
    input_series:
      - series: up{job="baton-control", instance="c1"}
        values: 1 0x10
    alert_rule_test:
      - { alertname: BatonControllerDown, eval_time: 5m }
      - alertname: BatonControllerDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: c1, job: baton-control }
            exp_annotations:
              summary: "The controller c1 does not answer."
              advice: "Start baton-control there."

  - interval: 1m
    input_series:
      - series: baton_control_volumes_degraded{job="baton-control", instance="c1"}
        values: 0 7x40
    alert_rule_test:
      - { alertname: BatonVolumesDegraded, eval_time: 30m }
      - alertname: BatonVolumesDegraded
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "7 volumes have a replica that is not current."
              advice: "Restart no other node. `baton status` says what the rebuild is waiting for."

  - interval: 1m
    input_series:
      - series: baton_control_stuck{job="baton-control", instance="c1"}
        values: 0 2x20
    alert_rule_test:
      - { alertname: BatonCallsStuck, eval_time: 10m }
      - alertname: BatonCallsStuck
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 creations, attachments or migrations can't be completed."
              advice: "The controllers' logs say which member they are waiting for."

  - interval: 1m
    input_series:
      - series: baton_node_used_bytes{job="baton-node", instance="n1", shard="0"}
        values: 80x10 90x10
      - series: baton_node_capacity_bytes{job="baton-node", instance="n1", shard="0"}
        values: 100x21
    alert_rule_test:
      - { alertname: BatonNodeNearlyFull, eval_time: 10m }
      - alertname: BatonNodeNearlyFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "n1 is more than 85% full."
              advice: "Add drives or nodes, or delete or trim volumes."

  - interval: 1m
    input_series:
      - series: baton_node_sick{job="baton-node", instance="n1", shard="0"}
        values: 0x4 1x5
    alert_rule_test:
      - { alertname: BatonNodeSick, eval_time: 4m }
      - alertname: BatonNodeSick
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "n1 is far slower than its peers, and its targets have left it."
              advice: "`baton status` says whether its network, CPU or drives are at fault."

  - interval: 1m
    input_series:
      - series: baton_node_flush_seconds{job="baton-node", instance="n1", shard="0"}
        values: 0.001x10 0.05x10
    alert_rule_test:
      - { alertname: BatonDiskSlow, eval_time: 10m }
      - alertname: BatonDiskSlow
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "A flush on n1 takes more than 40 ms."
              advice: "Check its disk, and replace it if this goes on."

  - interval: 1m
    input_series:
      - series: baton_node_damaged_blocks_total{job="baton-node", instance="n1", shard="0"}
        values: 0x4 2x5
      - series: baton_drive_errors_total{job="baton-node", instance="n1", drive="/dev/sdb"}
        values: 0x10
    alert_rule_test:
      - { alertname: BatonDiskFailing, eval_time: 4m }
      - alertname: BatonDiskFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "A drive of n1 has damaged data or failed an operation."
              advice: "Data is repaired from the other replicas. Replace the drive if this comes again."

  - interval: 1m
    input_series:
      - series: baton_drive_failed{job="baton-node", instance="n1", drive="/dev/sdb"}
        values: 0x4 1x5
      - series: baton_drive_failing{job="baton-node", instance="n1", drive="/dev/sdb"}
        values: 0x10
    alert_rule_test:
      - { alertname: BatonDriveFailed, eval_time: 4m }
      - alertname: BatonDriveFailed
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1, drive: /dev/sdb }
            exp_annotations:
              summary: "Drive /dev/sdb of n1 has failed."
              advice: "What it held is rebuilt from other nodes. Replace it, and then `baton node drive add` it."

  - interval: 1m
    input_series:
      - series: baton_host_request_seconds_bucket{job="baton-host", instance="h1", op="write", le="0.016"}
        values: 0+1000x20 20900+900x20
      - series: baton_host_request_seconds_bucket{job="baton-host", instance="h1", op="write", le="0.032"}
        values: 0+1000x41
      - series: baton_host_request_seconds_bucket{job="baton-host", instance="h1", op="write", le="+Inf"}
        values: 0+1000x41
    alert_rule_test:
      - { alertname: BatonWritesSlow, eval_time: 20m }
      - alertname: BatonWritesSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The fleet's p99 write latency is above 20 ms."
              advice: "Look for slow or busy nodes on the live page. Writes held by a volume's own limit count too."

  - interval: 1m
    input_series:
      - series: baton_host_errors_total{job="baton-host", instance="h1", errno="EPERM"}
        values: 0x4 5x5
    alert_rule_test:
      - { alertname: BatonZombieWriter, eval_time: 4m }
      - alertname: BatonZombieWriter
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, instance: h1 }
            exp_annotations:
              summary: "A VM on h1 is writing to disks that have moved on. Nothing was harmed."
              advice: "Destroy that copy of the VM."

  # The test's clock starts at 0. A month before 2,679,000 s is 10 minutes in.
  - interval: 1m
    input_series:
      - series: baton_certificate_expiry_timestamp_seconds{job="baton-host", instance="h1", of="member"}
        values: 2679000x30
      - series: baton_certificate_expiry_timestamp_seconds{job="baton-host", instance="h1", of="authority"}
        values: 2679000x30
      - series: baton_certificate_expiry_timestamp_seconds{job="baton-node", instance="n1", of="member"}
        values: 9000000x10 600x20
    alert_rule_test:
      - { alertname: BatonCertificateExpiring, eval_time: 10m }
      - { alertname: BatonCertificateOverdue, eval_time: 10m }
      - { alertname: BatonAuthorityExpiring, eval_time: 10m }
      - alertname: BatonCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: h1 }
            exp_annotations:
              summary: "The certificate of h1 expires within a month, and has not been renewed."
              advice: "See its log. It must reach a controller, and be able to write to its `credentials`."
      - alertname: BatonCertificateOverdue
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "The certificate of n1 has expired. I/O goes on."
              advice: "See its log, and check the controllers' clocks."
      - alertname: BatonAuthorityExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The cluster's authority expires within a month, or has expired."
              advice: "Run `baton cert replace-authority`."

  - name: copies that wait for room
    interval: 1m
    input_series:
      - series: baton_control_room_needed_bytes{job="baton-control", instance="c1"}
        values: 0x5 2147483648x10 0x5
    alert_rule_test:
      - { alertname: BatonCopiesWaitForRoom, eval_time: 8m }
      - alertname: BatonCopiesWaitForRoom
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Rebuilds, moves or fills wait for 2GiB of room."
              advice: "`baton status` says on which nodes. Free that much, or add drives or nodes."
      - { alertname: BatonCopiesWaitForRoom, eval_time: 20m }

  - name: no room to rebuild a node
    interval: 1m
    input_series:
      - series: baton_control_node_loss_room_needed_bytes{job="baton-control", instance="c1"}
        values: 0x5 2147483648x40
    alert_rule_test:
      - { alertname: BatonNoRoomToRebuildNode, eval_time: 20m }
      - alertname: BatonNoRoomToRebuildNode
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "If a node were lost, its rebuild would lack 2GiB of room."
              advice: "`baton capacity` says which. Free that much on the others, or add drives or nodes."

  - name: no room to rebuild a rack
    interval: 1m
    input_series:
      - series: baton_control_rack_loss_room_needed_bytes{job="baton-control", instance="c1"}
        values: 0x5 2147483648x40
    alert_rule_test:
      - { alertname: BatonNoRoomToRebuildRack, eval_time: 20m }
      - alertname: BatonNoRoomToRebuildRack
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "If a rack or zone were lost, its rebuild would lack 2GiB of room."
              advice: "`baton capacity` says which. Free that much on the others, or add drives or nodes."

  - name: backups that are overdue
    interval: 1m
    input_series:
      - series: baton_control_backups_overdue{job="baton-control", instance="c1"}
        values: 0x5 3x10 0x5
    alert_rule_test:
      - { alertname: BatonBackupsOverdue, eval_time: 8m }
      - alertname: BatonBackupsOverdue
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The scheduled backups of 3 VMs are overdue."
              advice: "`baton backup status` names each, with its last error. See that the workers run."
      - { alertname: BatonBackupsOverdue, eval_time: 20m }
