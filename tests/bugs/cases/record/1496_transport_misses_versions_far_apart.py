"""1496. A transport delivers two versions of a slot that come 40 s apart, and reports no equivocation.

With --control they come 1 s apart.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(2, schedule="consensus")
    cheat, node = net.nodes
    cheat.top = node.top = "ledger = false"
    net.start()
    events = node.stream("Subscribe")
    node.read("FetchBlock", id=net.lead(cheat, 1, data=b"one")).must()
    cheat.kill()
    node.call("OpenSlot", slot=2, leader=node.key).must()
    time.sleep(1 if CONTROL else 40)
    net.start([cheat])
    node.read("FetchBlock", id=net.lead(cheat, 1, data=b"two", at=[cheat])).must()
    proofs = until(lambda: events.of("equivocation"), 6)
    return not proofs, f"it gave both versions, and {len(proofs)} proofs"


run(main)
