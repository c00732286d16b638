"""1804. `kestrel doctor` passes a folder whose segments the node may read but not write, so that it stores nothing.

With --control it may write them.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node = net.nodes[0]
    net.start()
    net.grow(5)
    node.stop()
    for segment in node.data.glob("segments/*"):
        segment.chmod(0o600 if CONTROL else 0o400)
    net.program = folder / "unprivileged"
    net.program.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -all --inh-caps -all {KESTREL} "$@"\n')
    net.program.chmod(0o700)
    code, text = node.tool("doctor")
    if code:
        assert not CONTROL, text
        return None
    net.start()
    net.step()
    return f"the doctor passes, and a publish gives {net.outcome}" if net.outcome[0] != "OK" else None


main(trial)
