# K50: anyone who reaches a metrics port learns VMs' names and loads

## How it showed

**Open.** A review of admitted limits found it (X1). The ports give no disk's data, and change nothing.

## Cause

They have no authentication.

## Fix

None keeps the documented scrapers working (U1). 0.2.0's `prometheus.yml` scrapes `/metrics` and `/metrics/volumes` from another machine, with no token or certificate, and the manifest's `metrics` URLs have none.
Such a request is byte for byte a stranger's, and no member knows Prometheus's address.

| Rejected | Why |
| --- | --- |
| Requiring a token, or listening only on loopback | Every scraper stops at the upgrade, and its alerts with it |
| Leaving the names out | Queries and charts select by them, and the rest is still data |
| An optional token | The default stays open, and a firewall does as much |

0.2.0's SECURITY.md lists this limit, and its guide to installing says to let only Prometheus reach these ports.

## Tests

`metrics_name_no_vm_to_a_caller_with_no_token`, which is expected to fail.
