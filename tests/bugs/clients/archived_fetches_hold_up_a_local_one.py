"""1860. While S3 is slow or hangs, one client's fetches of old blocks hold up another client's `FetchBlock` of the root.

A server keeps 40 fetches of archived 8 MB blocks open, and reads each answer at once. S3 answers after 50 ms, and stops answering
once the first fetch has ended; with --slow it goes on. An engine then fetches the root on a connection of its own.
With --control the server's calls are `GetBlock`.
"""

import os
import sys
import threading
import time

from archiving import S3, await_moves, give_archive
from rig import CONTROL, background, cluster, outcome, pb, run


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

    S3.fault = staticmethod(lambda _: time.sleep(0.05))
    method, request = ("GetBlock", pb.GetBlockRequest) if CONTROL else ("FetchBlock", pb.FetchBlockRequest)
    server, has_ended = node.connect(), threading.Event()

    def read_old(block):
        while True:
            outcome(lambda: sum(len(it.data) for it in node.call(method, request(id=block.id), 120, server)))
            has_ended.set()

    for block in chain[1:5] * 10:
        background(read_old, block)
    assert has_ended.wait(60)
    if "--slow" not in sys.argv:
        S3.fault = staticmethod(lambda _: time.sleep(600))
    time.sleep(0.2)

    began = time.time()
    code, _ = outcome(lambda: list(node.call("FetchBlock", pb.FetchBlockRequest(id=chain[-1].id), 10)))
    took = time.time() - began
    print(f"the fetch of the root gave {code} after {took:.1f} s")
    if code != "OK" or took > 3:
        return f"the fetch of a local block gave {code} after {took:.1f} s"


run(main)
