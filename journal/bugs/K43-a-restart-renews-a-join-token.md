# K43: a restart with the clock set back renews a join token

## Status

Fixed.

## How it showed

The guides admitted that a token could last twice its life. A reviewer saw that any restart within its life would do, with the clock set back. A unit test shows it.

## Cause

The age that no clock can set back was only in each controller's memory.

## Fix

Each sweep moves the row's `made_s` on by the time that has passed. So the row holds the life that is left, in a form that earlier releases read alike.

A restart still loses up to 10 s, and the time for which no controller ran, if the clock is set back by as much. Nothing then shows that this time has passed.
A clock that is over five minutes behind `made_s` is refused, as before. With no such slack, a controller whose clock lags a little would refuse every token.

## Tests

`a_restart_with_the_clock_set_back_gives_an_invitation_no_time_back`.

## Cost

One commit every 10 s for each invitation, until it expires.

## What a tester of the fix found

Across a controller's restart, tokens of 30 s worked at 27 s and had expired at 32 s. The clock was not set back.
