# T175: a deep queue waits 25 s on full nodes with slow drives

## Status

Fixed. It lost no data.

## How it showed

A tester of full nodes found it. 0.2.0 has it too.

Three nodes were 93% full, and their drives took 20 ms. A guest queued 1,024 requests of 4 KiB, of which 640 needed room. The last write was answered after 25 s, and the last read after 24 s (B7, C17). With room, all took 0.2 s.

## Cause

By reading: each refusal costs a new session, and so a flush. The agent fails refused writes together only once they have waited 5 s (`is_old`). It counted from when it took each, but takes only twice its credit. The rest wait in the socket, and each window started its own 5 s.

## Fix

The age counts from when the guest's queue was last seen to be empty. The agent already knew that, for its pacing.

## Tests

`a_deep_queue_is_answered_in_time_by_full_nodes_with_slow_drives`.
