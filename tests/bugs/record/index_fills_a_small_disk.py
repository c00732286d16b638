"""Bug 2840. A node that has caught up on a full disk of 5 MB is left with an index that fills that disk.

The outage is that of bug 722's script. In the control the archive stays up.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    sizes = [5_000_000] * 2
    net = Cluster(folder, "--nodes", 1, "--unstaked", len(sizes), "--slot-ms", 20, "--max-block-bytes", 100_000)
    (leader, *small), tip, leading = net.nodes, b"", True
    archives = [net.archive(node, 2_000_000) for node in small]
    for node, size in zip(small, sizes):
        node.resize(size)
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

    spawn(finalize), spawn(lead)
    time.sleep(5)
    away = [it if CONTROL else it.rename(it.with_suffix(".away")) for it in archives]
    time.sleep(60)
    for it, path in zip(away, archives):
        it.rename(path)
    time.sleep(25)
    leading = False
    time.sleep(3)
    behind = lambda: [size for node, size in zip(small, sizes) if node.status().root.id != tip]
    assert until(lambda: not behind(), 60, 1), "bug 722 is back"
    faulty = lambda: [node.index for node in small if node.status().disk_fault]
    until(lambda: not faulty(), 15, 1)
    for node in small:
        runs = sorted(it.stat().st_size // 1000 for it in (node.data / "index").iterdir())
        print(f"node {node.index}: an index of {sum(runs)} kB in {len(runs)} runs, of which the largest are {runs[-8:]}")
    return faulty(), f"15 s after they have caught up, these nodes have a disk fault: {faulty()}"


run(main)
