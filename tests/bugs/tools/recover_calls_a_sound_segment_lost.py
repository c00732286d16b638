"""`recover` says of a whole and sound segment that "what it had is lost", if an epoch in it was extended after the checkpoint.

Only a file of the index is absent. With --control the epoch is not extended.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, more=["--consensus-slots", "--last-slot", 999])
    node, archive = net.nodes[0], folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 16_000_000)
    net.epochs = [net.epoch(1000, 1999, [1000])]
    net.start()
    net.grow(50)
    time.sleep(0.5)
    assert CONTROL or node.call("AddEpoch", net.epoch(1000, 2999, [1000]))[0] == "OK"
    time.sleep(0.5)
    node.stop()
    assert node.verify()[0] == 0
    next((node.data / "index").iterdir()).unlink()
    return [it for it in node.tool("recover", check=True)[1].splitlines() if "is lost" in it]


main(trial)
