"""A leader on a sound disk drops its own block, and says that its disk could not store it.

While the leader streams a block, its client opens 1,100 later slots of that lane (16 lanes). The block is finished 1.1 s after those openings, within its 2.5 s.

    --control   400 later slots
"""
import os
import queue
import time

from rig import *


def main():
    nodes = cluster("--nodes", 3, "--lanes", 16, "--consensus-slots", "--max-block-bytes", "4MB")
    for n in nodes:
        n.start().allow_signing(0)
        n.set_cut([None] * 16)
    a, P, parts = nodes[0], pb.PublishRequest, queue.SimpleQueue()
    for n in nodes:
        n.open_slot(100, a, 0)
    call = a.stub.Publish.future(iter(parts.get, None), metadata=a.token, timeout=30)
    parts.put(P(begin=P.Begin(slot=100, lane=0))), parts.put(P(data=os.urandom(1_500_000)))
    time.sleep(0.1)
    time.monotonic()
    opening = lambda s: a.stub.OpenSlot.future(pb.OpenSlotRequest(slot=s, leader=nodes[1].key, lane=0), metadata=a.token)
    for it in [opening(s) for s in range(101, 501 if CONTROL else 1201)]:
        it.result()
    time.sleep(1.1)
    parts.put(P(data=b"end")), parts.put(P(finish=pb.Nothing())), parts.put(None)
    got = outcome(lambda: call.result().block.slot)
    time.sleep(5)
    reads = [outcome(lambda n=n: n.read(100, lane=0))[0] for n in nodes]
    print("Publish:", got, "; reads:", reads, "; disk_fault:", a.status().disk_fault)
    assert got[0] != "FAILED_PRECONDITION", "the openings took too long"
    if "could not be stored" in str(got[1]) or reads[0] != "OK" == reads[1]:
        return "the peers hold a block that its leader lacks, on a sound disk"
run(main)
