"""1303. A subscriber that resumes with `from_cut` gets a gap and no error, in a lane in which it had seen no root.

In the control it had seen that lane's first root too, so the node says OUT_OF_RANGE.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 2, "--lanes", 2, "--consensus-slots")
    leader, node = net.start()
    leader.call("AllowSigningFrom", slot=0).must()
    cut = [b"", b""]

    def finalize(slot, lane, nodes):
        net.open(nodes, slot, 0, lane)
        cut[lane] = leader.publish(slot, cut[lane], b"block", lane).must()
        for each in nodes:
            each.set_cut(cut).must()

    told = node.events()
    finalize(1, 0, net.nodes)
    if CONTROL:
        finalize(2, 1, net.nodes)
    must(lambda: len(kinds(told, "rooted")) == 1 + CONTROL, "the roots")
    seen = pb.Cut(tips=cut)

    node.stop()
    node.wipe()
    for slot, lane in (3, 1), (4, 1), (5, 1), (6, 0):
        finalize(slot, lane, [leader])
    node.start().call("StartFrom", cut=pb.Cut(tips=cut)).must()
    must(lambda: [lane.root.id for lane in node.status().lanes] == cut, "the start")

    events = []
    end = node.call("Subscribe", lambda stream: [events.append(it) for it in stream], 3, from_cut=seen)
    slots = sorted(block.slot for block in kinds(events, "rooted"))
    is_silent = end.code in ("DEADLINE_EXCEEDED", "CANCELLED")
    return is_silent and 3 not in slots, (
        f"slots 3 to 6 have become final since; the stream gave {slots}, and {'no error' if is_silent else end}"
    )


run(main)
