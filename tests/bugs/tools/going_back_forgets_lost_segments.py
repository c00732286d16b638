"""1075. The check names objects whose loss was accepted, once $LAST_KESTREL has written a checkpoint.

With --control the node does not go back to that release.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, archive = net.nodes[0], folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 2_000_000)
    net.start()
    net.grow(120)
    assert until(lambda: node.status().archive.archived_before > 60, 60)
    node.stop()
    lost = sorted(it for it in archive.glob("*/*/*/*") if not it.suffix)[1:6]
    for each in lost:
        each.unlink()
    run("archive", "adopt", "--config", node.config, check=True)
    net.program = KESTREL if CONTROL else os.path.abspath(os.environ["LAST_KESTREL"])
    net.start()
    net.grow(40)
    node.stop()
    net.program = KESTREL
    text = node.verify("--archive", archive)[1]
    named = [it.name for it in lost if it.name in text]
    return f"the check names {named}" if named else None


main(trial)
