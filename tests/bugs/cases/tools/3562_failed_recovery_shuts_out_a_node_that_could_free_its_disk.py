"""3562. `kestrel recover --quick` fails halfway on a full disk, and the node, which could have freed it by forgetting, no longer starts.

Every later recovery fails too. It depends on how much of the reserve is left, so the node is stopped up to six times.
With --control the command is not run. The product is right if the command succeeds, or
refuses and leaves a folder on which the node starts. DISK=ext4 takes a loop image. It needs the rig of the folder `tools`.
"""

import os
import shutil
import time

from common import CONTROL, Net, configure, forget, main, own_disk, say, sh, until


def trial(folder):
    net = Net(folder, nodes=2, slot_ms=15, block_bytes=100_000)
    node = net.nodes[0]
    configure(node, "allow_forgetting = true")
    disk = own_disk(folder, node, os.environ.get("DISK", "tmpfs"), 12)
    net.start()
    net.go()
    assert until(lambda: node.status().disk_fault, 40), "the disk does not fill"
    for _ in range(6):
        time.sleep(2)
        sh(f"cat /dev/zero >>{disk}/other-program 2>/dev/null || true")
        time.sleep(1)
        held = [it for it in net.final if it.slot <= node.status().root.slot]
        node.stop()
        if not CONTROL and node.tool("recover", "--quick")[0] != 0:
            code, said = node.tool("recover", "--quick")
            say("recover has failed, and the second try gives", code, said[-50:])
        if not node.start():
            return f"the node no longer starts, with {len(held)} final blocks on its disk: {node.last_words(1)[-150:]}"
    net.halt()
    assert node.read_all(held) == {"OK": len(held)}
    say("it starts, and forgetting gives", forget(node, held[-1].slot), until(lambda: shutil.disk_usage(disk).free > 4e6, 10))
    return None


main(trial)
