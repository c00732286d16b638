"""1801. If the limit is larger than the disk, `kestrel migrate` fails for want of room although it has what it asks for.

With --control the limit is lowered to the folder's size first. Needs OLD_KESTREL.
"""

from rig import *

BLOCK = 1_000_000


def trial(folder: Path) -> str | None:
    old = OLD_KESTREL or "OLD_KESTREL is not set"
    net = Net(folder, nodes=1, slot_ms=400, block_bytes=BLOCK, program=old, more=["--consensus-slots"])
    node, archive, disk = net.nodes[0], folder / "archive", folder / "disk"
    for place, size in (archive, "1G"), (disk, "100M"):
        place.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", place], check=True)
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{disk}/data"', node.config.read_text()))
    run("archive", "init", archive, check=True, program=old)
    node.set_archive(archive, 1000 * BLOCK)
    net.sizes, net.lag = lambda: BLOCK, 0
    net.start()
    net.grow(250)
    assert until(node.holds_root, 20)
    node.stop()

    used, net.program = shutil.disk_usage(disk).used, KESTREL
    subprocess.run(["mount", "-o", f"remount,size={2 * used + 105_000_000}", disk], check=True)
    if CONTROL:
        node.set_archive(archive, used)
    for _ in range(3):
        code, text = node.tool("migrate")
        if code == 0:
            assert node.start() and set(node.read_all(net.final)) == {"OK"}
            return None
        assert "no room" in text, text
    return f"with a folder of {used} bytes and 105 MB more than that free, three tries end in `{text.splitlines()[-1]}`"


main(trial)
