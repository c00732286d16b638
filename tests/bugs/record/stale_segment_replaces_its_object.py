"""1252. The archiver replaces a sound object with an earlier state of its segment, which its reserve makes the longer.

A stopped node is copied twice into one backup directory, which so keeps the segment that was the last at the first time.
That backup is restored. In the control the directory is emptied before the second copy. --recover adds a recovery.
"""

import os
import shutil
import signal
import sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, Cluster, kestrel, must, run, sh


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(
        folder, "--nodes", 1, "--consensus-slots", "--max-block-bytes", 100_000
    )
    (node,) = net.nodes
    net.archive(node, 4_000_000)
    chain, backup = [b""], folder / "backup"

    def grow_and_back_up(blocks: int) -> Path:
        node.start().set_cut([chain[-1]]).must()
        node.call("AllowSigningFrom", slot=len(chain)).must()
        for slot in range(len(chain), len(chain) + blocks):
            net.open([node], slot)
            chain.append(node.publish(slot, chain[-1], os.urandom(20_000)).must())
            node.set_cut([chain[-1]]).must()
        node.stop(signal.SIGTERM)
        sh("cp", "-aT", node.data, backup)
        return max((node.data / "segments").iterdir())

    stale = grow_and_back_up(1)
    if CONTROL:
        shutil.rmtree(backup)
    grow_and_back_up(300)
    assert not stale.exists(), "the segment has not moved"
    shutil.rmtree(node.data)
    sh("cp", "-aT", backup, node.data)
    if "--recover" in sys.argv:
        kestrel("recover", "--config", node.config)
    node.start().set_cut([chain[-1]]).must()
    must(lambda: not stale.exists(), "the leftover to go")
    answers = Counter(node.call("GetBlock", list, 20, id=it).code for it in chain[1:])
    return set(answers) != {"OK"}, f"the final blocks give {dict(answers)}"


run(main)
