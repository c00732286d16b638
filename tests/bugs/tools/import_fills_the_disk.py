"""`recover` fills the disk while it copies in another copy's blocks, fails, and can leave a folder that does not start.

The node's limit is above what its disk has free, which a running node copes with by moving blocks sooner. A backup is
restored, started and then recovered. With --control the limit fits the disk. --xfs and --ext4 need root and a loop device.
"""

from rig import *


def mount(folder, disk):
    kind = next((it for it in ("xfs", "ext4") if f"--{it}" in sys.argv), None)
    if not kind:
        return subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24M", "tmpfs", disk], check=True)
    image = folder / "image"
    subprocess.run(["truncate", "-s", "320M", image], check=True)
    subprocess.run([f"mkfs.{kind}", "-q", *(["-m0", "-b4096"] if kind == "ext4" else []), image], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    return subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - (24 << 20)), disk / "other"], check=True)


def trial(folder):
    net = Net(folder, nodes=1, block_bytes=400_000, slot_ms=200, more=["--consensus-slots"])
    node, archive, disk, backup = net.nodes[0], folder / "archive", folder / "disk", folder / "backup"
    archive.mkdir()
    disk.mkdir()
    mount(folder, disk)
    node.data = Path(shutil.move(node.data, disk))
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{node.data}"', node.config.read_text()))
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 12_000_000 if CONTROL else 30_000_000)
    net.sizes = lambda: 400_000
    net.start()
    net.grow(10)
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    net.start()
    net.grow(200)
    moved = node.status().archive.archived_before
    blocks = [it for it in net.final if it.slot < moved]
    node.stop()
    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    net.start()
    node.stop()
    codes = []
    while len(codes) < 8 and 0 not in codes:
        code, text = node.tool("recover")
        codes.append(code)
        say("recover:", code, text.splitlines()[-1], "; free bytes:", shutil.disk_usage(disk).free)
    if not node.start():
        return f"recover ended with {codes}, and the node does not start: {node.last_words()}"
    time.sleep(8)
    found = node.read_all(blocks)
    say("started:", found, "free bytes:", shutil.disk_usage(disk).free, node.last_words(1))
    return (codes != [0] or set(found) != {"OK"}) and f"recover ended with {codes}, and the archived blocks give {found}"


main(trial)
