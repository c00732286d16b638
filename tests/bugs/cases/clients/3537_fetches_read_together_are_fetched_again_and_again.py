"""At a transport, answers to `FetchBlock` that are read side by side evict each other, and are fetched anew for each part.

The node's memory is 64 MB, which is the advised 3 s of 8 MB blocks. A client fetches 16 such blocks at once, and reads each
at about 2 MB/s. A reader of `StreamBlocks` counts how often the node has verified a block.

    --control   the node's memory holds all 16
"""

import os
import time

from rig import CONTROL, OPTIONS, background, cluster, outcome, pb, run

BLOCKS, SIZE = 16, 8_000_000


def main():
    holder, node = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    node.set("memory_bytes", 256_000_000 if CONTROL else 64_000_000)
    holder.start().allow_signing(0)
    chain = [None]
    for slot in range(1, BLOCKS + 1):
        holder.open_slot(slot, holder)
        chain.append(holder.publish(slot, chain[-1], os.urandom(SIZE), when_signed=True))
    node.start()
    for it in holder, node:
        it.open_slot(1000, holder)
    time.sleep(2)
    deliveries, stream = [], node.open("StreamBlocks", pb.StreamBlocksRequest())
    background(outcome, lambda: [deliveries.append(it.info.block.slot) for it in stream if it.HasField("info")])
    OPTIONS.append(("grpc.http2.bdp_probe", 0))
    stub, whole = node.connect(), []

    def read(block):
        length = 0
        for part in node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), 55, stub):
            length += len(part.data)
            time.sleep(0.06)
        whole.append(length == SIZE)

    began = time.monotonic()
    for thread in [background(outcome, lambda it=it: read(it)) for it in chain[1:]]:
        thread.join()
    print(f"{sum(whole)} of {BLOCKS} were read in {time.monotonic() - began:.0f} s; the node fetched {len(deliveries)} blocks")
    if len(deliveries) > 2 * BLOCKS:
        return f"for {BLOCKS * SIZE // 10**6} MB, the node fetched {len(deliveries) * SIZE // 10**6} MB from its peer"
    if sum(whole) < BLOCKS:
        raise RuntimeError("a read failed")


run(main)
