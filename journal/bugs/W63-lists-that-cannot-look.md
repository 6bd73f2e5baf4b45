# W63: the lists showed a VM at its source when they could not look

## How it showed

A tester of [W44's fix](W44-a-list-misses-a-switch.md) cut the controller from one disk's nodes after a switch. Both lists answered 200, with the source and `open`.

## Cause

An item that could not be looked into was shown as the catalog had it, and nothing said so.

## Fix

The lead volume alone decides a switch, so its word is shown if it can be had. Otherwise the item has `"unconfirmed": true`, and the command line says so. We did not refuse the page: one volume with no majority would then hide every VM's.

## Tests

`a_list_does_not_vouch_for_a_vm_whose_switch_it_cannot_look_into`. The tester's script passes where only the lead answers. Where that does not, it still fails, since it ignores the new field.

## Cost

A list asks each open migration's lead twice. A caller that ignores the new field is misled as before.

## Review

A tester reran both cases, which pass, and read the change.
