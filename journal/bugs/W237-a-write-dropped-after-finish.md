# W237: a write sent after `finish`, and before an orderly disconnect, is dropped

**Narrowed.** What is left is a limit, for the reason below. A second reader attacked that argument, with the order of epoll's events and with an agent that is cut off, and it stood.

## How it showed

A held migration's destination agent was paused while `finish` answered 200. A client then wrote, sent `NBD_CMD_DISC` and closed, without waiting for an answer. The write never landed: in 4 runs of 4, and in none of 60 with no pause. A tester of NBD clients found it.

## Cause

The agent drops the writes of every client that left before the agent heard that the hold was lifted.

## Why the agent can't fix it

Take two histories. In both, the agent is paused first and resumed last.

| | While it is paused | What is promised |
| --- | --- | --- |
| A | The client writes, disconnects and closes. Then `finish` answers. | The write is dropped (P9). The source may have written newer data after it. |
| B | `finish` answers. Then the client writes, disconnects and closes. | The write lands. |

The client talks only to the agent, so the logs and the catalog are the same in both. So are the bytes in the agent's sockets. Whatever the agent does in one, it does in the other. It keeps P9, since that guards acknowledged data, and B's write has no acknowledgement.

| Idea | Result |
| --- | --- |
| Ask the lead volume's log before dropping a write | It says "lifted" in both. A build that kept such writes until that answer passed B, and in A overwrote the source's acknowledged write. |
| Have the kernel say when the bytes came | With `SO_TIMESTAMP`, a Unix stream socket gave no time. A `SOCK_SEQPACKET` one did, but NBD clients can't connect to that. It would also rest P9 on two machines' clocks. |
| Keep the write if the source has written nothing since the agent last looked | That lands a departed client's held write in A. |
| Let `finish` answer only once the destination has heard | That rules B out. But `switch` and `finish` would then fail for as long as a destination is down. |

## Fix

`switch` and `finish` of a held migration send the destination its export as claimed, and wait up to 3 s for the answer if that host is connected. The agent answers once it has lifted the hold. So B needs an agent that is paused for all of those 3 s, or cut off from the controllers.

## Tests

`a_paused_agent_drops_a_write_whose_client_disconnected_before_finish` is A, and shows the wait. `an_agent_that_is_paused_once_finish_has_answered…` is B with an agent that has heard.

## Cost

Each of those calls takes one more round trip, and a flush of the agent's folder.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `an_agent_that_is_paused_across_finish…` is expected to fail.
