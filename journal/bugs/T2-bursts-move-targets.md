# T2: Bursts of load moved targets without end, and the rule against that kept a target on a slow drive

## How it showed

One VM overloaded its drive for 1.2 s in every 15. Its target moved at each of eight bursts, and its neighbours' with it.
And a volume that had just left one slow drive stayed on a second, where reads waited for over 30 s. The review that made the list found both.

## Cause

A volume guessed from time alone whether its own load had made its target sick: it had, if the next target fell sick within 10 s. That was too short for bursts, and wrong for two faults in a row.

## Fix

A shard now tells in its heartbeats whether it has been slow only while it was given more work than before (`health/load.rs`). A volume remembers for an hour that it has left a sick target. If the next one is sick too:

| That target is | The volume stays |
| --- | --- |
| Overloaded | Until it is four times worse than the one that was left, or takes 3 s |
| Slow at the load that it had | The same, but only up to 1 s, and for 10 s after the move. That time doubles with each such move |

Long round trips count as load too, if the shard is overloaded.

## Tests

- `a_volume_whose_bursts_overload_any_drive_moves_once`, and `bursts_of_any_length_and_spacing_move_a_volume_once`
- `a_target_leaves_a_slow_disk_though_it_has_just_left_another`, and `a_volume_that_has_left_one_slow_drive_leaves_another_that_is_no_worse`
- `trouble_that_is_not_seen_to_be_load_moves_a_volume_ever_more_rarely`

## Cost

One more field in a heartbeat. A fault that begins together with a rise in load is taken for overload, within the bounds above. The memory is lost when both followers restart.

The node that once lost 458 targets on a fleet of 98 has not been explained. That run was not repeated.

## Review

A tester slowed the drive of the target of the moment to 1.5 s, four times in a row, 9 s apart. The target moved each time, and no request waited over 1.5 s. Bursts of load were not run.
