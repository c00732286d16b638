"""1501. If a web page answers one listing of the bucket, `recover` succeeds without any of the archived blocks.

The folder has only its `identity`. The page has the status 200, or 503 with --control.
"""

import os
import shutil

from archiving import S3, answer_all, await_moves, give_archive
from rig import CONTROL, cluster, kestrel, outcome, run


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
    data = node.config.parent / "data"
    for path in data.iterdir():
        if path.name != "identity":
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def answer_one_listing(request):
        if "list-type" in request.path:
            answer_all(None)
            request.answer(503 if CONTROL else 200, b"<html>Back soon</html>")
            return True

    S3.fault = staticmethod(answer_one_listing)
    recovery = kestrel("recover", "--config", node.config)
    if recovery.returncode:
        recovery = kestrel("recover", "--config", node.config)
    recovery.check_returncode()
    print(recovery.stdout, recovery.stderr)
    node.start()
    codes = {outcome(lambda slot=slot: node.read(slot))[0] for slot in range(1, 19)}
    if codes != {"OK"}:
        return f"`recover` succeeded, and final blocks whose objects are sound give {codes}"


run(main)
