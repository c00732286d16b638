"""1231. `recover` of a sound folder, without [history], drops a sound confirmed fork that ends in zeros.

The fork's first sets are in a segment that has moved. With --control the blocks are padded with ones.
"""

from collections.abc import Iterator

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, slot_ms=400, block_bytes=1_000_000, more=["--consensus-slots"])
    node, archive = net.nodes[0], folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 8_000_000)
    net.start()
    blocks, part = [], pb.PublishRequest
    for slot in range(1, 25):
        data, parent = os.urandom(1000).ljust(1_000_000, bytes([CONTROL])), blocks[-1] if blocks else None

        def parts(data: bytes = data, slot: int = slot, parent: Block | None = parent) -> Iterator[object]:
            yield part(begin=part.Begin(slot=slot, parent=ref(parent)))
            for at in range(0, len(data), 140_000):
                yield part(data=data[at : at + 140_000])
                time.sleep(0.02)
            yield part(finish=pb.Nothing())

        node.call("OpenSlot", pb.OpenSlotRequest(slot=slot, leader=node.key))
        blocks.append(Block(slot, 0, node.call("Publish", parts())[1].block.id, parent, data))
        if slot > 12:
            net.cut = [blocks[slot - 13]]
            net.tell()
        if slot > 16:
            time.sleep(0.5)
            assert node.read_all(blocks) == {"OK": slot}
            node.stop()
            node.set_archive(None)
            text = node.tool("recover")[1]
            node.set_archive(archive, 8_000_000)
            net.height = slot
            net.start()
            if (codes := node.read_all(blocks)) != {"OK": slot}:
                say(text)
                return f"reads of blocks whose Publish returned OK: {codes}"
    return None


main(trial)
