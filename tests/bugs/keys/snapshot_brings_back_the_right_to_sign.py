"""1562: a slot is signed twice after a machine of a validator that books has gone back to a snapshot.

By default a signer's file system goes back. With --host that of a first host does, which has handed over since. With --backup such a host
is restored by `cp -a`. In the control the snapshot or backup is made after the signature or the handover. It needs root and a loop device.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import keysrig as rig

BACKUP = "--backup" in sys.argv


class Disk:
    """A file system in an image, which takes the place and the files of the directory `at`."""

    def __init__(self, folder: Path, at: Path) -> None:
        self.folder, self.at = folder, at
        self.sh(f"truncate -s 256M image && mkfs.ext4 -q -d {at} image && mount -o loop image {at}")

    def sh(self, line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=self.folder)

    def offline(self, line: str) -> None:
        self.sh(f"umount {self.at} && {line} && mount -o loop image {self.at}")

    def save(self) -> None:
        if BACKUP:
            self.sh(f"rm -rf backup && cp -a {self.at} backup")
        else:
            self.offline("cp image snapshot")

    def go_back(self) -> None:
        if BACKUP:
            self.sh(f"find {self.at} -mindepth 1 -delete && cp -aT backup {self.at}")
        else:
            self.offline("mv snapshot image")


def signer_trial(folder: Path) -> tuple[bool, str]:
    def signs(slot: int) -> bool:
        rig.start_unaware(host)
        host.start_signer(keys / "signing.key", keys / "signing.key.signed")
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        net.open_slot(slot)
        code, reply = host.publish(slot, None, os.urandom(1000))
        print(f"slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 2, options=["--remote-signers", "--consensus-slots"])
    (host, peer), keys = net.hosts, folder / "keys"
    net.book()
    rig.start_unaware(peer)
    keys.mkdir()
    for file in list(host.folder.glob("signing.key*")):
        shutil.move(file, keys)
    disk = Disk(folder, keys)
    (keys / "signing.key.slots" / net.keys[0] / net.cluster).write_text("none\n")  # The guide's step for a new key that has moved.
    assert signs(2)
    disk.save()
    assert signs(20)
    if rig.CONTROL:
        disk.save()
    disk.go_back()
    shutil.rmtree(host.folder / "data")
    host.cli("format")
    peer.stop(signal.SIGKILL)
    rig.start_unaware(peer)
    twice = signs(20)
    assert twice or signs(40)
    return twice, "the signer signed slot 20 twice" if twice else "slot 20 was signed once"


def host_trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    first, _, spare = net.hosts
    net.make_spare(spare)
    disk = Disk(folder, first.folder)
    rig.start_unaware(first)
    first.stop()
    disk.save()
    rig.start_unaware(*net.hosts)
    spare.cli("take-over", "--from", first.config)
    first.stop()
    if rig.CONTROL:
        disk.save()
    disk.go_back()
    rig.keep_apart(first, spare)
    rig.start_unaware(first)
    assert first.status().stands_by == rig.CONTROL
    return net.judge(net.race([first, spare], range(4, 44)))


rig.main(host_trial if BACKUP or "--host" in sys.argv else signer_trial)
