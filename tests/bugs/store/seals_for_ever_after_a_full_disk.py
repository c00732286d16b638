"""Once a disk has been full during an outage of the archive, the node seals a segment at every step of its archiver.

Another file fills the disk for a few seconds and is removed. The archive then comes back. No segment has to move, so
the node goes on as if it were starved, until it reaches its limit or restarts. `--control` leaves the full disk out.
"""

import os
import time

from rig import CONTROL, KESTREL, Cluster, fill_disk, mount, run, sh, until

BLOCKS = 100


def scenario():
    cluster = Cluster(2, "--max-block-bytes", "500kB")
    (peer, node), archive = cluster.nodes, cluster.folder / "archive"
    mount("tmpfs", node.disk, "-t", "tmpfs", "-o", "size=200M")
    archive.mkdir()
    sh(KESTREL, "archive", "init", archive)
    node.configure(tables=f'[history]\narchive = "{archive}"\nlocal_limit_bytes = 150_000_000\n')
    cluster.start()

    def grow(root, size):
        root = cluster.block(peer, root, size)
        node.await_block(root, 0.3)
        peer.set_root(root)
        node.set_root(root)
        return root

    def measure():
        files = list((node.data / "segments").iterdir())
        return len(files), sum(os.stat(it).st_blocks * 512 for it in files)

    root = grow(None, 500_000)
    away = archive.rename(archive.with_suffix(".away"))
    if not CONTROL:
        fill_disk(node.disk / "ballast")
    for _ in range(25):
        root = grow(root, 500_000)
    assert CONTROL or until(lambda: node.status().disk_fault, 10)
    (node.disk / "ballast").unlink(missing_ok=True)
    assert until(lambda: node.cut() == [root] and not node.status().disk_fault, 60)
    time.sleep(5)
    away.rename(archive)
    assert until(lambda: not node.status().archive.fault, 90)
    root = grow(root, 100)
    time.sleep(2)
    before = measure()
    for _ in range(BLOCKS):
        root = grow(root, 100)
        time.sleep(0.1)
    time.sleep(2)
    files, size = (new - old for new, old in zip(measure(), before))
    print(f"{BLOCKS} blocks of 100 bytes: {files} more segments, {size // BLOCKS} more bytes for each block")
    if files > 3:
        return f"on a sound disk, {BLOCKS} tiny blocks took {files} segments, and {size // BLOCKS} bytes each"


run(scenario)
