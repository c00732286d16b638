"""Fetches that are open together swamp a store which reads one block at a time, and most of its answers are thrown away.

The store is the loop of docs/transport.md, and takes 0.2 s for a request. It has 80 blocks, so 16 s are enough for all.
A peer calls `FetchBlock` for all at once, as that guide says, and waits 45 s.

    --control   the peer fetches them one after another
"""

import os
import queue
import time

from rig import CONTROL, background, cluster, outcome, pb, run

BLOCKS, READ_SECONDS, PATIENCE = 80, 0.2, 45


def fetch(node, block, seconds):
    parts = list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), seconds))
    return pb.StoredBlocks.Block(headers=parts[0].headers, data=b"".join(it.data for it in parts))


def main():
    holder, peer = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    holder.start().allow_signing(0)
    chain, store = [None], {}
    for slot in range(1, BLOCKS + 1):
        holder.open_slot(slot, holder)
        chain.append(holder.publish(slot, chain[-1], os.urandom(300_000), when_signed=True))
        store[slot] = [fetch(holder, chain[-1], 10)]
    holder.stop()
    for node in holder, peer:
        node.start().open_slot(1000, holder)

    answers, backlog, reads, got = queue.SimpleQueue(), queue.SimpleQueue(), [], []
    requests = holder.open("ServeBlocks", iter(answers.get, None))

    def serve():
        for request in iter(backlog.get, None):
            time.sleep(READ_SECONDS)
            reads.append(request.slot)
            answers.put(pb.StoredBlocks(request=request, blocks=store.get(request.slot, [])))

    def get(blocks):
        for block in blocks:
            left = max(0.01, began + PATIENCE - time.monotonic())
            got.append(outcome(lambda: [fetch(peer, block, left)] == store[block.slot]) == ("OK", True))  # noqa: B023

    background(outcome, lambda: [backlog.put(it) for it in requests])
    background(serve)
    began = time.monotonic()
    for thread in [background(get, it) for it in ([chain[1:]] if CONTROL else [[it] for it in chain[1:]])]:
        thread.join()
    print(f"{sum(got)} of {BLOCKS} in {time.monotonic() - began:.0f} s; {len(reads)} reads, and {backlog.qsize()} requests still wait")
    if not all(got):
        return f"{BLOCKS - sum(got)} fetches failed after {PATIENCE} s, although the store gave a sound block {len(reads)} times"


run(main)
