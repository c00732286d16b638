"""232. A subscriber that resumes as the guide says misses most refusals when many roots are taken back at once.

    --control   only 1,000 roots are taken back
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, cluster, outcome, pb, run, until

ROOTS = 1000 if CONTROL else 60_000


def main():
    node, peer = cluster("--nodes", 2, "--consensus-slots")
    for it in node, peer:
        it.start().allow_signing(0)

    def grow(slot, parent):
        node.open_slot(slot, node), peer.open_slot(slot, node)
        block = node.publish(slot, parent, b"block")
        until(lambda: node.set_cut([block]), 60, f"the root of slot {slot}")
        return block

    first = grow(1, None)
    untold = {os.urandom(24) + slot.to_bytes(8, "little") for slot in range(100, 100 + ROOTS)}
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda it: node.call("SetRoot", pb.SetRootRequest(cut=pb.Cut(tips=[it]))), untold))
    stream = node.open("Subscribe", pb.SubscribeRequest(from_slot=first.slot))
    node.set_cut([first], timeout=60)
    second = grow(2, first)

    def read():
        for event in stream:
            untold.discard(event.root_refused.id)
            if event.rooted.id == second.id:
                return

    while (end := outcome(read))[0] == "RESOURCE_EXHAUSTED":
        stream = node.open("Subscribe", pb.SubscribeRequest(from_slot=first.slot))
    if untold:
        return f"the subscriber got {ROOTS - len(untold)} of {ROOTS} refusals, and then {end[0]}"


run(main)
