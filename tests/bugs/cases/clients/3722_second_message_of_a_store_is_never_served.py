"""A peer whose fetch has waited a while never gets a block that the store gives in the second message of its answer.

The store has two versions of a slot, of 300 kB each, and gives each in a message of its own, as the .proto says and the Rust
client does. It connects 12 s after the peer began to fetch the second version. Built on cases/clients/rig.py.

    --control   the store gives both in one message, as the Rust client of c58a1831 did
"""

import os
import queue
import time

from rig import CONTROL, background, cluster, outcome, pb, run

AWAY, PATIENCE = 12, 25


def fetch(node, block, seconds):
    parts = list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), seconds))
    return pb.StoredBlocks.Block(headers=parts[0].headers, data=b"".join(it.data for it in parts))


def main():
    nodes = leader, holder, peer = cluster("--nodes", 3, "--consensus-slots", "--no-ledger")
    copies, requests = [], []
    for _ in range(2):
        leader.start().allow_signing(0)
        leader.open_slot(1, leader)
        block = leader.publish(1, None, os.urandom(300_000), when_signed=True)
        copies.append(fetch(leader, block, 10))
        leader.stop()
    for node in nodes:
        node.start().open_slot(1000, leader)

    def serve():
        time.sleep(AWAY)
        answers = queue.SimpleQueue()
        for request in holder.open("ServeBlocks", iter(answers.get, None)):
            requests.append(request)
            held = copies if request.slot == 1 else []
            for blocks in [held] if CONTROL or not held else [[it] for it in held]:
                answers.put(pb.StoredBlocks(request=request, blocks=blocks))

    background(outcome, serve)
    result = outcome(lambda: fetch(peer, block, AWAY + PATIENCE) == copies[1])
    print(f"FetchBlock: {result}; the store has answered {len(requests)} times")
    if not requests:
        raise RuntimeError("the store was never asked")
    if result != ("OK", True):
        return f"the store has given the block {len(requests)} times in {PATIENCE} s, and the peer has not got it"


run(main)
