"""1640. On a nearly full disk with a working archive, lost blocks are not fetched again until something else is written.

The chain pauses with the last segment under two pages short of its size. Then objects are lost.
With --control that segment is four pages shorter.
"""

from rig import *

BLOCK, LIMIT, PAGE = 100_000, 2_000_000, 4096
SEGMENT = LIMIT // 16


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=2, slot_ms=400, block_bytes=BLOCK, more=["--consensus-slots"])
    node, peer = net.nodes
    archive, disk = folder / "archive", folder / "disk"
    archive.mkdir()
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30000000", "tmpfs", disk], check=True)
    subprocess.run(["fallocate", "-l", "27800000", disk / "other"], check=True)
    node.data = Path(shutil.move(node.data, disk))
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{node.data}"', node.config.read_text()))
    run("archive", "init", archive, check=True)
    node.set_archive(archive, LIMIT)
    net.sizes, net.lag = lambda: BLOCK, 0
    net.start()
    net.grow(8)
    net.finalize()
    assert until(node.holds_root, 20)
    time.sleep(2)
    objects = sorted(it for it in archive.glob("*/*/*/*") if not it.suffix)

    tip = net.cut[0]
    for _ in range(5):
        net.height += 1
        node.call("OpenSlot", pb.OpenSlotRequest(slot=net.height, leader=peer.key))
        time.sleep(2)
        room = (SEGMENT - node.status().archive.local_bytes) // PAGE * PAGE - 2 * PAGE
        net.sizes = lambda room=room: min(BLOCK, max(0, room - CONTROL * 4 * PAGE))
        tip = net.publish(net.height, 0, tip, peer)
        assert tip, net.outcome
        time.sleep(3)
        if (SEGMENT - 2 * PAGE < node.status().archive.local_bytes <= SEGMENT) != CONTROL:
            break
    else:
        raise AssertionError("the segment does not end where it should")
    for it in objects[:2]:
        it.unlink()
    assert "DATA_LOSS" in node.read_all(net.final) and set(peer.read_all(net.final)) == {"OK"}

    def is_mended() -> bool:
        time.sleep(0.5)
        return set(node.read_all(net.final)) == {"OK"}

    if until(is_mended, 40):
        return None
    codes, status = node.read_all(net.final), node.status()
    assert not (status.archive.fault or status.disk_fault)
    net.cut = [tip]
    net.tell()
    return f"after 40 s reads give {codes}, with {status.disk_free_bytes} bytes free; a new root mends that: {until(is_mended, 10)}"


main(trial)
