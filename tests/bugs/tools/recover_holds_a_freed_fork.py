"""1079: `recover` holds a fork whose bytes were freed before its segment moved, and calls that damage on the disk.

The backup and the archive are sound. Only the record of the prune was still local. With --control that has moved too.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, slot_ms=200, more=["--consensus-slots"])
    node, archive, backup = net.nodes[0], folder / "archive", folder / "backup"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 4_000_000)
    net.sizes, net.lag = lambda: 100_000, 12
    net.start()
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    net.start()
    net.grow(10)
    net.fork_share = 1
    net.step()
    net.fork_share = 0
    (loser,) = net.losers
    while node.status().archive.archived_before <= loser.slot + (30 if CONTROL else 2):
        net.grow(1)
        time.sleep(0.2)
    node.stop()
    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    node.tool("recover", check=True)
    code, text = node.verify("--archive", archive)
    assert node.start()
    return f"the check says `{text.splitlines()[-1].strip()}`, and a read gives {node.read(loser)}" if code else None


main(trial)
