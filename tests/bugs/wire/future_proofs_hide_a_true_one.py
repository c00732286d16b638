"""932. Proofs in far-future slots keep full nodes from ever offering a recent one, so bug 773 is back.

The leader signs 250 far-future slots twice. Later it signs the running slot twice, while a transport is cut off for 5 s.
With --control it signs no future slot.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net([10] * 4, played=[3], leaders=[3], config=lambda n: "ledger = false" * (n == 2)).start()
    cheat, (*full, transport) = net.played[3], net.nodes
    decoys = 0 if "--control" in sys.argv else 250

    def sign_twice(slot):
        for data in b"version A", b"version B":
            cheat.send(0, cheat.sign(slot, None, data)[0][:1])

    time.sleep(1.5)
    for n in range(decoys):
        sign_twice(10**9 * (n + 1))
        time.sleep(0.11)
    wait(lambda: all(len(node.told("equivocation")) >= decoys for node in full), 5)
    sleep_until(net.start_of(slot := net.slot() + 2))
    net.cut = {transport.index}
    net.faults()
    sign_twice(slot)
    assert wait(lambda: all(node.told("equivocation", slot) for node in full), 5), "the full nodes have no proof"
    time.sleep(5)  # Until partners no longer push version A.
    net.cut = set()
    net.faults()
    if wait(lambda: transport.told("equivocation", slot), 30):
        return False, "the transport reported the equivocation"
    return True, "the transport never reports the running slot's equivocation, which both of its peers hold"


run(main)
