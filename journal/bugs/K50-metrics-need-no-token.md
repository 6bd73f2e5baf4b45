# K50: anyone who reached a metrics port learnt VMs' names and loads

## Status

Fixed in version 21.

## How it showed

A review of admitted limits found it (X1). The ports give no disk's data, and change nothing.

## Cause

They had no authentication. Releases up to 0.3.0 left it so, since a documented scrape is byte for byte a stranger's.

## Fix

On any address but loopback, each route but `/ready` needs a token. That is the authority's signature on a fixed text, so a member checks it with its `ca.pem`, and no config or message changes. Replacing the authority ends it.

It is needed only once the cluster is finalised, and can be had before, so scrapers can be given it with no gap. One that was forgotten gets 401, which fires `BatonHostAgentDown` and `BatonNoWorkingController`.

| Rejected | Why |
| --- | --- |
| Answering a stranger with the series that name nobody | Alerts on the others would fall silent unseen |
| The API's read token | It would cross the network in plain HTTP, and reach every host |
| A secret in each config | Every machine must be edited, and an older build refuses the key |
| An optional token | The default stays open |

## What is left

The port is plain HTTP. Whoever sees a scrape, or runs a member, has the token, and can read the others' metrics.

## Tests

`off_loopback_metrics_need_a_token_that_can_do_nothing_else_and_ends_with_its_authority` replaces `metrics_name_no_vm_to_a_caller_with_no_token`, which asked on loopback.

## What a tester found

Off loopback, a node and a controller gave 401 for no token, an empty or shortened one, the API's, and paths such as `/ready/../metrics`. The metrics' token got 401 from the API.
