# H503: the errors of an etcd with TLS are reported as "no answer"

## How it showed

A full etcd said "database space exceeded", and the status said that it did not answer.

## Cause

Over TLS, etcd serves gRPC through Go's HTTP server, which puts a failure among the trailers. Only the headers were read.

## Fix

Both are read.

## Tests

`an_error_among_the_trailers_is_reported`.
