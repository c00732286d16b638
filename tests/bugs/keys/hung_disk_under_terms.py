"""1100: a handover stops the whole validator if the disk of its directory of terms hangs. In the control no handover is tried."""

import subprocess
import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder)

    sh("truncate -s 16M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk")
    net = rig.Net(folder, 2, followers=1)
    a, _, b = net.hosts
    net.make_spare(b)
    a.put(f'terms_dir = "{folder}/disk/terms"')
    for host in net.hosts:
        host.start()
    time.sleep(4)
    sh("fsfreeze --freeze disk")
    try:
        if not rig.CONTROL:
            print(b.cli("take-over", "--from", a.config, "--wait", 3, check=False).said)
            time.sleep(3)
        code, reply = (a if rig.CONTROL else b).publish(net.next_slot_of(0), None, b"block")
        print(reply)
    finally:
        sh("fsfreeze --unfreeze disk")
    return code != "OK", f"a Publish while the disk hangs: {code}"


rig.main(trial)
