# H108: a removed socket stayed gone

## How it showed

A tester of clients removed an export's socket, as a cleaner of `/run` might. The next attach gave an export that could not be opened (A2).

## Cause

The agent bound a socket only for a new generation.

## Fix

It checks that the path still leads to the file that it bound: before it confirms an export, and for all exports once a second.
If not, it binds again, and makes the folder and its short link too. An export that gets no socket is refused. Open connections go on.

## Test

`a_socket_that_is_removed_comes_back_even_with_its_folder`.

## Cost

One `stat` a second for each export, off the thread that does I/O.

## What a tester of the fix found

A removed folder came back. A migration in that second gave H183.
