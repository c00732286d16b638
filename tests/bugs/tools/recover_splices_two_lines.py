"""1503. `recover` splices two lines of objects, and loses a final block whose bytes are sound in the archive.

The later line ends at the number of a segment that the earlier one has lost. With --control it goes one segment further.
"""

from collections.abc import Iterator

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, slot_ms=400, block_bytes=400_000, more=["--consensus-slots"])
    node, archive, backup = net.nodes[0], folder / "archive", folder / "backup"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    blocks, part = [], pb.PublishRequest

    def add_block() -> None:
        net.height += 1
        data, parent = os.urandom(400_000), blocks[-1] if blocks else None

        # A block that comes slowly can span two segments.
        def parts() -> Iterator[object]:
            yield part(begin=part.Begin(slot=net.height, parent=ref(parent)))
            for at in range(0, len(data), 140_000):
                yield part(data=data[at : at + 140_000])
                time.sleep(0.06)
            yield part(finish=pb.Nothing())

        node.call("OpenSlot", pb.OpenSlotRequest(slot=net.height, leader=node.key))
        blocks.append(Block(net.height, 0, node.call("Publish", parts())[1].block.id, parent, data))
        net.cut = blocks[-1:]
        net.tell()

    def objects() -> set[str]:
        return {it.name for it in archive.glob("*/*/*/*") if not it.suffix and "#" not in it.name}

    def grow_until_moved(segment: int, others: set[str]) -> int:
        def last() -> int:
            return max((int(it[:10]) for it in objects() - others), default=0)

        net.start()
        while last() < segment:
            add_block()
            time.sleep(0.3)
        node.stop()
        return last()

    def recover() -> int:
        root = int(re.search(r"with the root (\d+)", node.tool("recover", check=True)[1])[1])
        net.cut = [it for it in blocks if it.slot == root]
        return blocks.index(net.cut[0]) + 1

    def keep_only_identity() -> None:
        subprocess.run(["rm", "-r", "segments", "index", "head", "checkpoint"], cwd=node.data, check=True)

    node.set_archive(archive, 2_000_000)
    net.start()
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    lost = grow_until_moved(24, set()) + 1
    keep_only_identity()
    del blocks[recover() :]
    grow_until_moved(lost + 4, set())

    first_line = objects()
    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    node.set_archive(archive, 10_000_000)
    net.start()
    node.stop()
    del blocks[recover() :]
    assert grow_until_moved(lost + CONTROL, first_line) == lost or CONTROL, "one segment too many has moved"
    keep_only_identity()
    recover()
    assert node.start()
    damaged = [it for it in blocks if node.read(it) == "DATA_LOSS"]
    return f"no object is damaged, and yet the final blocks {damaged} give DATA_LOSS" if damaged else None


main(trial)
