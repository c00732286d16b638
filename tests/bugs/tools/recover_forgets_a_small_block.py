"""1230. `recover` (or `archive adopt`, with --adopt) silently drops a confirmed small block that has one zeroed sector.

This is bug 950 with a block of 6,000 bytes, on a disk with sectors of 4 KiB. With --control the node is only started, and keeps the block as damaged.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node = net.nodes[0]
    if "--adopt" in sys.argv:
        (folder / "archive").mkdir()
        run("archive", "init", folder / "archive", check=True)
        node.set_archive(folder / "archive", 10**8)
    net.start()
    net.grow(5)
    net.finalize()
    data = os.urandom(6000)
    net.data = lambda: data
    block = net.publish(net.height + 1, 0, net.cut[0])
    assert node.read(block) == "OK"
    node.stop()
    segment = node.data / "segments" / f"{0:010}"
    with open(segment, "r+b") as file:
        file.seek(segment.read_bytes().index(data[1000:1100]) // 4096 * 4096)
        file.write(bytes(4096))
    say("verify before:", node.verify()[1].splitlines()[-1])
    if not CONTROL:
        say(node.tool(*(["archive", "adopt"] if "--adopt" in sys.argv else ["recover"]), check=True)[1])
    say("verify after:", node.verify()[1].splitlines()[-1])
    net.start()
    forks = [it.info.block.id for it in node.call("ListForks", pb.ListForksRequest())[1].blocks]
    say("listed:", block.id in forks, "read:", node.read(block))
    return None if block.id in forks else f"block {block}, whose Publish returned OK, is gone with no report"


main(trial)
