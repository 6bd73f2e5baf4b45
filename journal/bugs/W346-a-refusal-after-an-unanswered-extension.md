# W346: a refusal after an unanswered call made Cinder call an extension failed

## How it showed

A tester of W291's fix found it by reading. A call to grow a volume gets no answer, and its repeat gets a 401. Cinder records a failure, though the first call may have taken effect (D29).

## Cause

The driver judged by the last attempt alone.

## Fix

Once an attempt has had no final answer, only a refusal that every copy would meet ends the extension: the volume is gone, replaced or larger already, or the call is malformed.

## Tests

`test_a_refusal_settles_nothing_about_an_earlier_unanswered_extension` failed without the fix. It plays the API. `test_an_extension_fails_once_it_cannot_happen` is its control.

## Cost

After such an attempt, a volume stays `extending` until the token is right, or there is room.

## What a tester of the fix found

It was only read. A 503 and then a 507 leave the volume `extending` until there is room.
