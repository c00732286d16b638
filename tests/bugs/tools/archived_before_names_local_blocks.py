"""1641. With lanes, `archived_before` passes final blocks that are only on the local disk.

The proto says that every rooted block before that slot has moved. One lane lags, and then adds a block.
With --control both lanes keep pace.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=3, slot_ms=400, lanes=2, more=["--consensus-slots"])
    node, archive, samples = net.nodes[0], folder / "archive", {}
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 2_000_000)
    net.start()

    def add(slot: int, lane: int) -> None:
        data = os.urandom(100_000)
        net.data = lambda: data
        block = net.publish(slot, lane, net.cut[lane], net.nodes[1 + lane])
        assert block, net.outcome
        net.cut[lane], samples[block] = block, data[:64]
        net.tell()
        assert until(node.holds_root, 20)

    for slot in range(2, 60):
        add(slot, 0)
        if CONTROL or slot == 2:
            add(slot, 1)
    assert until(lambda: node.status().archive.archived_before > 3, 20), "nothing has moved"
    if not CONTROL:
        add(3, 1)
    time.sleep(3)
    before = node.status().archive.archived_before
    moved = b"".join(it.read_bytes() for it in archive.glob("*/*/*/*"))
    local = [block for block, sample in samples.items() if block.slot < before and sample not in moved]
    return f"archived_before is {before}, and the archive lacks the final blocks {local}" if local else None


main(trial)
