# Scrapes the cluster of docs/INSTALL.md. List each member's `address` and `metrics_port`.
# Put the token beside this file: baton cert metrics-token >baton-token

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: baton-control
    authorization: { credentials_file: baton-token }
    static_configs:
      - targets: ["10.0.0.1:7402", "10.0.0.2:7402", "10.0.0.3:7402"]
  - job_name: baton-node
    authorization: { credentials_file: baton-token }
    static_configs:
      - targets: ["10.0.1.1:7403", "10.0.1.2:7403", "10.0.1.3:7403"]
  - job_name: baton-host
    authorization: { credentials_file: baton-token }
    static_configs:
      - targets: ["10.0.2.1:7404", "10.0.2.2:7404"]
  # Seven more series for each attached volume. It is off since 40,000 volumes make 280,000.
  # Turn it on for the hosts whose VMs you want to chart (journal/fleet-tools-for-watching.md).
  # - job_name: baton-volume
  #   authorization: { credentials_file: baton-token }
  #   metrics_path: /metrics/volumes
  #   static_configs:
  #     - targets: ["10.0.2.1:7404", "10.0.2.2:7404"]
