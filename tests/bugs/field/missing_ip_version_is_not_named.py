"""Of three validators, one has only IPv4, one only IPv6, and one has both and is listed with IPv4.

The log and the doctor of each of the first two must name the version that it lacks, and those of the third none.
"""

import time

from hostlab import PORT, Node, finish, sh, write_validators

nodes = only4, only6, both = [Node(n) for n in range(3)]
sh("sysctl -qw net.ipv6.conf.all.forwarding=1")
for node in only6, both:
    sh(f"ip addr add fd91:{node.n}::1/64 dev port{node.n} nodad")
    node.sh(f"ip addr add fd91:{node.n}::2/64 dev eth0 nodad; ip -6 route add default via fd91:{node.n}::1")
only6.sh("ip -4 addr flush dev eth0")
only6.address = f"[fd91:1::2]:{PORT}"
write_validators(nodes, [both])
for node in nodes:
    node.start()
time.sleep(1)
wrong = []
for node, lacks in (only4, ["IPv6"]), (only6, ["IPv4"]), (both, []):
    for source, text in ("log", node.log()), ("doctor", node.doctor()):
        print(*(line for line in text.splitlines() if "IPv" in line), sep="\n")
        if [it for it in ("IPv4", "IPv6") if f"no {it} route" in text] != lacks:
            wrong.append(f"the {source} of node {node.n}")
finish(not wrong, f"{len(wrong)} of 6 are wrong about the IP versions: {wrong}")
