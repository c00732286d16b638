"""1643. `kestrel migrate` fails for want of room although the folder's size and 100 MB more are free, as it asks.

The node has full blocks of the default size, and the least limit that the guide advises. With --control 100 MB more
again are free. Needs OLD_KESTREL.
"""

from rig import *

BLOCK = 8_000_000


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, slot_ms=400, block_bytes=BLOCK, program=OLD_KESTREL or "OLD_KESTREL is not set")
    node, archive, disk = net.nodes[0], folder / "archive", folder / "disk"
    for place in archive, disk:
        place.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", place], check=True)
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{disk}/data"', node.config.read_text()))
    run("archive", "init", archive, check=True, program=net.program)
    node.set_archive(archive, 20 * BLOCK)
    net.sizes, net.lag = lambda: BLOCK, 0
    net.start()
    net.grow(48)
    time.sleep(2)
    node.stop()

    used, net.program = shutil.disk_usage(disk).used, KESTREL
    size = 2 * used + (205_000_000 if CONTROL else 105_000_000)
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
    for _ in range(3):
        code, text = node.tool("migrate")
        if code == 0:
            return None
        assert "no room" in text, text
    return f"with a folder of {used} bytes and {size - used} free, three tries end in `{text.splitlines()[-1]}`"


main(trial)
