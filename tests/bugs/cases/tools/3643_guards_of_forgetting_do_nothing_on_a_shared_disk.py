"""3643. Bug 3301 on an ext4 that another file has nearly filled: forgetting all but the root frees nothing.

A segment may have a sixteenth of the whole file system, which is more than the node's room. With --control the node has the
same 8 MB on a tmpfs of its own. Needs a loop device. It builds on the rig of cases/tools.
"""

from common import *

BLOCK = 2000


def trial(folder):
    net = Net(folder, nodes=2, slot_ms=15, block_bytes=BLOCK, more=["--unstaked", 1])
    *peers, node = net.nodes
    net.nodes, net.sizes = [node, *peers], lambda: BLOCK
    own_disk(folder, node, "tmpfs" if CONTROL else "ext4", 8)
    net.start()
    while not node.status().disk_fault:
        net.grow(20)
    net.grow(100)
    node.stop()
    configure(node, "allow_forgetting = true")
    assert node.start()
    net.tell()
    time.sleep(1)
    before = allocated(node.data)
    node.tool("forget", "--before", node.status().root.slot, check=True)

    def has_caught_up():
        net.tell()
        forget(node, node.status().root.slot)
        return node.holds_root() and not node.status().disk_fault

    if until(has_caught_up, 20):
        return None
    return f"the folder takes {allocated(node.data)} bytes (it took {before}), and the root is at {node.status().root.slot} of {net.cut[0].slot}"


main(trial)
