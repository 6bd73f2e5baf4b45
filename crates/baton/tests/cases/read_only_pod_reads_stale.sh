#!/bin/bash
# Two pods on one node share a block claim, and one has it read-only. That one gets a loop device with a page cache
# of its own, which kubelet keeps open. So it goes on reading what it first read, after the other has saved newer data.
# With `control`, the reader's claim is not read-only. It needs `scripts/setup.sh kubernetes`.
exec "$(dirname "$0")/rigs/kubernetes.sh" case_read_only "$@"
