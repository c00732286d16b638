"""1500. If nothing has moved to an archive, `recover` keeps the damaged copy of a final block that has a sound earlier one.

The first copy reads wrongly for a while, so the node fetches a second. With --control the checkpoint is removed first.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=2, more=["--consensus-slots"])
    node, mark = net.nodes[0], os.urandom(64)
    net.data = lambda: os.urandom(50_000) + mark * (net.height == 1)
    net.start()
    net.grow(5)
    net.stop()
    block, first = net.final[0], node.data / "segments" / f"{0:010}"
    # A recovery seals the last segment, and writes a checkpoint.
    node.tool("recover", check=True)
    sound = first.read_bytes()
    first.write_bytes(sound.replace(mark, bytes(64)))
    net.start()
    assert until(lambda: node.read(block) == "OK", 20)
    net.stop()
    first.write_bytes(sound)
    node.tool("recover", check=True)
    (later,) = (it for it in first.parent.iterdir() if it != first and mark in it.read_bytes())
    later.write_bytes(later.read_bytes().replace(mark, bytes(64)))
    if CONTROL:
        (node.data / "checkpoint").unlink()
    node.tool("recover", check=True)
    assert node.start()
    code = node.read(block)
    return f"the block gives {code}, although {first.name} has a sound copy" if code != "OK" else None


main(trial)
