# H503: the errors of an etcd with TLS are reported as "no answer"

## How it showed

Whatever the packaged etcd refused, the controller said that it had not answered.

## Cause

Over TLS, etcd serves gRPC through Go's HTTP server, which puts a failure among the trailers. `curl` shows that of a real one. Only the headers were read.

## Fix

Both are read.

## Tests

`an_error_among_the_trailers_is_reported`.
