"""1321. Once an archive's lost objects are put back, the node still says that no peer sends their blocks.

No peer has the blocks. The oldest objects are removed, read, and restored. With --control nobody reads them meanwhile.
"""

import os
import time

from archiving import S3, await_moves, give_archive
from rig import CONTROL, cluster, outcome, run


def main():
    (node,) = cluster("--nodes", 1, "--consensus-slots", "--max-block-bytes", 100_000)
    give_archive(node)
    node.start().allow_signing(0)
    tip, data = None, os.urandom(100_000)
    for slot in range(1, 61):
        node.open_slot(slot, node)
        tip = node.publish(slot, tip, data)
        node.set_cut([tip])
    await_moves(node, 20)

    oldest = sorted(name for name, body in list(S3.objects.items()) if len(body) > 4096)[:3]
    lost = {name: S3.objects.pop(name) for name in oldest}
    if not CONTROL:
        assert outcome(lambda: node.read(1))[0] == "DATA_LOSS"
    S3.objects.update(lost)
    for _ in range(8):
        assert node.read(1) == data
        time.sleep(5)
    if (status := node.status()).HasField("unserved_slot"):
        return f"the block of slot {status.unserved_slot} has been readable for 40 s, and is said to be unserved"


run(main)
