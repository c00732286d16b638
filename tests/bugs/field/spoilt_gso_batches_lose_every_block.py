"""A leader's kernel takes GSO batches without an error and then spoils them, so all its blocks are lost in silence.

Lone datagrams leave intact. With percent=P only that share of the batches is lost, and in the control none. The doctor and
the log must name GSO, the blocks must be on time 5 s after the start, and GSO must be used again once the fault has ended.
"""

import time

from hostlab import (
    CONTROL,
    Node,
    are_on_time,
    finish,
    launch,
    nft,
    option,
    stream,
    wire,
    write_validators,
)

nodes = [Node(n) for n in range(10)]
broken, sound = nodes[0], nodes[1:]
wire(15)
# A batch reaches the router in one piece, and is dropped there since it is longer than any lone datagram.
broken.sh("ip link set eth0 gso_max_segs 65535")
rule = f"iifname port0 meta length > 1500 numgen random mod 100 <= {option('percent', 100) - 1} drop;"
nft("table ip f { chain p { type filter hook prerouting priority 0; " + ("" if CONTROL else rule) + " }; }")
write_validators(nodes, nodes[:2])
launch(sound)
told = {"the doctor before the start": broken.doctor()}
launch([broken])
time.sleep(5)
blocks, refusals = stream(nodes[:2], 1_000_000, 12)
is_right = are_on_time(sound, blocks) and not refusals
told |= {"the doctor of the running node": broken.doctor(), "the log": broken.log()}
silent = [name for name, text in told.items() if "GSO batches are lost" not in text]
is_right &= len(silent) == (len(told) if CONTROL else 0) and not any("GSO" in it.log() for it in sound)

nft("delete table ip f")
time.sleep(15)
before = broken.metric("socket_gso_packets_total")
stream([broken], 1_000_000, 2)
batched = broken.metric("socket_gso_packets_total") - before
finish(is_right and batched > 100, f"GSO was not named by {silent}, and {batched:.0f} datagrams used it after the fault")
