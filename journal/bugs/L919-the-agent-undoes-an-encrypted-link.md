# L919: the agent undoes the link of an encrypted volume

## Status

The loss is fixed. In the one trial since, a retype to an encrypted type ended in `error`, with its source intact.

## Who found it

An independent tester, with Cinder 29 on real devices.

## How it showed

Cinder made an encrypted volume from an image, and the nodes held the image in plain, over the LUKS header. A retype copied the bytes as they were, reported success, and deleted the source.

## Cause

os-brick opens such a volume with dm-crypt, and points the connection's link at that mapping. Every 2 s, and at each attach, the agent led each link back to its device.

## Fix

While the kernel shows a holder on a device, the agent leaves its link alone, unless that leads to another nbd device. A link that is missing is made to os-brick's mapping, if that is there.
The agent does not ask whether the link's target exists, since os-brick may have a container's `/dev`.

Two more things rested on the link. The agent removed the temporary link that `ln --force` makes, and a detach synced whatever the link led to.

The proposed cure was a second link, which the agent never mends. os-brick leaves a link dangling when it closes a mapping, and Nova then opens the same path again, so somebody has to mend it. And running guests already have these links.

## What it cost

For up to 2 s after a mapping is closed, its link dangles. An encryptor that opens it just then fails, and harms nothing.
Volumes that were ruined stay so. Nova itself has not been tried.

## Tests

`a_link_that_is_pointed_at_a_mapping_stays_so_while_that_lasts`, on a real device.
