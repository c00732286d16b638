"""A transport's `publish` succeeds although its link has not taken the block, so a kill then loses the block.

The leader declares 1 Gbit/s and has 2 Mbit/s, with Linux's default buffer.
In the control its link has no limit. Either `publish` must fail and say why, or a peer gets the block.
"""

import time

from hostlab import CONTROL, Node, finish, write_validators

nodes = [Node(n) for n in range(4)]
leader = nodes[0]
write_validators(nodes, [leader])
for node in nodes:
    node.settings = "ledger = false\nsocket_buffer_bytes = 212992"
    node.start()
time.sleep(2)
assert leader.publish(1000).returncode == 0
if not CONTROL:
    leader.sh("tc qdisc add dev eth0 root tbf rate 2mbit burst 16000 limit 20000000")
result = leader.publish(3_000_000)
leader.kill()
if result.returncode:
    assert not CONTROL and "no peer has shown" in result.stderr, result.stderr
    finish(True, result.stderr.splitlines()[-1])
has_come = nodes[1].call("get", result.stdout.strip(), prefix=["sh", "-c", 'timeout 15 "$@" >/dev/null', "sh"]).returncode == 0
finish(has_come, f"publish succeeded, and a peer {'got' if has_come else 'never got'} the block")
