"""At a transport, answers to `FetchBlock` wait for one another, although all their blocks are in its memory.

The node has the default 256 MB, and holds all 12 blocks of 8 MB. One client fetches eight of them, and takes 0.5 s for each part.
Another client, on its own connection, then fetches the other four, one after another, as fast as it can.
Each should take a tenth of a second. Built on cases/clients/rig.py.

    --control      there is no slow client
    --one-thread   there is only one client, which opens all 12 and reads a part of each in turn, without any pause
"""

import os
import sys
import time

from rig import CONTROL, OPTIONS, background, cluster, outcome, pb, run

SIZE, PATIENCE = 8_000_000, 10


def main():
    leader, node = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    leader.start().allow_signing(0)
    node.start()
    time.sleep(1)
    blocks = []
    for slot in range(1, 13):
        leader.open_slot(slot, leader)
        node.open_slot(slot, leader)
        blocks.append(leader.publish(slot, None, os.urandom(SIZE)))
    time.sleep(1)
    # A fixed window, so that the client's library does not read ahead.
    OPTIONS.append(("grpc.http2.bdp_probe", 0))
    first, second = node.connect(), node.connect()

    def parts(block, stub, seconds):
        return node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), seconds, stub)

    def timed(streams):
        began = time.monotonic()
        code, _ = outcome(lambda: list(zip(*streams)))
        print(f"{code} after {time.monotonic() - began:.2f} s")
        return code == "OK"

    if "--one-thread" in sys.argv:
        if not timed([parts(it, first, 2 * PATIENCE) for it in blocks[: 4 if CONTROL else 12]]):
            return f"a client that never pauses has not read 96 MB from the node's memory in {2 * PATIENCE} s"
        return None
    for block in [] if CONTROL else blocks[:8]:
        background(outcome, lambda it=block: [time.sleep(0.5) for _ in parts(it, first, 60)])
    time.sleep(6)
    if not all(timed([parts(it, second, PATIENCE)]) for it in blocks[8:]):
        return f"a fast client has not got a block from the node's memory in {PATIENCE} s, since another reads slowly"


run(main)
