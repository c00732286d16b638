"""934. A root that passes over more blocks than memory keeps does not confirm a proof, so `equivocation` never comes.

Slots follow consensus, in 16 lanes. Node 2's engine skips slot 1, which its leader signs twice, so it gets `unconfirmed_proof`.
The lane's next root comes 300 blocks later. With --control it comes 200 blocks later.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net([10] * 4, played=[3], schedule="consensus", lanes=16, max_block_bytes=100_000).start()
    cheat, (*others, skipper) = net.played[3], net.nodes
    a, b = (cheat.sign(16, None, data) for data in (b"version A", b"version B"))
    cheat.serve(a)
    for node in others:
        node.open(1, 3)
        cheat.send(node.index, a[0])
    assert wait(lambda: all(node.has(id_of(a)) for node in others), 10)
    cheat.send(0, b[0])
    assert wait(lambda: skipper.told("unconfirmed_proof"), 10)
    parent = id_of(a)
    skipper.api.AwaitBlock(pb.AwaitBlockRequest(id=parent), 10)
    for slot in range(2, 200 if "--control" in sys.argv else 300):
        for node in net.nodes:
            node.open(slot, 0)
        parent = others[0].publish(slot, parent, b"block")
        time.sleep(0.01)
    assert wait(lambda: skipper.has(parent, "connected"), 20)
    assert skipper.set_root([parent] + [None] * 15)
    if wait(lambda: skipper.told("equivocation"), 30):
        return False, "`equivocation` followed the root"
    return True, f"no `equivocation` in 30 s, although ListProofs now says confirmed: {skipper.proofs()[0].leader_confirmed}"


run(main)
