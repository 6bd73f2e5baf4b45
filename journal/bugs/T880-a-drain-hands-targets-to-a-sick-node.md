# T880: a drain hands targets to a sick node, which passes them on

## Status

Fixed. No answer is wrong.

## How it showed

`python3 -m check --zones` drained a zone just after a node had run a tenth of the time. Six targets went to that node, which was still judged sick, and left it at once. One went by way of a drained node, and so moved three times. The longest stall was 1.7 s.

On three nodes with twelve written volumes, n2 was stopped and resumed until it was sick. It then ran freely, and n1 was drained as soon as that was allowed. In three runs of four, two or three of n1's four or five targets moved twice. With no sick node each moved once, in three runs.

## Cause

`control/upkeep/drain.rs` picked the heir at random among the replicas that are active and up, and did not ask whether one was sick. A verdict outlasts its cause by about 2 s.

While n2 was still being stopped, the drain was refused in two runs of three, since n2 was behind. A node that is sick and keeps up would not be spared so, by reading.

## Fix

A target is offered to a healthy heir, or else to one that is recovering, and to a sick one only if there is no other.
The controller can't tell whether an heir is current, or in touch with the target. So after twelve rounds, which take 3 s or more, it picks among all of them as before. Otherwise one healthy heir that keeps refusing would hold up the drain.

The transfers of the balancer already pass over a shard that is not healthy, and so does a target that picks its own successor. One that ends the balancer's move goes to the heir that was chosen when the move began.

## Tests

`a_target_is_offered_to_a_sick_heir_only_if_no_better_one_takes_it`, for the choice alone.
The story on three nodes moved 6 of 16 targets twice in three runs of a release build before the fix, and 0 of 41 in six runs of a debug build after it.
