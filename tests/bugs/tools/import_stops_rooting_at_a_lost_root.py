"""`recover` takes all of another copy's blocks, but none of its roots after one whose record was lost.

Three objects are lost, the loss is accepted with `archive adopt`, and the blocks are fetched again. Later, an older backup is
restored, started and recovered. The chain has no gap, and the later roots are sound in the archive. With --control no object is lost.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=2, slot_ms=200, more=["--consensus-slots"])
    node, archive, backup = net.nodes[0], folder / "archive", folder / "backup"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 4_000_000)
    net.start()
    net.grow(10)
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    net.start()
    net.grow(150)
    node.stop()
    if not CONTROL:
        objects = sorted(archive.glob("*/*/*/*-*"))
        for it in objects[len(objects) // 2 :][:3]:
            it.unlink()
    node.tool("archive", "adopt", check=True)
    net.start()
    assert until(lambda: set(node.read_all(net.final)) == {"OK"}, 60)
    net.grow(5)
    blocks = list(net.final)
    while node.status().archive.archived_before < blocks[-1].slot + 20:
        net.grow(10)
    net.stop()
    assert node.verify("--archive", archive)[0] == 0
    shutil.rmtree(node.data)
    subprocess.run(["cp", "-a", backup, node.data], check=True)
    assert node.start()
    net.tell()
    node.stop()
    for _ in range(2):
        say([it for it in node.tool("recover", check=True)[1].splitlines() if not it.startswith(("read", "Start"))])
    assert node.start()
    root, found = node.status().root.slot, node.read_all(blocks)
    say("root:", root, "reads:", found)
    return root < blocks[-1].slot and f"the root is {root}, though the archive has roots past {blocks[-1].slot} and reads give {found}"


main(trial)
