"""1033. A root that peers have is not fetched while the node holds a later named block whose parent nobody sends.

This is bug 245 with a block that exists. In the control the last root is a made-up id, as there.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 4, "--consensus-slots")
    leader, lone, peer = net.start(0, 1, 2)
    for each in leader, lone:
        each.call("AllowSigningFrom", slot=0).must()

    def publish(by, slot, parent, others):
        net.open([by, *others], slot, by.index)
        return by.publish(slot, parent, b"block").must()

    first = publish(leader, 1, b"", [peer])
    second = publish(leader, 2, first, [peer])
    for each in leader, peer:
        each.set_cut([second]).must()
    net.cut(lone)
    absent = publish(lone, 3, second, [])
    lone.stop()
    time.sleep(2)
    node = net.nodes[3].start()
    last = publish(leader, 4, absent, [peer, node])
    node.call("AwaitBlock", id=last).must()
    net.cut(node)
    for root in first, second, bytes(24) + last[24:] if CONTROL else last:
        node.set_cut([root]).must()
        time.sleep(1.5)
    net.heal(node)
    is_rooted = until(lambda: node.status().root.id == second, 20)
    return not is_rooted, f"slot 2 is named, and two peers have rooted it; the node's root is slot {node.status().root.slot}"


run(main)
