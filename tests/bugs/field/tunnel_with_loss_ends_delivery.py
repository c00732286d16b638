"""One validator has an MTU of mtu=BYTES, as behind WireGuard, and loses loss=P% of its packets. Fragments and ICMP pass.

The control has the same loss and an MTU of 1,500. Right: that validator gets 99% of the blocks on time.
"""

from hostlab import (
    CONTROL,
    Node,
    are_on_time,
    finish,
    launch,
    option,
    sh,
    stream,
    write_validators,
)

nodes = [Node(n) for n in range(5)]
narrow = nodes[-1]
if not CONTROL:
    mtu = option("mtu", 1420)
    sh(f"ip link set port4 mtu {mtu}")
    narrow.sh(f"ip link set eth0 mtu {mtu}")
narrow.sh(
    "nft add table ip f; nft add chain ip f p '{ type filter hook prerouting priority -450; }';"
    f"nft add rule ip f p iifname eth0 numgen random mod 100 '<' {option('loss', 2)} drop"
)
write_validators(nodes, nodes[:2])
launch(nodes)
blocks, _ = stream(nodes[:2], option("size", 4_000_000), 20)
assert are_on_time(nodes[:-1], blocks), "the others were late too"
finish(are_on_time([narrow], blocks), "the validator behind the tunnel should get its blocks on time")
