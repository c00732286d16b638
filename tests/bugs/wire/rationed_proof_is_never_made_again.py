"""936. A proof that the ration puts off is never made again, because its slot has just been retired.

200 rooted slots get the first set of a second version, 20 ms apart. That is within the budgets for comparisons and witnesses.
With --control they come 120 ms apart, so that no proof is put off.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net([10] * 3, played=[2], leaders=[2], slot_ms=20, lead_in=2).start()
    cheat, parent, slots = net.played[2], None, range(5, 205)
    for slot in slots:
        cheat.serve(a := cheat.sign(slot, parent, b"version A"))
        sleep_until(net.start_of(slot))
        for node in net.nodes:
            cheat.send(node.index, a[0])
        parent = id_of(a)
    assert wait(lambda: all(node.set_root([parent]) for node in net.nodes), 20)
    seconds = [cheat.sign(slot, None, bytes(SET))[0][:1] for slot in slots]
    sleep_until(net.start_of(slots[-1]) + 10)
    for shred in seconds:
        cheat.send(0, shred)
        time.sleep(0.12 if "--control" in sys.argv else 0.02)
    wait(lambda: all(len(node.told("equivocation")) == 200 for node in net.nodes), 70)
    told = {it.place for node in net.nodes for kind in ("equivocation", "evidence_unsaved") for it in node.told(kind)}
    quiet = time.time() - max(it.at for node in net.nodes for it in node.told("equivocation"))
    net.nodes[0].kill()
    net.nodes[0].start()
    time.sleep(5)
    return len(told) < 200 and quiet > 15, (
        f"{len(told)} of 200 equivocations are reported by any node, the last {quiet:.0f} s ago; "
        f"5 s after a restart: {len(net.nodes[0].proofs())}")


run(main)
