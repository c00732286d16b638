"""1645: after its clock was ahead, a signer refuses the very edit that it asks for.

The node signs a slot under a clock that is a day ahead. The shared record is on an image, where `debugfs` gives it the time of birth
that such a kernel would. The control leaves that time. It needs root and a loop device.
"""

import subprocess
import time
from pathlib import Path

import clocks
import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder, capture_output=True)

    sh("mkdir disk && truncate -s 100M image && mkfs.ext4 -q -I 256 -b 4096 image && mount -o loop image disk")
    net = rig.Net(folder / "disk", 1, options=["--remote-signers", "--block-size", 10_000])
    (host,), key = net.hosts, net.signing_key(0)
    shared = Path(f"{key}.slots") / net.keys[0] / net.cluster
    clocks.start(host, 86400)
    host.start_signer(key)
    host.cli("status", "--wait", 20)
    host.cli("publish", net.file)
    host.stop_signer()
    host.stop()
    if not rig.CONTROL:
        change = f"set_inode_field <{shared.stat().st_ino}> crtime @{int(time.time()) + 86400}"
        sh(f"umount disk && debugfs -w -R '{change}' image && mount -o loop image disk")

    host.start()
    for _ in range(2):
        for record in shared, net.folder / "record-0":
            record.write_text(f"{max(0, net.slot())}\n")
        host.start_signer(key)
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        if host.signer.poll() is None:
            return False, "the signer starts"
    return True, "the signer refuses each edit: " + (host.folder / "signer.log").read_text().splitlines()[-1][:90]


rig.main(trial)
