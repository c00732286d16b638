"""A transport does not serve a block if its client's store gives a damaged copy before a sound one.

The store keeps two copies of each block, and answers `ServeBlocks` with both. One bit of the first copy's bytes is flipped.
The block has left every memory, and a peer calls `FetchBlock` for it.

    --control   the sound copy comes first
"""

import os
import queue

from rig import CONTROL, background, cluster, outcome, pb, run


def fetch(node, block, seconds):
    parts = list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), seconds))
    return pb.StoredBlocks.Block(headers=parts[0].headers, data=b"".join(it.data for it in parts))


def main():
    holder, peer = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    holder.start().allow_signing(0)
    holder.open_slot(1, holder)
    block = holder.publish(1, None, os.urandom(300_000), when_signed=True)
    sound = fetch(holder, block, 10)
    damaged = pb.StoredBlocks.Block(headers=sound.headers, data=bytes([sound.data[0] ^ 1]) + sound.data[1:])
    holder.stop()
    holder.start(), peer.start()

    copies, answers, asked = [sound, damaged] if CONTROL else [damaged, sound], queue.SimpleQueue(), []
    requests = holder.open("ServeBlocks", iter(answers.get, None))

    def serve():
        for request in requests:
            asked.append(request)
            answers.put(pb.StoredBlocks(request=request, blocks=copies if request.slot == 1 else []))

    background(outcome, serve)
    result = outcome(lambda: fetch(peer, block, 20) == sound)
    print(f"FetchBlock: {result}; the store was asked {len(asked)} times")
    if not asked:
        raise RuntimeError("the store was not asked")
    if result != ("OK", True):
        return "in 20 s, a peer does not get a block of which the store has given a sound copy each time"


run(main)
