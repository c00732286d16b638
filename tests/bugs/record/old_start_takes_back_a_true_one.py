"""935. With lanes, a `StartFrom` that is behind the root in one lane takes back the true start of another.

This is bug 774 by the other call. The control leaves the old cut out.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 3, "--lanes", 2, "--slots-per-leader", 0)
    *leaders, node = net.start()

    def publish(lane, parent):
        net.wait_for_slot(slot := net.slot() + 1)
        return leaders[lane].publish(slot, parent, b"block", lane).must()

    time.sleep(1)
    old = [publish(0, b""), publish(1, b"")]
    new = [publish(0, old[0])]
    for block in *old, *new:
        node.call("AwaitBlock", id=block).must()
    net.cut(node)
    new.append(publish(1, old[1]))
    events = node.events()
    node.call("StartFrom", cut=pb.Cut(tips=new)).must()
    must(lambda: node.status().lanes[0].root.id == new[0], "the held tip")
    time.sleep(1)
    if not CONTROL:
        print("the old cut:", node.call("StartFrom", cut=pb.Cut(tips=old)))
    net.heal(node)
    arrives = until(lambda: node.status().lanes[1].root.id == new[1], 10)
    refused = new[1] in [it.id for it in kinds(events, "root_refused")]
    status, blocks = node.status(), node.call("GetBlocks", list, lane=1, first_slot=0)
    given = sum(part.HasField("info") for part in blocks.value or ())
    return refused or not arrives, (
        f"the final block is refused: {refused}, rooted 10 s later: {arrives}; ready: {status.ready}; GetBlocks: {blocks.code}, {given} of 2"
    )


run(main)
