# K33: a bucket's error carried secrets to the cluster

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

A failed backup's error had the password in `AWS_ENDPOINT_URL`, and a session token that the bucket had echoed. A read token could see both, and the audit log kept them.

## Cause

The library's error has the URL and the whole answer, and a worker reported it as it was.

## Fix

A user and a password are taken out of the endpoint. Of an S3 error only its code and message are kept, and the session token is blanked in whatever is left. The controller replaces control characters in a report.

## Tests

`repositories::workers::a_buckets_error_shows_neither_the_session_token_nor_a_password`.

## Cost

An error no longer has the bucket's id for the request.

## What a tester of the fix found

Its case passes. Nothing more was tried.
