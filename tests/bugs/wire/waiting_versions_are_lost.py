"""1232. Second versions that wait for their comparison are lost by a kill 4 s later, or by a clean stop (--stop).

This is bug 1074 with 800 versions, which is within their signer's ration of 1,024. With --control there is no restart.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

LANES, COUNT = 64, 800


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
    time.sleep(4)
    if "--control" not in sys.argv:
        node.kill(signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
        node.start()
        node.set_root([tip] + [None] * (LANES - 1))
    proofs = -1
    while proofs < (proofs := len(node.proofs())) < COUNT:
        print(proofs, flush=True)
        time.sleep(20)
    return proofs < COUNT, f"{proofs} proofs of {COUNT}, evidence_unsaved: {len(node.told('evidence_unsaved'))}"


run(main)
