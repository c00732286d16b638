"""3506. Slots that are opened while a mistyped start stands are never reported missing, even after it is corrected.

With --control no start is mistyped. It is built on the rig of `record`.
"""

import os
import time

from rig import CONTROL, Net, pb, run, until


def main():
    net = Net(2, schedule="consensus")
    peer, joiner = net.nodes
    net.start([peer])
    start = net.lead(peer, 5)
    peer.root(start)
    events = joiner.start().stream("Subscribe")
    if not CONTROL:
        joiner.call("StartFrom", block=pb.BlockRef(id=os.urandom(24) + (500).to_bytes(8, "little"))).must()
    for slot in 6, 7:
        joiner.call("OpenSlot", slot=slot, leader=peer.key).must()
    time.sleep(3.5)
    joiner.call("StartFrom", block=pb.BlockRef(id=start)).must()
    joiner.root(start)
    joiner.root(net.lead(peer, 9, start))
    until(lambda: len(events.of("missing")) == 2, 5)
    missing = events.of("missing")
    return missing != [6, 7], f"the chain goes from slot 5 to slot 9, and of the opened slots 6 and 7 these are missing: {missing}"


run(main)
