# H852: an XFS that has shut down is never unpublished

## Status

Fixed. No release had the driver.

## How it showed

[H770](H770-a-pod-returns-to-a-fenced-node.md)'s test failed on a busy machine, in its clean-up: the claim stayed attached to a node with no pod. No pod on another node could have had it. No data was lost.

## Cause

A fenced XFS shuts down at its next write, and then answers even `statx` with EIO. Unmounting allowed for that, but unpublishing first asked whether its target was a block device, and gave up at the error.
That test gets there only if XFS happens to write between the fence and kubelet's return.

## Fix

A target that can't be examined is no block device, and is unmounted.

## Tests

`test_a_file_system_that_has_shut_down_is_let_go`, which shuts it down on purpose. H770's test is unchanged.
