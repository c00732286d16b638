"""1840. `recover` of a restored backup goes on into another line of objects, after which final blocks give DATA_LOSS.

That line has lost the objects that have the numbers of the folder's files. With --control it keeps the first of them.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=2, slot_ms=400, block_bytes=400_000, more=["--consensus-slots"])
    node, archive, backup = net.nodes[0], folder / "archive", folder / "backup"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    sent, net.lag = [], 0
    net.data = lambda: sent.append(os.urandom(400_000)) or sent[-1]

    def objects() -> dict[Path, int]:
        return {it: int(it.name[:10]) for it in archive.glob("*/*/*/*") if not it.suffix and "#" not in it.name}

    def grow_until_moved(count: int) -> None:
        net.start()
        while len(objects()) < count:
            assert len(net.final) < 300, "nothing moves"
            net.grow(1)
            assert until(node.holds_root, 60)
            time.sleep(0.1)
        net.stop()

    def spans_the_first_file(data: bytes) -> bool:
        local = b"".join(it.read_bytes() for it in (node.data / "segments").iterdir())
        return data[:64] not in local and data[-64:] in local

    # Under this limit, the record that names an object comes over ten segments after it.
    node.set_archive(archive, 10_000_000)
    net.start()
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    grow_until_moved(34)
    first_line = objects()

    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    node.set_archive(archive, 60_000_000)
    net.start()
    assert until(node.holds_root, 60)
    net.stop()
    node.set_archive(archive, 2_000_000)
    sent.clear()
    while not any(map(spans_the_first_file, sent)):
        grow_until_moved(len(objects()) + 1)

    files = [int(it.name) for it in (node.data / "segments").iterdir() if it.name.isdigit()]
    assert max(files) < max(first_line.values())
    for path, number in first_line.items():
        if min(files) + CONTROL <= number <= max(files):
            path.unlink()
    node.tool("recover", check=True)
    assert node.start()
    codes = node.read_all(net.final)
    return f"the folder's own line is whole, and yet its final blocks give {codes}" if set(codes) != {"OK"} else None


main(trial)
