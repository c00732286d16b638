"""`recover` leaves out final blocks that are sound in the node's own archive, once the restored folder has been written to.

By default a stopped node's backup is restored and started, as in the guide, which has `recover` "only if the node asks".
The root cannot be fetched, so the operator then runs `recover`. With --control `recover` comes before the start.
With --other-archive only `identity` is left, and the first `recover` names an archive that has nothing of this folder.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, archive, other, backup = net.nodes[0], folder / "archive", folder / "other", folder / "backup"
    for it in archive, other:
        it.mkdir()
        run("archive", "init", it, check=True)
    node.set_archive(archive, 2_000_000)
    net.start()
    net.grow(50)
    node.stop()
    subprocess.run(["cp", "-a", node.data, backup], check=True)
    net.start()
    net.grow(200)
    moved = node.status().archive.archived_before
    blocks = [it for it in net.final if it.slot < moved]
    node.stop()

    def restore(*names):
        shutil.rmtree(node.data)
        node.data.mkdir()
        subprocess.run(["cp", "-a", *[backup / it for it in names or os.listdir(backup)], node.data], check=True)

    def tool(*words):
        code, text = node.tool(*words)
        say(words, code, [it for it in text.splitlines() if not it.startswith(("read", "Start"))])
        return code

    def reads():
        net.start()
        time.sleep(2)
        found = node.read_all(blocks)
        node.stop()
        return found

    if "--other-archive" in sys.argv:
        restore("identity")
        if not CONTROL:
            node.set_archive(other, 2_000_000)
            tool("recover")
            node.set_archive(archive, 2_000_000)
    else:
        restore()
        CONTROL or say("restored and started:", reads())
    assert tool("recover") == 0 or tool("archive", "adopt") == 0
    found = reads()
    restore("identity")
    tool("recover")
    say("recovered:", found, "; from `identity` alone:", reads())
    return set(found) != {"OK"} and f"of {len(blocks)} final blocks in the archive, the recovered node gives {found}"


main(trial)
