"""1074. Second versions of long-final blocks are dropped beyond about 260, although their signer's ration is 1,024.

One shred of each of 400 second versions comes within a second. With --control the node has one lane, and so still has
those blocks' links in memory.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

LANES, COUNT = (1 if "--control" in sys.argv else 64), 400


def main() -> tuple[bool, str]:
    net = Net([10] * 2, played=[1], schedule="consensus", lanes=LANES, max_block_bytes=20_000).start()
    cheat, (node,) = net.played[1], net.nodes
    tip, rivals = None, []
    for slot in range(1, COUNT + 270):
        block = cheat.sign(slot * LANES, tip, b"version A")
        rivals.append(cheat.sign(slot * LANES, tip, b"version B"))
        cheat.serve(block)
        node.open(slot, 1)
        cheat.send(0, block[0])
        tip = id_of(block)
        node.api.AwaitBlock(pb.AwaitBlockRequest(id=tip), 10)
        assert node.set_root([tip] + [None] * (LANES - 1))
    time.sleep(20)
    for rival in rivals[:COUNT]:
        cheat.send(0, rival[0][:1])
        time.sleep(0.002)
    wait(lambda: len(node.told("equivocation")) >= COUNT, 90)
    proofs, unsaved = len(node.proofs()), len(node.told("evidence_unsaved"))
    return proofs < COUNT, f"{proofs} proofs of {COUNT}, evidence_unsaved: {unsaved}"


run(main)
