"""Five validators at an MTU of 1,420 pass blocks of 6 MB over links that copy nothing. In the control the blocks have 50 kB.

Right: no datagram is taken for a repeat, since the halves of shreds and the messages in one are dropped.
What is left of the bug is a few repeats. Over 20 for each block fail the script, where there once were 170 and 1,700.
"""

from hostlab import CONTROL, Node, finish, launch, sh, stream, write_validators

nodes = [Node(n) for n in range(5)]
for node in nodes:
    sh(f"ip link set port{node.n} mtu 1420")
    node.sh("ip link set eth0 mtu 1420")
write_validators(nodes, nodes[:2])
launch(nodes)
blocks, _ = stream(nodes[:2], 50_000 if CONTROL else 6_000_000, 10)
assert len(blocks) >= 4, "too few blocks were published"
repeats = sum(node.metric("repeated_datagrams_total") for node in nodes)
assert repeats <= 20 * len(blocks), f"the fixed part is back: {repeats:.0f} repeats in {len(blocks)} blocks"
finish(repeats == 0, f"{repeats:.0f} datagrams of {len(blocks)} blocks were taken for repeats")
