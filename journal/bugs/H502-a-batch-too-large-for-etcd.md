# H502: a batch of commits is too large for etcd

## How it showed

With 32 standbys updated at once, unrelated calls got 503.

## Cause

Concurrent commits share one request, which was bounded by its operations and not its bytes. etcd takes 1.5 MiB.

## Fix

Commits share a request up to 1 MiB. A larger one goes alone, and so fails alone.

## Tests

`swaps_share_a_request_only_as_far_as_etcd_takes_its_bytes`.
