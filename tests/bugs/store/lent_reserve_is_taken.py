"""A node gives its reserve back to a full disk, and the program that filled the disk takes it. No loser is pruned.

A node with an archive holds a winner and 4.5 MB of losers when another program fills the disk, and keeps trying to
append. A refused write has the node seal its segment from the reserve. With `--control` that program stops once the disk is full.
It is a race, so run it several times.
`--tmpfs` or `--xfs` replace ext4, and `--archive-down` adds an outage. Images need root and a loop device.
"""

import os
import sys
import threading
import time

from rig import (
    CONTROL,
    KESTREL,
    Cluster,
    cleanups,
    fill_disk,
    mount,
    mount_image,
    run,
    sh,
    until,
)


def scenario():
    cluster = Cluster(2, "--max-block-bytes", "500kB")
    (peer, node), archive = cluster.nodes, cluster.folder / "archive"
    if "--tmpfs" in sys.argv:
        mount("tmpfs", node.disk, "-t", "tmpfs", "-o", "size=320M")
    else:
        mount_image("xfs" if "--xfs" in sys.argv else "ext4", cluster.folder / "image", node.disk, 320)
    archive.mkdir()
    sh(KESTREL, "archive", "init", archive)
    node.configure(tables=f'[history]\narchive = "{archive}"\nlocal_limit_bytes = 200_000_000\n')
    cluster.start()
    root = cluster.block(peer, None, 500_000)
    assert node.await_block(root) == "OK" and node.set_root(root) == ("OK", True)
    for _ in range(10):
        tip = winner = cluster.block(peer, root, 500_000)
        assert node.await_block(winner) == "OK"
    if "--archive-down" in sys.argv:
        archive.rename(archive.with_suffix(".away"))
    fill_disk(node.disk / "ballast")
    # Once the image is unmounted, the file's name would lead to the machine's own disk.
    ballast, is_over = os.open(node.disk / "ballast", os.O_WRONLY), threading.Event()

    def append():
        while not CONTROL and not is_over.wait(0.002):
            fill_disk(f"/proc/self/fd/{ballast}")

    filler = threading.Thread(target=append, daemon=True)
    filler.start()
    cleanups.extend([filler.join, is_over.set])
    while not node.status().disk_fault and cluster.slot < 60:
        tip = cluster.block(peer, tip, 500_000)
        node.await_block(tip, 0.3)
    time.sleep(15)
    answers = []

    def has_pruned():
        answers.append(node.set_root(winner))
        time.sleep(0.2)
        return node.cut() == [winner] and len(node.told("pruned")) == 9

    pruned = until(has_pruned, 20)
    print("SetRoot:", answers[-1], "pruned:", len(node.told("pruned")))
    print("segments:", {it.name: it.stat().st_size for it in (node.data / "segments").iterdir()})
    if not pruned:
        return "the node lost its reserve without using it, and in 20 s pruned none of its losers"


run(scenario)
