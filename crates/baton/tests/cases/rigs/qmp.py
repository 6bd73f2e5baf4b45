"""qmp SOCKET COMMAND [ARGUMENTS IN JSON]: prints the answer."""

import json
import socket
import sys

s = socket.socket(socket.AF_UNIX)
s.settimeout(20)
s.connect(sys.argv[1])
f = s.makefile("rw")
f.readline()


def ask(command, arguments):
    f.write(json.dumps({"execute": command, "arguments": arguments}) + "\n")
    f.flush()
    while "event" in (answer := json.loads(f.readline())):
        pass
    return answer


ask("qmp_capabilities", {})
answer = ask(sys.argv[2], json.loads(sys.argv[3]) if sys.argv[3:] else {})
print(json.dumps(answer.get("return", answer)))
sys.exit("error" in answer)
