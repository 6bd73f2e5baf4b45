# T880: a drain hands targets to a sick node, which passes them on

## Status

Open. It was found after the last change to 0.4.0's code. No answer is wrong.

## How it showed

`python3 -m check --zones` drained a zone just after a node had run a tenth of the time. Six targets went to that node, which was still judged sick, and left it at once. One went by way of a drained node, and so moved three times. The longest stall was 1.7 s.

On three nodes with twelve written volumes, n2 was stopped and resumed until it was sick. It then ran freely, and n1 was drained as soon as that was allowed. In three runs of four, two or three of n1's four or five targets moved twice. With no sick node each moved once, in three runs.

## Cause

`control/upkeep/drain.rs` picks the heir at random among the replicas that are active and up, and does not ask whether one is sick. A verdict outlasts its cause by about 2 s.

While n2 was still being stopped, the drain was refused in two runs of three, since n2 was behind. A node that is sick and keeps up would not be spared so, by reading.

## The fix to try

Prefer an heir whose last report has no verdict, and take a sick one only if there is no other.

## Tests

None. The check shows it when a drain follows `stutter-node` at once.
