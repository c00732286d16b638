"""1344. `inspect --verify --archive` passes a copy of the archive that lacks `identity`, which the node then refuses.

The guide has the original deleted after that check. With --other the copy has an identity of its own. With --control it is whole.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, old, new = net.nodes[0], folder / "old", folder / "new"
    old.mkdir()
    run("archive", "init", old, check=True)
    node.set_archive(old, 2_000_000)
    net.start()
    net.grow(80)
    assert until(lambda: node.status().archive.archived_before > 10, 20)
    node.stop()
    shutil.copytree(old, new)
    if not CONTROL:
        (new / "identity").unlink()
    if "--other" in sys.argv:
        run("archive", "init", new, check=True)
    node.set_archive(new, 2_000_000)
    code, text = node.verify("--archive", new)
    say("verify:", code, text.splitlines()[-1])
    if code:
        assert not CONTROL
        return None
    net.start()
    net.grow(40)
    refusal = until(lambda: node.status().archive.refusal, 5)
    say("reads:", node.read_all(net.final))
    return refusal and f"the check passed an archive that the node refuses: {refusal}"


main(trial)
