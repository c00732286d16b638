"""Bug 734. While the archive is down, a leader's blocks on a made-up parent take a node past its limit.

The node must also go on taking the blocks that connect. In the control the archive stays up.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

LIMIT = 10_000_000


def main(folder):
    net = Cluster(folder, "--nodes", 1, "--unstaked", 1, "--slot-ms", 100, "--max-block-bytes", 200_000)
    leader, node = net.nodes
    archive = net.archive(node, LIMIT)
    if not CONTROL:
        archive.rename(archive.with_suffix(".away"))
    net.start()
    must(lambda: net.slot() > 1 and (CONTROL or node.status().archive.fault), "the outage")

    def grow(tip, count):
        while count:
            net.wait_for_slot(slot := net.slot() + 1)
            if block := leader.publish(slot, tip, os.urandom(200_000)).value:
                tip, count = block, count - 1
        return tip

    grow(bytes([7] * 24) + (1).to_bytes(8, "little"), 120)
    is_within = until(lambda: node.status().archive.local_bytes <= LIMIT, 5)
    local_bytes = node.status().archive.local_bytes
    tip = grow(b"", 30)
    has_tip = until(lambda: node.status().tip.id == tip, 60)
    return not (is_within and has_tip), f"it held {local_bytes} bytes, with a limit of {LIMIT}; it connected the true chain: {has_tip}"


run(main)
