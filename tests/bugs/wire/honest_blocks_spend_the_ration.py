"""931. Honest blocks use up their leader's ration of evidence at a node whose engine stalls, and a second version is lost.

Slots follow consensus. Node 2's engine opens no slot from slot 20 to slot 900, about 10 s, and then opens them all.
The leader signs one small block in each slot, and all become final. In slot 320 it gives node 2 another version.
With --control the stall begins in slot 300, so that the ration is not spent by then.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

STALL, TWICE, END = 300 if "--control" in sys.argv else 20, 320, 900


def main():
    net = Net([10] * 4, played=[3], schedule="consensus", max_block_bytes=100_000).start()
    leader, stalled, parent, blocks = net.played[3], net.nodes[2], None, {}
    for slot in range(END):
        blocks[slot] = leader.sign(slot, parent, b"version A")
        if slot == TWICE:
            b = leader.sign(slot, parent, b"version B")
        parent = id_of(blocks[slot])
    for slot, a in blocks.items():
        running = [node for node in net.nodes if node is not stalled or slot < STALL]
        leader.serve(a)
        for node in running:
            node.open(slot, 3)
        for node in net.nodes:
            leader.send(node.index, (b if slot == TWICE and node is stalled else a)[0])
        time.sleep(0.01)
        for node in running * (slot % 10 == 9):
            node.set_root([id_of(a)])
    for slot in range(STALL, END):
        stalled.open(slot, 3)
    stalled.set_root([parent])
    assert wait(lambda: all(node.status().root.id == parent for node in net.nodes), 60), "the chain is not rooted"
    print({k: v for k, v in stalled.counters().items() if "unopened" in k})
    if wait(lambda: all(node.proofs() for node in net.nodes), 30):
        return False, "every node has the proof"
    return True, f"node 2 got all of B and rooted A; proofs: {[len(it.proofs()) for it in net.nodes]}, evidence_unsaved: {len(stalled.told('evidence_unsaved'))}"


run(main)
