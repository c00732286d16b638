"""Bug 722 on real file systems. Nodes on ext4 and XFS fill their disks during an outage of the archive, and must catch up afterwards.

One of each is killed and started again while its disk is full. It needs root, loop devices and mkfs.xfs. In the control the archive stays up.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    kinds = [(kind, restarts) for kind in ("ext4", "xfs") for restarts in (False, True)]
    net = Cluster(folder, "--nodes", 1, "--unstaked", len(kinds), "--slot-ms", 40, "--max-block-bytes", 100_000)
    (leader, *small), tip, leading = net.nodes, b"", True
    archives = [net.archive(node, 200_000_000) for node in small]
    for node, (kind, _) in zip(small, kinds):
        image, files = folder / f"image-{node.index}", folder / f"files-{node.index}"
        sh("cp", "-a", node.disk, files)
        sh("truncate", "-s", "320M", image)
        sh(f"mkfs.{kind}", "-q", *(["-m0", "-b4096"] if kind == "ext4" else []), image)
        sh("mount", "-o", "loop", image, node.disk)
        sh("cp", "-aT", files, node.disk)
        # Less than one segment is left, so only the reserve can get the node out.
        sh("fallocate", "-l", shutil.disk_usage(node.disk).free - 7_000_000, node.disk / "ballast")
    net.start()

    def lead():
        nonlocal tip
        while leading:
            net.wait_for_slot(slot := net.slot() + 1)
            tip = leader.publish(slot, tip, os.urandom(slot * 1_037_389 % 100_000)).value or tip

    def finalize():
        while True:
            named = tip
            time.sleep(1.2)
            for node in net.nodes:
                node.set_cut([named])

    away = [it if CONTROL else it.rename(it.with_suffix(".away")) for it in archives]
    spawn(finalize), spawn(lead)
    assert until(lambda: all(node.status().disk_fault for node in small), 20 if CONTROL else 120) or CONTROL
    time.sleep(5)
    for node, (_, restarts) in zip(small, kinds):
        if restarts:
            node.stop()
            node.start()
    time.sleep(5)
    for it, path in zip(away, archives):
        it.rename(path)
    time.sleep(5)
    leading = False
    time.sleep(3)
    behind = lambda: [kind for node, kind in zip(small, kinds) if node.status().root.id != tip or node.status().disk_fault]
    caught_up = until(lambda: not behind(), 90, 1)
    for node, kind in zip(small, kinds):
        print(f"{kind}: root {node.status().root.slot} of {leader.status().root.slot}, disk_fault {node.status().disk_fault}")
    return not caught_up, f"90 s after the last block, these nodes are behind or faulty: {behind()}"


run(main)
