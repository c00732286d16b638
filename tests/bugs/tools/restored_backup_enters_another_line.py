"""1505. `recover` of a restored backup goes on into another line of objects, after which final blocks give DATA_LOSS.

The backup's log has come to end at the number of a segment that the other line has lost. With --control it goes further.
"""

from rig import *


def trial(folder: Path, program: str = KESTREL) -> str | None:
    net = Net(folder, nodes=1, slot_ms=400, block_bytes=400_000, program=program, more=["--consensus-slots"])
    node, archive, backup = net.nodes[0], folder / "archive", folder / "backup"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    net.sizes, net.lag = lambda: 400_000, 0

    def objects() -> set[str]:
        return {it.name for it in archive.glob("*/*/*/*") if not it.suffix and "#" not in it.name}

    def grow_until_moved(segment: int) -> int:
        def last() -> int:
            return max((int(it[:10]) for it in objects()), default=0)

        net.start()
        while last() < segment:
            net.grow(1)
            time.sleep(0.3)
        node.stop()
        return last()

    def recover() -> None:
        root = int(re.search(r"with the root (\d+)", node.tool("recover", check=True)[1])[1])
        net.final = [it for it in net.final if it.slot <= root]
        net.cut = net.final[-1:]

    def keep_only_identity() -> None:
        subprocess.run(["rm", "-r", "segments", "index", "head", "checkpoint"], cwd=node.data, check=True)

    node.set_archive(archive, 2_000_000)
    net.start()
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    lost = grow_until_moved(24) + 1
    keep_only_identity()
    recover()
    grow_until_moved(lost + 4)

    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    node.set_archive(archive, 10_000_000)
    net.start()
    node.stop()
    recover()
    last = node.data / "segments" / f"{lost + 2 * CONTROL:010}"
    net.sizes = lambda: 100_000
    net.start()
    while not (last.exists() and any(last.read_bytes()[8192:])):
        net.grow(1)
    node.stop()
    recover()
    if program != KESTREL:
        net.program = KESTREL
        recover()
    assert node.start()
    codes = node.read_all(net.final)
    return f"no object is damaged, and yet the final blocks give {codes}" if set(codes) != {"OK"} else None


if __name__ == "__main__":
    main(trial)
