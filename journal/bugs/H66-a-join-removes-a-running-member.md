# H66: a controller's successor removed the only member of etcd that it could reach

## How it showed

A tester of [H62's fix](H62-a-controller-cannot-join-again.md), which had caused it, moved a running controller that had itself invited its successor. The join removed its member of etcd, and then failed. And an old machine that had its name back was left with no member.

## Cause

`join` removed its predecessor whether or not that ran. With a config, it did not look at etcd at all.

## Fix

`join` refuses while the predecessor's member answers. A machine that has its config, and whose member is no longer listed, sets its data aside and makes a new one.

A member that an abandoned join has added has no name. It must still be removed by hand before another address can join, and the guide says so.

## Tests

`a_controllers_successor_takes_no_member_of_etcd_away_that_still_runs` and `a_controller_that_has_its_name_back_has_a_member_of_etcd_again` failed without the fix.

## Cost

One of only two controllers can't be replaced under its name, since etcd needs both.

## Review

A tester ran real joins with etcd. While the old member runs, the join is refused and nothing changes. A dead controller was replaced, and an old machine had its name back; each cluster then survived the loss of another controller. The same machine joined again while running, stopped, without credentials, with a peer down, and as the only controller; its data was never set aside.
