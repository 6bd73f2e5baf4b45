# H770: a pod that returns to a fenced node never starts

## Status

Fixed. No release had the driver.

## How it showed

A tester froze a kubelet that had a file system mounted, and put its node out of service. A pod on another node took the claim, and ended. The node came back just as a third pod with that claim was given to it.
That pod stayed pending, and each attempt to publish got "is not staged". No data was lost.

## Cause

Kubelet unstages a volume only once none of its pods wants it. Here the new pod came as the old one went, so it took the volume for staged all along. But what was mounted was the fenced device, and only staging replaced a dead mount.

## Fix

Publishing stages the volume if its staging folder exists, and lacks the granted device. That also covers a plug-in that dies between the unmounting and the mounting.

## Tests

`test_a_file_system_returns_to_a_fenced_node_that_has_yet_to_unstage_it`, with real kubelets, and a step of `the_node_plug_in_stages_and_publishes_real_devices`.
