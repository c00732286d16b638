"""933. After 256 mistaken roots, the cure with `last` makes a node ready without the root that it names.

The control names 255 mistaken roots.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 2, "--consensus-slots")
    leader, node = net.start()

    def publish(slot, parent):
        net.open(net.nodes, slot)
        return leader.publish(slot, parent, b"block").must()

    leader.call("AllowSigningFrom", slot=0).must()
    chain = [publish(0, b"")]
    must(lambda: node.set_cut(chain).must().rooted, "the first root")
    net.cut(node)
    for slot in range(1, 10):
        chain.append(publish(slot, chain[-1]))
    for n in range(255 if CONTROL else 256):
        node.set_cut([os.urandom(24) + (20 + n).to_bytes(8, "little")], last=False).must()
    assert not node.status().ready
    assert not node.set_cut(chain[-1:]).must().rooted
    time.sleep(3)
    status, blocks = node.status(), node.call("GetBlocks", list, first_slot=0)
    given = sum(part.HasField("info") for part in blocks.value or ())
    return status.ready, f"3 s after slot 9 was named, the root is {status.root.slot}, ready: {status.ready}; GetBlocks: {blocks.code}, {given} of 10"


run(main)
