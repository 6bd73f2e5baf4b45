# K50: anyone who reaches a metrics port learns VMs' names and loads

## How it showed

**Open.** A review of admitted limits found it (X1). The ports give no disk's data, and change nothing.

## Cause

They have no authentication.

## Fix

None was built. The manifest's `metrics` URLs and every scrape config of 0.2.0 work with no token, and agents and nodes have no tokens to check one against. The guide to installing says to let only Prometheus reach these ports.

## Tests

`metrics_name_no_vm_to_a_caller_with_no_token`, which is expected to fail.
