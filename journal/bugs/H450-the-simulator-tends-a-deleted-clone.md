# H450: the simulator's controller panicked over a deleted clone

**Fixed.** The fault was the simulator's alone.

A sweep of new seeds failed 9112695 with "no entry found for key". A clone was deleted while it filled, and then so was its source, which was erased first.
The task that tells a clone of its source's moves looked that source up. It now ends if the clone is deleted and its source has gone. A live clone's missing source still panics.

The seed fails without the fix, and passes with it. No test keeps it, since seeds re-roll.
