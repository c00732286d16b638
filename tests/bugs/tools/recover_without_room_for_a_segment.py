"""1070: `recover` of a restored backup fails for want of room, and leaves a folder that neither starts nor recovers.

The guide has `recover` before a backup's first start. The disk has 2 MB free, which is less than a segment.
With --control the node is started without `recover`, and makes room by moving segments.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, block_bytes=400_000, slot_ms=200, more=["--consensus-slots"])
    node, archive, disk, backup = net.nodes[0], folder / "archive", folder / "disk", folder / "backup"
    archive.mkdir()
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60M", "tmpfs", disk], check=True)
    node.data = Path(shutil.move(node.data, disk))
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{node.data}"', node.config.read_text()))
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 40_000_000)
    net.sizes = lambda: 400_000
    net.start()
    net.grow(110)
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    net.start()
    net.grow(150)
    node.stop()
    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - 2_000_000), disk / "other"], check=True)
    runs = [node.tool("recover") for _ in range(0 if CONTROL else 3)]
    say([(code, text[-60:]) for code, text in runs])
    return None if node.start() else f"recover ended with {[it[0] for it in runs]}, and the node says: {node.last_words(1)}"


main(trial)
