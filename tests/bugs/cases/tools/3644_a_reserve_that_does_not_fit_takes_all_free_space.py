"""3644. On ext4, a failed attempt to take the larger reserve keeps all free space, and `kestrel recover` is then refused.

A node that forgets needs 2 MB, and has 12 MB on a file system of 332 MB. With --control it has 30 MB, so that the reserve fits.
Needs a loop device. It builds on the rig of cases/tools.
"""

from common import *

BLOCK = 100_000


def trial(folder):
    net = Net(folder, nodes=3, slot_ms=50, block_bytes=BLOCK)
    node, net.sizes = net.nodes[0], lambda: BLOCK
    disk = own_disk(folder, node, "ext4", 30 if CONTROL else 12)
    configure(node, "allow_forgetting = true")
    left = []
    for _ in range(6):
        net.start()
        for _ in range(10):
            net.step()
            forget(node, max(0, node.status().root.slot - 5))
        node.stop()
        left.append((shutil.disk_usage(disk).free >> 10, node.tool("recover", "--quick")[0]))
    say("kB free after each stop, and the exit code of recover:", *left)
    return "the node has taken all free space of the disk" if min(left)[0] < 1000 else None


main(trial)
