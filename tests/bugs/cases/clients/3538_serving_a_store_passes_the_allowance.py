"""A transport that serves large blocks from its client's store takes far more memory than docs/transport.md allows.

Blocks have 32 MB, and `memory_bytes` holds one. The allowance is that, 100 MB, 10 MB for the shard and four blocks.
Two peers each fetch 8 stored blocks at once. The node does nothing else.

    --control   one peer fetches them one after another
"""

import os
import queue
import re
from pathlib import Path

from rig import CONTROL, background, cluster, outcome, pb, run

BLOCKS, SIZE = 16, 32_000_000
ALLOWANCE = 33_000_000 + 110_000_000 + 4 * SIZE


def fetch(node, block):
    parts = list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), 90))
    return pb.StoredBlocks.Block(headers=parts[0].headers, data=b"".join(it.data for it in parts))


def main():
    holder, *peers = cluster("--nodes", 3, "--consensus-slots", "--no-ledger", "--max-block-bytes", SIZE)
    holder.set("memory_bytes", 33_000_000), holder.set("shards", 1)
    holder.start().allow_signing(0)
    chain, store = [None], {}
    for slot in range(1, BLOCKS + 1):
        holder.open_slot(slot, holder)
        chain.append(holder.publish(slot, chain[-1], os.urandom(SIZE), when_signed=True))
        store[slot] = [fetch(holder, chain[-1])]
    holder.stop()
    for node in holder, *peers:
        node.start().open_slot(1000, holder)
    answers, got = queue.SimpleQueue(), []
    requests = holder.open("ServeBlocks", iter(answers.get, None))
    background(outcome, lambda: [answers.put(pb.StoredBlocks(request=it, blocks=store.get(it.slot, []))) for it in requests])

    def get(peer, blocks):
        got.extend([fetch(peer, it)] == store[it.slot] for it in blocks)

    work = [(peers[0], chain[1:])] if CONTROL else [(peers[it.slot % 2], [it]) for it in chain[1:]]
    for thread in [background(get, *it) for it in work]:
        thread.join()
    assert sum(got) == BLOCKS
    peak = 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{holder.process.pid}/status").read_text())[1])
    print(f"the peak was {peak // 10**6} MB, and the allowance is {ALLOWANCE // 10**6} MB")
    if peak > ALLOWANCE:
        return "the node has passed its allowance of memory"


run(main)
