"""1322. With lanes and an archive that is down, `kestrel set-root` says that a rooted cut is not rooted.

Lane 1 is idle, and its tip has moved to the archive. The node restarts, and is given a cut whose other tip it must fetch.
With --control the archive works.
"""

import os

from archiving import answer_all, await_moves, give_archive
from rig import CONTROL, cluster, run


def main():
    node, peer = nodes = cluster("--nodes", 2, "--lanes", 2, "--consensus-slots", "--max-block-bytes", 100_000)
    give_archive(node)
    for it in nodes:
        it.start().allow_signing(0)
    for it in nodes:
        it.open_slot(1, node, 1)
    tip, idle = None, node.publish(1, None, b"the last of its lane", 1)
    for slot in range(1, 61):
        for it in nodes:
            it.open_slot(slot, peer, 0)
        tip = peer.publish(slot, tip, os.urandom(100_000), 0)
        node.set_cut([tip, idle])
    await_moves(node, 20)

    node.stop()
    peer.open_slot(99, peer, 0)
    tip = peer.publish(99, tip, b"missed", 0)
    answer_all(None if CONTROL else 503)
    # A block that comes by repair waits 30 s for room while the archive is down (D8).
    done = node.start().cli("set-root", "--wait", 50, tip.id.hex(), idle.id.hex())
    print(done.stderr.decode(), end="")
    status = node.status()
    assert status.ready and [lane.root for lane in status.lanes] == [tip, idle]
    if done.returncode:
        return f"the cut is rooted and the node is ready, but the command exited with {done.returncode}"


run(main)
