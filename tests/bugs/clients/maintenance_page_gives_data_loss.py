"""1320. While S3's endpoint answers with a web page, sound archived blocks give DATA_LOSS and count as damaged.

A proxy before the bucket answers every request with a short page and the status 200. With --control the status is 503.
"""

import os
from collections import Counter

from archiving import answer_all, await_moves, give_archive
from rig import CONTROL, cluster, outcome, run


def main():
    (node,) = cluster("--nodes", 1, "--consensus-slots", "--max-block-bytes", 100_000)
    give_archive(node)
    node.start().allow_signing(0)
    tip = None
    for slot in range(1, 61):
        node.open_slot(slot, node)
        tip = node.publish(slot, tip, os.urandom(100_000))
        node.set_cut([tip])
    await_moves(node, 20)

    def read_all():
        return Counter(outcome(lambda slot=slot: node.read(slot))[0] for slot in range(1, 20))

    assert set(read_all()) == {"OK"}
    answer_all(503 if CONTROL else 200, b"<html>Back soon</html>")
    during = read_all()
    answer_all(None)
    assert set(read_all()) == {"OK"}, "every object is still sound"
    print(f"the reads during the outage gave {dict(during)}")
    if during["DATA_LOSS"]:
        return f"{during['DATA_LOSS']} sound blocks gave DATA_LOSS while the archive was down"


run(main)
