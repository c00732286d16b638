"""1349: a forced takeover can begin a term below one that a spare knows, and the validator then cannot hand over to that spare.

In the control the first host is not failed back to, so the terms are equal.
"""

import shutil
import signal
import sys
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def start(*hosts: rig.Host) -> None:
        for host in hosts:
            host.start()
            host.cli("set-root", "--none")
            host.cli("allow-signing", 0)

    net = rig.Net(folder, 2, followers=2, options=["--consensus-slots"])
    first, peer, second, third = net.hosts
    net.make_spare(second)
    net.make_spare(third)
    start(*net.hosts)
    second.cli("take-over", "--from", first.config)
    first.stop()
    net.prepare_failing_back(first, [peer])
    start(first)
    validator, spare = second, first
    if not rig.CONTROL:
        first.cli("take-over", "--from", second.config)
        validator, spare = first, second
    if "--move" in sys.argv:
        spare.stop()
        shutil.copytree(spare.folder.rename(folder / "old-disk"), spare.folder)
        start(spare)
    validator.stop(signal.SIGKILL)
    print(third.cli("take-over", "--force", "--floor", 0).said)
    done = spare.cli("take-over", "--from", third.config, check=False)
    return done.returncode != 0, done.said


rig.main(trial)
