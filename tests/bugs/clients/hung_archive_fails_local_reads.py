"""1326. While S3 hangs, one client's reads of old blocks make another client's reads of a local block fail.

A server passes 264 reads of archived blocks on to the node, and reads each answer at once. An engine then reads the root,
four calls at a time, on a connection of its own. With --control S3 answers with an error, and does not hang.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from archiving import S3, answer_all, await_moves, give_archive
from rig import CONTROL, background, cluster, outcome, pb, run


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

    if CONTROL:
        answer_all(403)
    else:
        S3.fault = staticmethod(lambda _: time.sleep(600))
    server = node.connect()

    def read_old(slot):
        outcome(lambda: list(node.call("GetBlock", pb.GetBlockRequest(slot=slot), 60, server)))

    for call in range(264):
        background(read_old, 1 + call % 19)
    time.sleep(8)
    with ThreadPoolExecutor(4) as engine:
        answers = list(engine.map(lambda _: outcome(lambda: node.read(60)), range(200)))
    codes = Counter(code for code, _ in answers)
    print(f"the reads of the root gave {dict(codes)}", {why for code, why in answers if code != "OK"} or "")
    if codes["OK"] < len(answers):
        return f"{len(answers) - codes['OK']} of {len(answers)} reads of a local block failed"


run(main)
