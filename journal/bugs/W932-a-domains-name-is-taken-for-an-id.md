# W932: a domain's name is taken for another's id

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`move-in 1` saved, or moved in, the domain whose id was 1, and not the one of that name.

## Cause

virsh tries a word as an id and as a UUID before it tries it as a name.

## Fix

`move-in`, `volume grow --domain` and the cancelling of `host evacuate` look the name up in libvirt's list once, and then give the UUID. `host resume` did so already, and the migration script refuses a number.

## What it cost

`--domain` takes a name or a UUID, and no longer an id.

## Tests

`a_name_that_is_another_domains_id_or_uuid_is_a_name`.
