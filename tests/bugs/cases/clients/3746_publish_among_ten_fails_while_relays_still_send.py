"""3746: among ten transports, `Publish` still fails with NotSent for a block that it admitted, and that every peer then delivers.

This is the script of bug 3721 with ten nodes for four. They declare 20 Mbit/s, and loopback loses nothing. The block has 4 MB.

    --control   the block has 1 MB
"""

import os
import time

from rig import CONTROL, background, cluster, outcome, pb, run


def main():
    nodes = cluster("--nodes", 10, "--consensus-slots", "--no-ledger")
    leader, times = nodes[0], []
    file = leader.folder.parent / "validators.toml"
    file.write_text(file.read_text().replace("link_mbit = 0", "link_mbit = 20"))
    for node in nodes:
        node.start()
    leader.allow_signing(0)
    time.sleep(3)
    for node in nodes[1:]:
        stream = node.open("StreamBlocks", pb.StreamBlocksRequest())
        background(outcome, lambda it=stream: [times.append(round(time.monotonic() - began, 1)) for part in it if part.last])
    for slot in range(1, 20):
        for node in nodes:
            node.open_slot(slot, leader)
        began = time.monotonic()
        code, answer = outcome(lambda it=slot: leader.publish(it, None, os.urandom(1_000_000 if CONTROL else 4_000_000)))
        if code == "OK" or "nothing of it was signed" not in answer:
            break
        time.sleep(0.4)
    else:
        raise RuntimeError("the leader takes no such block")
    print(f"Publish: {code} after {time.monotonic() - began:.1f} s")
    time.sleep(5)
    print(f"the peers delivered it after {times} s")
    if len(times) < 9:
        raise RuntimeError("a peer lacks the block")
    if code != "OK":
        return f"all peers have the block, and Publish said: {answer}"


run(main)
