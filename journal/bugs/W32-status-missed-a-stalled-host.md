# W32: status was ok while a host had all of its I/O held

## How it showed

A host reached its controller and no node. After 30 s `baton status` showed the wait among the latencies, and no problem. A tester found it.

## Cause

Hosts' latencies were only summed and shown.

## Fix

A warning names each host that reports a read or a write which has waited for 10 s. Controllers tell each other of those hosts.

## Tests

`status_names_a_host_whose_requests_are_held`.

## Cost

A field in the controllers' digest. A volume whose own limits hold a request for 10 s raises the warning too.

## Review

A tester reran the first case, and `status` names the host.
