"""After `recover` without one segment, the node makes holes of final blocks' bytes in the sound segment before it.

The checkpoint and the index are sound. The segment is then put back and `recover` runs again, but a block that began in
the earlier segment is gone for good. With --control the node is not started in between.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, block_bytes=1_000_000, more=["--consensus-slots"])
    node, archive = net.nodes[0], folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 24_000_000)
    net.sizes = lambda: 1_000_000
    net.start()
    net.grow(40)
    time.sleep(1)
    node.stop()
    node.set_archive(archive, 100_000_000)
    files = sorted((node.data / "segments").iterdir())
    sound = {it: it.read_bytes() for it in files[:-3]}
    for file in (absent := [files[-5], files[-8]]):
        file.unlink()
    node.tool("recover", check=True)
    if not CONTROL:
        net.start()
        time.sleep(1)
        node.stop()
    zeroed = {it.name: it.read_bytes().count(0) - data.count(0) for it, data in sound.items() if it not in absent}
    say("bytes zeroed in sound segments:", {name: count for name, count in zeroed.items() if count})
    for file in absent:
        file.write_bytes(sound[file])
    say(node.tool("recover", check=True)[1].splitlines()[-3:-1])
    net.start()
    reads = node.read_all(net.final)
    return set(reads) != {"OK"} and f"with every segment back, the final blocks give {reads}"


main(trial)
