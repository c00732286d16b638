"""3641. A node that forgets takes its larger reserve if that just fits, and then has a disk fault for good.

The node has 18 MB free on an ext4 of 338 MB, and keeps 20 blocks of 100 kB. It refuses to publish in its slots.
With --control it has only 12 MB, so that the larger reserve does not fit, and all works. Needs a loop device.
It builds on the rig of cases/tools.
"""

from common import *

BLOCK, KEPT, SLOTS = 100_000, int(os.environ.get("KEPT", "20")), 150


def trial(folder):
    net = Net(folder, nodes=3, slot_ms=50, block_bytes=BLOCK)
    node, net.sizes, free_mb = net.nodes[0], lambda: BLOCK, 12 if CONTROL else int(os.environ.get("MB", "18"))
    disk = own_disk(folder, node, os.environ.get("DISK", "ext4"), free_mb)
    configure(node, "allow_forgetting = true")
    net.start()
    refused = faults = 0
    for _ in range(SLOTS):
        net.outcome = ("OK",)
        net.step()
        status = node.status()
        forget(node, max(0, status.root.slot - KEPT))
        refused, faults = refused + (net.outcome[0] == "UNAVAILABLE"), faults + status.disk_fault
    say(f"with {free_mb} MB: {shutil.disk_usage(disk).free} bytes are free, {faults} disk faults, {refused} refused blocks")
    if faults > SLOTS // 2:
        return f"with {free_mb} MB for {KEPT} kept blocks, the node had a disk fault in {faults} of {SLOTS} slots, and refused {refused} blocks"
    return None


main(trial)
