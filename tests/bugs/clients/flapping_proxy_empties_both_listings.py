"""1502. If a web page answers a call of each of its two listings, `recover` calls every archived segment lost.

The folder is sound, and names those objects. With --control only the first listing gets the page.
"""

import os

from archiving import S3, await_moves, give_archive
from rig import CONTROL, cluster, kestrel, run


def main():
    (node,) = cluster("--nodes", 1, "--consensus-slots", "--max-block-bytes", 100_000)
    give_archive(node)
    node.start().allow_signing(0)
    tip = None
    for slot in range(1, 41):
        node.open_slot(slot, node)
        tip = node.publish(slot, tip, os.urandom(100_000))
        node.set_cut([tip])
    await_moves(node, 20)
    node.stop()
    pages = [b"<html>Back soon</html>"] * (1 if CONTROL else 2)
    S3.fault = staticmethod(lambda it: "list-type" in it.path and pages and not it.answer(200, pages.pop()))
    recovery = kestrel("recover", "--config", node.config)
    if recovery.returncode == 0 and (lost := recovery.stderr.count(b"is lost")):
        return f"`recover` succeeded, and called {lost} sound segments lost"


run(main)
