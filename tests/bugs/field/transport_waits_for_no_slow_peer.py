"""2210. A transport's `publish` succeeds promptly while the kernel holds one peer's shreds, since the others have the block.

The leader's queue for the last of four validators passes 8 kbit/s. In the control it has no limit.
"""

import time

from hostlab import CONTROL, Node, finish, write_validators

nodes = [Node(n) for n in range(4)]
leader = nodes[0]
write_validators(nodes, [leader])
for node in nodes:
    node.settings = "ledger = false"
    node.start()
time.sleep(2)
assert leader.publish(1000).returncode == 0
if not CONTROL:
    leader.sh("""
        tc qdisc add dev eth0 root handle 1: htb
        tc class add dev eth0 parent 1: classid 1:1 htb rate 8kbit quantum 1500
        tc filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.91.3.2/32 flowid 1:1
    """)
failures = [it.stderr for it in (leader.publish(200_000) for _ in range(10)) if it.returncode]
assert CONTROL or "backlog 0b" not in leader.sh("tc -s qdisc show dev eth0"), "the kernel held nothing"
finish(not failures, f"{len(failures)} of 10 calls failed {failures[:1]}")
