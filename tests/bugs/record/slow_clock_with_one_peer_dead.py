"""1203. Bug 713 is back for a node with a third of the stake, if one of its two peers is dead.

The stakes are 1000, 1001 and 1000. In the control they are equal.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, Cluster, run, slow_clock


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 3)
    text = net.file.read_text()
    entry = text.split("[[validator]]")[2]
    text = text if CONTROL else text.replace(entry, entry.replace("stake = 1000", "stake = 1001"))
    net.file.write_text(f"leaders = {[net.keys[0].hex()]}\n{text}")
    net.nodes[1].env = slow_clock(folder, 8)
    leader, node = net.start(0, 1)
    leader.call("AllowSigningFrom", slot=0).must()
    chain, lacked = [(0.0, b"")], 0.0
    for nth in range(70):
        net.wait_for_slot(slot := net.slot() + 1)
        leader.set_cut([block := leader.publish(slot, chain[-1][1], b"block").must()]).must()
        chain.append((time.time(), block))
        node.set_cut([[it for at, it in chain if at < time.time() - 8][-1]]).must()
        if nth > 50 and (status := node.status()).current:
            lacked = max(lacked, time.time() - chain[[it for _, it in chain].index(status.root.id) + 1][0])
    assert node.status().root.id
    return lacked > 5, f"while current, after 20 s, the node lacked a block that had been final for {lacked:.1f} s"


run(main)
