# W53: a write past the end gets ENOSPC, where the list of promises says EINVAL

The outside check reported it, against the list that was saved at the start. Nothing is written, and no data is at risk.

The review that made the list of bugs had seen it too. It found that NBD's specification asks for ENOSPC there, and that the mistake was the document's. So PROMISES.md was mended, and the answer was kept.
`a_write_past_the_end_is_out_of_space_and_other_bad_requests_are_invalid` pins it. There is no change to review, and no cost.
