"""A node that is a day's blocks behind must catch up with a running chain, at a rate that does not fall.

The node starts on an empty disk, 216,000 small blocks behind. The chain goes on at ten times its usual pace, and the engine
names each new block as the root. HISTORY in the environment is the path of the store's example `history`, which makes the
old blocks, and BLOCKS sets another distance.
"""

import os
import re
import time
from pathlib import Path

from rig import Cluster, pb, run, sh

BLOCKS, SLOT, PATIENCE = int(os.environ.get("BLOCKS", "216000")), 0.04, 1800
SIGNER = "8139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b394"


def peak_megabytes(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1000


def scenario():
    cluster = Cluster(2, "--max-block-bytes", "1MB")
    peer, node = cluster.nodes
    # The peer gets the key that signs the old blocks.
    (peer.folder / "node.key").write_text("02" * 32)
    file = cluster.folder / "net/validators.toml"
    file.write_text(file.read_text().replace(peer.key.hex(), SIGNER))
    peer.key = bytes.fromhex(SIGNER)
    peer.format()
    name = re.findall(r'cluster = "(\w+)"', file.read_text())[0]
    chain = [bytes.fromhex(sh(os.environ["HISTORY"], peer.data, name, BLOCKS))]
    cluster.slot = BLOCKS
    peer.start(follow=False)
    assert peer.set_root(chain[0])[0] == peer.floor()[0] == "OK"
    cluster.start([node], follow=False)

    began = shown = time.monotonic()
    while (root := node.status().root).id not in chain[-2:]:
        if time.monotonic() > began + PATIENCE:
            return f"after {PATIENCE} s its root is in slot {root.slot} of {cluster.slot}"
        if time.monotonic() > shown + 10:
            shown = time.monotonic()
            print(f"{shown - began:4.0f} s: root {root.slot} of {cluster.slot}, {peak_megabytes(node)} MB")
        chain.append(cluster.block(peer, chain[-1], 100))
        for it in cluster.nodes:
            it.set_root(chain[-1])
        time.sleep(SLOT)
    print(f"it caught up in {time.monotonic() - began:.0f} s, with at most {peak_megabytes(node)} MB of memory")

    def read(slot):
        return b"".join(part.data for part in node.api.GetBlock(pb.GetBlockRequest(slot=slot), 10))

    wrong = [slot for slot in range(1, BLOCKS, 97) if read(slot) != b"%0100d" % slot]
    return wrong and f"{len(wrong)} of the blocks that were read back are wrong"


run(scenario)
