# H51: held writes waited on after their switch, if no controller reached the agent

## How it showed

A tester of [L33's fix](L33-a-guest-runs-twice.md) cut the controller from the destination's agent. `switch` answered 200, and a write got no answer.

## Cause

Only a controller's command ended the hold.

## Fix

While it holds a write, the agent asks the lead volume twice a second whether its grant has been claimed or withdrawn. It then goes on as if it had made the claim itself.

## Tests

`held_writes_go_on_though_no_controller_tells_their_agent_of_the_switch`.

## Cost

Two entries a second in the lead's log, while a write is held.

## Review

A tester reran the cut and the restart, which pass. By reading, the agent claims by itself only once the lead volume says that the grant is claimed or withdrawn, so it can't make the switch.
