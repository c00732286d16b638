"""1137. `recover` keeps the damaged copy of a final block, although $LAST_KESTREL has archived a sound earlier one.

The first copy reads wrongly for a while, so the node fetches a second. With --control this release archives both.
"""

from rig import *


def trial(folder: Path) -> str | None:
    program = KESTREL if CONTROL else os.path.abspath(os.environ["LAST_KESTREL"])
    net = Net(folder, nodes=2, program=program, more=["--consensus-slots"])
    node, archive, mark = net.nodes[0], folder / "archive", os.urandom(64)
    archive.mkdir()
    run("archive", "init", archive, program=program, check=True)
    node.set_archive(archive, 2_000_000)

    def grow_until_archived(copies: int) -> set[Path]:
        for _ in range(30):
            net.grow(10)
            local = {it.name for it in (node.data / "segments").iterdir()}
            moved = (it for it in archive.glob("*/*/*/*") if not it.suffix and "#" not in it.name and it.name[:10] < min(local))
            if len(found := {it for it in moved if mark in it.read_bytes()}) == copies:
                return found
        raise AssertionError(f"the archive does not get {copies} copies")

    net.start()
    net.data = lambda: os.urandom(50_000) + mark * (not net.final and not net.pending[0])
    (first,) = grow_until_archived(1)
    node.stop()
    block, sound = net.final[0], first.read_bytes()
    first.write_bytes(sound.replace(mark, bytes(64)))
    net.start()
    assert until(lambda: node.read(block) == "OK", 60)
    first.write_bytes(sound)
    (later,) = grow_until_archived(2) - {first}
    net.stop()
    later.write_bytes(later.read_bytes().replace(mark, bytes(64)))
    net.program = KESTREL
    node.tool("recover", check=True)
    assert node.start()
    code = node.read(block)
    return f"the block gives {code}, although {first.name} has a sound copy" if code != "OK" else None


main(trial)
