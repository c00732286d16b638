"""1251. The archiver replaces a sound object with a damaged leftover, if a block above the root has bytes in it.

The node is killed between recording a move and removing the file, and the file then loses its end. In the control every
block is rooted. With --whole the file stays sound, and with --zeroed only 64 KiB of it are lost.
"""

import os
import signal
import sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, Cluster, must, run

FINAL = 12


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(
        folder, "--nodes", 1, "--consensus-slots", "--max-block-bytes", 100_000
    )
    (node,) = net.nodes
    net.archive(node, 16_000_000)
    node.start().stop(signal.SIGTERM)
    first = min((node.data / "segments").iterdir())
    node.prefix = [
        "strace",
        "-f",
        "-o",
        os.devnull,
        "-P",
        first.relative_to(node.data),
        "-e",
        "inject=/^unlink:error=EIO:signal=KILL",
    ]
    node.start().set_cut([b""]).must()
    node.call("AllowSigningFrom", slot=0).must()
    chain, root = [b""], b""
    for slot in range(1, 999):
        node.call("OpenSlot", slot=slot, leader=net.keys[0])
        if not (
            block := node.publish(
                slot, chain[-1], os.urandom(5_000 if slot <= FINAL else 100_000)
            )
        ):
            break
        chain.append(block.value)
        if CONTROL or slot <= FINAL:
            node.set_cut([root := block.value])
    node.process.wait(10)
    assert first.exists() and len(chain) > 50, block

    if "--zeroed" in sys.argv:
        with open(first, "r+b") as file:
            os.pwrite(file.fileno(), bytes(65_536), 131_072)
    elif "--whole" not in sys.argv:
        os.truncate(first, 131_072)

    node.prefix = []
    node.start().set_cut([root]).must()
    must(lambda: not first.exists(), "the leftover to go")
    answers = Counter(
        node.call("GetBlock", list, 20, id=it).code for it in chain[1 : FINAL + 1]
    )
    return set(answers) != {"OK"}, f"the final blocks give {dict(answers)}"


run(main)
