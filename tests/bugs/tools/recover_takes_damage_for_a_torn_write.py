"""`recover` (or `archive adopt`, with --adopt) silently drops a confirmed block of the last commit that has one zeroed sector.

The node was stopped cleanly, so `head` says that the commit was durable. With --control the node is only started, and keeps
the block as damaged.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node = net.nodes[0]
    if "--adopt" in sys.argv:
        (folder / "archive").mkdir()
        run("archive", "init", folder / "archive", check=True)
        node.set_archive(folder / "archive", 10**8)
    net.start()
    net.grow(5)
    net.finalize()
    data = os.urandom(50_000)
    net.data = lambda: data
    block = net.publish(net.height + 1, 0, net.cut[0])
    assert node.read(block) == "OK"
    node.stop()
    segment = node.data / "segments" / f"{0:010}"
    at = segment.read_bytes().index(data[20_000:20_100])
    with open(segment, "r+b") as file:
        file.seek(at // 512 * 512)
        file.write(bytes(512))
    say("verify before:", node.verify()[1].splitlines()[-1])
    if not CONTROL:
        say(node.tool(*(["archive", "adopt"] if "--adopt" in sys.argv else ["recover"]), check=True)[1])
    say("verify after:", node.verify()[1].splitlines()[-1])
    net.start()
    forks = [it.info.block.id for it in node.call("ListForks", pb.ListForksRequest())[1].blocks]
    say("listed:", block.id in forks, "read:", node.read(block))
    return block.id not in forks and f"block {block}, whose Publish returned OK, is gone with no report"


main(trial)
