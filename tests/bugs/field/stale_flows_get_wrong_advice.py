"""A validator runs in a container whose UDP port its host publishes, and restarts with another private address.

The host keeps the old flows, so the node hears nobody. Its log must give a command for the host, and that must cure it.
"""

import re

from hostlab import (
    PORT,
    Node,
    are_on_time,
    finish,
    launch,
    sh,
    stream,
    write_validators,
)

nodes = [Node(n) for n in range(4)]
leader, pod = nodes[0], nodes[3]
pod.address = f"10.91.100.1:{PORT}"
sh("ip addr add 10.91.100.1/32 dev lo")


def place(ip):
    """The router is the container's host."""
    pod.sh(f"ip addr flush dev eth0; ip addr add {ip}/24 dev eth0; ip route replace default via 10.91.3.1")
    sh(f"""nft 'table ip n; flush table ip n; table ip n {{
      chain i {{ type nat hook prerouting priority -100; ip daddr 10.91.100.1 udp dport {PORT} dnat to {ip}; }}
      chain o {{ type nat hook postrouting priority 100; iifname port3 snat to 10.91.100.1; }}; }}'""")


place("10.91.3.2")
write_validators(nodes, [leader])
launch(nodes)
assert are_on_time([pod], stream([leader], 100_000, 2)[0])
pod.kill()
place("10.91.3.3")
pod.start()
assert not are_on_time([pod], stream([leader], 100_000, 5)[0])
advice = next(line for line in pod.log().splitlines() if "no member is heard" in line)
if not (command := re.search("`(conntrack [-a-zA-Z ]+)`", advice)):
    finish(False, advice)
sh(command[1])
stream([leader], 100_000, 5)
finish(are_on_time([pod], stream([leader], 100_000, 3)[0]), advice)
