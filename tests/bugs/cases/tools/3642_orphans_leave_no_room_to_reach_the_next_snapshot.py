"""3642. After an outage, blocks that do not connect take half of the disk, and the engine never reaches its next snapshot.

The engine takes a snapshot every 100 blocks, and forgets all before it. The disk has room for about 140. The node goes down
just after a snapshot. With --control no new block is made while it catches up. It builds on the rig of cases/tools.
"""

from common import *

BLOCK, OUTAGE, PERIOD = 100_000, 700, 100


def trial(folder):
    net = Net(folder, nodes=2, slot_ms=25, block_bytes=BLOCK, more=["--unstaked", 1])
    *peers, node = net.nodes
    net.nodes, net.sizes = [node, *peers], lambda: BLOCK
    disk = own_disk(folder, node, "tmpfs", 20)
    configure(node, "allow_forgetting = true")

    def engine():
        root = node.status().root.slot
        snapshot = max((it.slot for it in net.final[::PERIOD] if it.slot <= root), default=0)
        assert forget(node, snapshot) in ("OK", "UNAVAILABLE")
        return root

    def follow(patience):
        """It ends once the node has caught up, or its root has stood still for so long."""
        best, since = 0, time.time()
        while time.time() < since + patience:
            net.thread or net.tell()
            root = engine()
            if root + 10 >= net.cut[0].slot:
                return True
            if root > best:
                best, since = root, time.time()
            time.sleep(0.03)
        return False

    def state():
        status, forks = node.status(), node.call("ListForks", pb.ListForksRequest())[1].blocks
        orphans, free = sum(not it.connected for it in forks), shutil.disk_usage(disk).free
        return f"root {status.root.slot} of {net.cut[0].slot}, start {status.start.slot}, {orphans} orphans, {free} bytes free"

    net.start()
    while len(net.final) < 2 * PERIOD + 5:
        net.step()
        engine()
        assert not node.status().disk_fault, "the disk is too small even without an outage"
    node.stop()
    net.grow(OUTAGE)
    assert node.start()
    CONTROL or net.go()
    net.tell()
    has_caught_up = follow(8)
    CONTROL or net.halt()
    say("with its peers up:", state())
    if has_caught_up or follow(8):
        return None
    node.stop()
    assert node.start()
    return None if follow(8) else f"the node stays behind, also after a halt and a restart: {state()}"


main(trial)
