# W16: an agent's older saved export was never brought up to date

## How it showed

A volume grew, and its agent restarted with its latest save damaged. Data past the old end then got EINVAL for good.

The review that made the list found it.

## Cause

The agent fell back on the save before. Controllers compared only generations, and so saw nothing to send.

## Fix

What a controller is told has been saved is in both slots, so damage to one needs no controller. When it joins, an agent says whether it has exports that no controller has sent since it
started, and is then sent all of its attachments. An old copy of its whole folder still serves the old size until that has happened.

## Tests

- `an_agent_whose_latest_save_is_damaged_is_told_the_size_of_a_volume_that_has_grown`
- `an_agent_with_a_damaged_save_needs_no_controller_and_one_with_an_old_folder_is_told`

## Cost

A second flush on the host when an export is made or changed, which is never in a blackout. A field in `HostJoins`. One commit to the catalog for each attachment after an agent's restart.

## Review

A reviewer found [W39](W39-a-save-in-one-slot.md).
