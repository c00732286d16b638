"""1562: a slot is signed twice after a machine has gone back to a snapshot.

By default a signer's file system goes back. With --host that of a first host does, which has handed over since. With --backup such a host
is restored by `cp -a`. In the control the snapshot or backup is made after the signature or the handover. It needs root and a loop device.
"""

import os
import shutil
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


def start(*hosts: rig.Host) -> None:
    for host in hosts:
        host.start()
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)  # Hosts sign only at the very end, and a signer's promise holds "whatever the node asks".


def open_slot(net: rig.Net, slot: int) -> None:
    for host in net.hosts:
        assert host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[0])))[0] == "OK"


def signer_trial(folder: Path) -> tuple[bool, str]:
    def signs(slot: int) -> bool:
        start(host)
        host.start_signer(keys / "signing.key", keys / "signing.key.signed")
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        open_slot(net, slot)
        code, reply = host.publish(slot, None, os.urandom(1000))
        print(f"slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (host,), keys = net.hosts, folder / "keys"
    keys.mkdir()
    for file in list(host.folder.glob("signing.key*")):
        shutil.move(file, keys)
    disk = Disk(folder, keys)
    (keys / "signing.key.slots" / net.keys[0] / net.cluster).write_text("none\n")  # The guide's step for a new key that has moved.
    assert signs(1)
    disk.save()
    assert signs(5)
    if rig.CONTROL:
        disk.save()
    disk.go_back()
    shutil.rmtree(host.folder / "data")
    host.cli("format")
    twice = signs(5)
    return twice, "the signer signed slot 5 twice" if twice else "slot 5 was signed once"


def host_trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    first, peer, spare = net.hosts
    net.make_spare(spare)
    disk = Disk(folder, first.folder)
    start(first)
    first.stop()
    disk.save()
    start(*net.hosts)
    spare.cli("take-over", "--from", first.config)
    first.stop()
    if rig.CONTROL:
        disk.save()
    disk.go_back()
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    start(first)
    stands_by = first.status().stands_by
    open_slot(net, 4)
    codes = []
    codes.append(first.publish(4, None, os.urandom(300_000), pause=lambda: codes.append(spare.publish(4, None, b"spare")[0]))[0])
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return not stands_by, f"the replaced host stands by: {stands_by}; the publishes gave {codes}; the peer has {len(proofs)} proofs"


rig.main(host_trial if BACKUP or "--host" in sys.argv else signer_trial)
