# K21: an intruder's invitation outlived the token that had made it

## How it showed

A tester played an intruder on a controller, and invited another controller with `--again`, for a day. The operator followed the guide: revoked the machine, changed the tokens, and replaced the authority.
Between the last two steps the intruder joined, and was answered with the new tokens. A leaked admin token outlived its change in the same way.

## Cause

An invitation was tied to the authority alone, and a controller's join is answered with the tokens of that moment.

## Fix

The catalog's digest now covers the token of the admin who invited, and a join tries each present admin token. So a change of a token ends its invitations, used or not. A row that is written straight into etcd needs a present token too.

## Tests

`an_invitation_ends_with_the_token_of_the_admin_who_made_it` failed without the fix. The tester's script passes.

## Cost

An honest invitation ends with its maker's token too, and is good only at controllers that have that token.

## Review

A tester reran the intruder's script, which passes, and read the change. No fault was found.
