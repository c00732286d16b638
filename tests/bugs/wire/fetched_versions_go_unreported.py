"""1782. A transport gives its client two versions of an old slot within two seconds, and reports no equivocation.

The client fetches both by their ids. With --control the slot is recent.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main() -> tuple[bool, str]:
    net = Net([10] * 2, played=[1], leaders=[1], lead_in=-60, config=lambda _: "ledger = false").start()
    cheat, (node,) = net.played[1], net.nodes
    slot = net.slot() - (20 if "--control" in sys.argv else 100)
    for data in (b"version A", b"version B"):
        version = cheat.sign(slot, None, data)
        cheat.serve(version)
        parts = node.api.FetchBlock(pb.FetchBlockRequest(id=id_of(version)), 10)
        assert b"".join(it.data for it in parts) == data
        time.sleep(1.5)
    wait(lambda: node.told("equivocation"), 20)
    reports = len(node.told("equivocation"))
    return not reports, f"the transport delivered both versions, and reported {reports} equivocations"


run(main)
