"""A store whose versions of one slot add up to over 33 MiB cannot serve all of them, in one message or in several.

A leader signs five versions of a slot, each of the default largest size. The store has them all.
It answers with every block that it holds of that slot, one in each message, and calls `ServeBlocks` again whenever that ends.
A peer calls `FetchBlock` for the last version.

    --control   the leader signs one version
"""

import os
import queue
import time

from rig import CONTROL, background, cluster, outcome, pb, run


def fetch(node, block, seconds):
    parts = list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), seconds))
    return pb.StoredBlocks.Block(headers=parts[0].headers, data=b"".join(it.data for it in parts))


def main():
    holder, peer = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    blocks, copies, endings = [], [], []
    for _ in range(1 if CONTROL else 5):
        holder.start().allow_signing(0)
        holder.open_slot(1, holder)
        blocks.append(holder.publish(1, None, os.urandom(8_000_000), when_signed=True))
        copies.append(fetch(holder, blocks[-1], 10))
        holder.stop()
    holder.start(), peer.start()

    def serve():
        answers = queue.SimpleQueue()
        for request in holder.open("ServeBlocks", iter(answers.get, None)):
            for blocks in [[it] for it in copies] if request.slot == 1 else [[]]:
                answers.put(pb.StoredBlocks(request=request, blocks=blocks))

    def keep_serving():
        while True:
            endings.append(outcome(serve))
            time.sleep(0.05)

    background(keep_serving)
    result = outcome(lambda: fetch(peer, blocks[-1], 20) == copies[-1])
    print(f"FetchBlock: {result}; ServeBlocks has ended {len(endings)} times: {set(endings)}")
    if result != ("OK", True):
        return "in 20 s, a peer does not get a block that the store has and gives"


run(main)
