"""1566. `kestrel doctor` passes a folder with an old segment that the node may not open. With --control it may."""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, archive = net.nodes[0], folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 16_000_000)
    net.start()
    net.grow(100)
    node.stop()
    (node.data / "segments" / f"{1:010}").chmod(0o600 if CONTROL else 0)
    net.program = folder / "unprivileged"
    net.program.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -all --inh-caps -all {KESTREL} "$@"\n')
    net.program.chmod(0o700)
    code, text = node.tool("doctor")
    net.start()
    reads = node.read_all(net.final)
    if set(reads) == {"OK"}:
        assert CONTROL, "the node reads the forbidden segment"
        assert code == 0, f"the doctor refuses a sound folder: {text}"
        return None
    say(node.last_words(1))
    return f"the doctor passes, and final blocks give {reads}" if code == 0 else None


main(trial)
