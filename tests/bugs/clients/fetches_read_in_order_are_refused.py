"""1781. A client that fetches 400 blocks at once, and reads the answers in order, waits 5 s and then has many refused.

Its node lacks the blocks. It has two connections, whose windows do not grow. With --control it fetches 200 at a time.
"""

import os
from collections import Counter

from rig import CONTROL, OPTIONS, cluster, outcome, pb, run


def main():
    holder, node = cluster("--nodes", 2, "--consensus-slots")
    holder.start().allow_signing(0)
    chain = [None]
    for slot in range(1, 401):
        holder.open_slot(slot, holder)
        chain.append(holder.publish(slot, chain[-1], os.urandom(600_000)))
        holder.set_cut(chain[-1:])
    node.start().set_cut([None])
    for slot in range(1, 401):
        node.open_slot(slot, holder)

    OPTIONS.append(("grpc.http2.bdp_probe", 0))
    stubs, codes = [node.connect(), node.connect()], Counter()
    for blocks in [chain[1:201], chain[201:]] if CONTROL else [chain[1:]]:
        calls = [node.call("FetchBlock", pb.FetchBlockRequest(id=it.id), 60, stubs[it.slot % 2]) for it in blocks]
        codes.update(outcome(lambda call=call: list(call))[0] for call in calls)
    if codes["OK"] < 400:
        return f"the fetches gave {dict(codes)}"


run(main)
