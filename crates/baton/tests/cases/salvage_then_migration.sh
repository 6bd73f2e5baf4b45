#!/bin/bash
# A salvage renames a running VM's volume. The attacher then connects the new volume to that VM by itself, while the guest goes on
# with the old one, whose nodes have returned. So its next migration arrives on the new one, which lacks its writes.
# With `control`, there is no salvage. It needs `scripts/setup.sh kubernetes`.
NODES=6 exec "$(dirname "$0")/rigs/kubernetes.sh" case_salvage "$@"
