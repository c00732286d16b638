"""1348. Sound final blocks give DATA_LOSS if the node may not open their segment, and the doctor passes that folder.

That is what a file looks like which root has put back. With --control the node may read it.
"""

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
    doctor = node.tool("doctor")[0]
    net.start()
    reads = node.read_all(net.final)
    say(node.last_words(1))
    return f"the doctor exited with {doctor}, and sound blocks gave {reads}" if "DATA_LOSS" in reads else None


main(trial)
