"""With `segments` and the archive lost, `recover` demands `adopt`, which fails with "segments/new: No such file".

With --control an empty `segments` directory is there.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, archives = net.nodes[0], [folder / "lost", folder / "new"]
    for it in archives:
        it.mkdir()
        run("archive", "init", it, check=True)
    node.set_archive(archives[0], 2_000_000)
    net.start()
    net.grow(60)
    node.stop()
    shutil.rmtree(archives[0])
    shutil.rmtree(node.data / "segments")
    CONTROL and (node.data / "segments").mkdir()
    node.set_archive(archives[1], 2_000_000)
    say(node.tool("recover")[1])
    code, text = node.tool("archive", "adopt")
    return (code or not node.start()) and text


main(trial)
