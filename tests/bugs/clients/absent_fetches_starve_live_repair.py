"""900 `Fetch` calls for blocks that nobody has keep a full node from repairing live blocks and fetching a named root.

    --control   no such calls
    NUMBER      that many
"""
import os
import sys
import time

from rig import *


def main():
    count = 0 if CONTROL else int(next((a for a in sys.argv[1:] if a.isdigit()), 900))
    nodes = a, _b, c = cluster("--nodes", 3, "--consensus-slots", "--max-block-bytes", "1MB")
    for n in nodes:
        n.start().allow_signing(0)
        n.set_cut([None])
        n.open_slot(1000, a)
    tip = a.publish(1000, None, b"x")
    ids = [os.urandom(24) + s.to_bytes(8, "little") for s in range(1, count + 1)]
    for id in ids:
        c.call("Fetch", pb.FetchRequest(block=pb.BlockRef(id=id)))
    time.sleep(8)
    took = []
    for slot in range(1001, 1004):
        drop(f"udp dport {c.port}")
        for n in nodes:
            n.open_slot(slot, a)
        tip = a.publish(slot, tip, os.urandom(900_000))
        time.sleep(1.5)
        drop()
        began = time.monotonic()
        took.append(until(lambda tip=tip: c.read(id=tip.id), 6) and round(time.monotonic() - began, 2))
    began = time.monotonic()
    c.set_cut([tip])
    rooted = until(lambda: c.status().root.slot == tip.slot, 20)
    print("seconds from the cut's end to the block:", took, "; rooted:", rooted, round(time.monotonic() - began, 1))
    if None in took or not rooted:
        return "a live block that both peers hold is not repaired"
run(main)
