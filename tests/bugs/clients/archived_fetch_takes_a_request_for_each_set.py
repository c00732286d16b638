"""1780. `FetchBlock` of an archived block asks S3 for one set after another, and then downloads the block again.

S3 answers each request after 50 ms. A client reads 16 blocks of 8 MB at once, each with a deadline of 10 s.
With --control the calls are `GetBlock`.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from archiving import S3, await_moves, give_archive
from rig import CONTROL, cluster, outcome, pb, run


def main():
    (node,) = cluster("--nodes", 1, "--consensus-slots")
    give_archive(node)
    node.config.write_text(node.config.read_text().replace("2_000_000", "160_000_000"))
    node.start().allow_signing(0)
    chain = [None]
    for slot in range(1, 28):
        node.open_slot(slot, node)
        chain.append(node.publish(slot, chain[-1], os.urandom(8_000_000)))
        node.set_cut(chain[-1:])
        time.sleep(0.15)
    await_moves(node, 4)
    time.sleep(1)

    requests = []
    S3.fault = staticmethod(lambda it: requests.append(it.path) or time.sleep(0.05))
    method, request = ("GetBlock", pb.GetBlockRequest) if CONTROL else ("FetchBlock", pb.FetchBlockRequest)

    def read(block):
        return outcome(lambda: sum(len(it.data) for it in node.call(method, request(id=block.id), 10)))[0]

    S3.down.carried, began = 0, time.time()
    assert read(chain[1]) == "OK"
    print(f"one block took {time.time() - began:.1f} s, {len(requests)} requests and {S3.down.carried / 1e6:.0f} MB")
    with ThreadPoolExecutor(16) as client:
        codes = Counter(client.map(read, chain[1:5] * 4))
    if codes["OK"] < 16:
        return f"16 reads of archived blocks gave {dict(codes)}"


run(main)
