# W291: Cinder called an extension failed that then happened

## How it showed

A review of admitted limits found it, in [W24](W24-failed-extension-has-happened.md). The driver's calls get no answer for 30 s, and one of them is committed later (D29).

## Cause

The driver gave up while the outcome was unknown.

## Fix

Nobody waits for an extension, so the driver repeats it until it has a final answer. Cinder shows `extending` meanwhile.

## Tests

`test_an_extension_is_not_called_failed_while_it_may_yet_happen`

## Cost

A volume stays `extending` through an outage of the controllers.

## What a tester of the fix found

It was only read. A final error such as a 401, after an unanswered call, would still call the extension failed. That is [W346](W346-a-refusal-after-an-unanswered-extension.md).
