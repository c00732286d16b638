"""750. A transport drops the shreds that neither its link nor its queue takes, and `publish` still succeeds.

The leader declares 1 Gbit/s and has 150 Mbit/s, so a block of 30 MB overflows its queue, which is empty again in time.
In the control its link has no limit. Either `publish` must fail and say why, or a peer gets the block.
"""

import time

from hostlab import CONTROL, Node, finish, write_validators

nodes = [Node(n) for n in range(4)]
leader = nodes[0]
write_validators(nodes, [leader], "max_block_bytes = 32000000")
for node in nodes:
    node.settings = "ledger = false" + "\nsocket_buffer_bytes = 212992" * (node is leader)
    node.start()
time.sleep(2)
assert leader.publish(1000).returncode == 0
if not CONTROL:
    leader.sh("tc qdisc add dev eth0 root tbf rate 150mbit burst 16000 limit 20000000")
result = leader.publish(30_000_000)
drops = leader.metric("send_drops_total")
leader.kill()
assert CONTROL or drops > 100, "the leader was too slow to overflow its queue"
if result.returncode:
    assert not CONTROL and "no peer has shown" in result.stderr, result.stderr
    finish(True, result.stderr.splitlines()[-1])
has_come = nodes[1].call("get", result.stdout.strip(), prefix=["sh", "-c", 'timeout 15 "$@" >/dev/null', "sh"]).returncode == 0
finish(has_come, f"publish succeeded after {drops:.0f} drops, and a peer {'got' if has_come else 'never got'} the block")
