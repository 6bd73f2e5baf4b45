# H87: a stale agreement demoted a voter

## How it showed

In seed 1256 a voter lost its vote though one survivor had not missed it. No data was lost, but the volume could then spare no node.

## Cause

The target kept the other survivor's `MissesToo` until it next had a use for it. A copy of that message, or one that the member's return had overtaken, so counted in a later absence.

## Fix

An answer counts once, for the question that is open, and only if the member has not been heard since that was asked. It lapses after 10 s.

## Tests

`an_agreement_that_the_members_return_overtook_does_not_count_in_its_next_absence`, and the seed.
The simulator's judge of failure domains now excuses a demotion only if the network kept the member's heartbeats from both survivors, or the member agreed to be built anew.

## Review

The first fix counted only the first answer, and so still kept one that was overtaken. The first judge knew nothing of renewals. A second reader found both.
