# H38: a drive with two damaged labels was refused as one of a later version

## How it showed

A sweep of the simulator failed seeds 81002585 and 81003942. The node would not start, and said that the drive had format version 50 and that there was no way back. That left an operator with no true advice.

## Cause

A label that fails its checksum may be of version 17, which had other checksums. So its version was believed unchecked, and a flipped bit had changed that.

## Fix

An unchecked version is believed only if both labels show it. Otherwise the drive is refused as any other is whose labels are both gone.

At first one label that showed 17 was believed too, since no flipped bit makes 17 of 18. But one makes it of 19, as seed 3000002821 showed (H83). The test now flips each bit in turn.

## Test

`a_drive_whose_labels_are_both_damaged_is_not_taken_for_one_of_another_version`

## Cost

A drive of version 17 that has lost a label is refused without its version being named.

## Review

A tester damaged a real drive's labels in six ways. With one label left the node started. With differing damage in both it refused the drive as someone else's. The same flipped bit in both still gives "version 50", and two flipped bits that make 17 give that version's advice, as the rule implies. The node refused to start in each of those cases.
