"""1280: the validator's signer is killed, and its key moves to another copy. A spare on the old copy takes over, and both sign.

The two hosts cannot reach each other. In the control they can.
"""

import subprocess
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers", "--consensus-slots"])
    (old, _, spare), moved = net.hosts, folder / "moved"
    net.make_spare(spare)
    rig.start_unaware(*net.hosts)
    for host in old, spare:
        host.start_signer(net.signing_key(0))
        host.cli("status", "--wait", 20)
    old.stop_signer()
    moved.mkdir()
    subprocess.run(["cp", "-a", *old.folder.glob("signing.key*"), moved], check=True)
    (moved / "signing.key.slots" / net.keys[0] / net.cluster).write_text("none\n")
    old.start_signer(moved / "signing.key", moved / "record")
    old.cli("status", "--wait", 20)
    if not rig.CONTROL:
        rig.keep_apart(old, spare)
    spare.cli("take-over")
    signers = net.race([old, spare], range(2, 42))
    # Bug 2110. The old host has booked four turns at most, and must get no more.
    if lost := [slot for slot in range(22, 42, 2) if not signers[slot]]:
        return True, f"the old host keeps the spare from signing {lost}"
    return net.judge(signers)


rig.main(trial)
