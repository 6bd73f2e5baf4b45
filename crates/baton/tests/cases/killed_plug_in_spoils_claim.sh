#!/bin/bash
# A format that is cut short is known only to that node, and only for that generation. If the pod is replaced, the claim is neither
# blank nor usable. With `control`, the plug-in is not killed. It needs `scripts/setup.sh kubernetes`.
exec "$(dirname "$0")/rigs/kubernetes.sh" case_format "$@"
