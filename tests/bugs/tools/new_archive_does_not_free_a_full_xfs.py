"""1646. A small XFS disk that filled without an archive stays full once the node is given one.

With --control the node has its archive from the start. Needs root, for a loop device.
"""

from rig import *

BLOCK = 30_000


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=2, slot_ms=60, block_bytes=BLOCK)
    node, archive, disk = net.nodes[0], folder / "archive", folder / "disk"
    archive.mkdir()
    disk.mkdir()
    subprocess.run("truncate -s 320M image && mkfs.xfs -q image && mount -o loop image disk", shell=True, cwd=folder, check=True)
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - (6 << 20)), disk / "other"], check=True)
    node.data = Path(shutil.move(node.data, disk))
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{node.data}"', node.config.read_text()))
    run("archive", "init", archive, check=True)
    node.set_archive(CONTROL and archive, 20 * BLOCK)
    net.sizes, net.lag, net.fork_share = lambda: BLOCK, 0, 0.2
    net.start()
    while len(net.final) < 300 and not node.status().disk_fault:
        net.grow(10)
    net.grow(10)
    assert CONTROL or node.status().disk_fault
    node.stop()
    node.set_archive(archive, 20 * BLOCK)
    net.start()
    if until(lambda: net.tell() or node.holds_root(), 40):
        return None
    status = node.status()
    return f"after 40 s the root is at {status.root.slot} of {net.cut[0].slot}, and {status.archive.local_bytes} bytes are local"


main(trial)
