"""1560: a spare that has handed over signs again if its backup from $LAST_KESTREL is restored by a parallel copy.

The copier makes all files before it fills any, and keeps no times. In the control it finishes each before it makes the next.
With --in-place it writes into the old files, keeps times, and deletes what the backup lacks, like `rsync -a --inplace --delete`.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import keysrig as rig


def restore(backup: Path, to: Path) -> None:
    if "--in-place" in sys.argv and not rig.CONTROL:
        later = [it for it in to.rglob("*") if not (backup / it.relative_to(to)).exists()]
        subprocess.run(["rm", "-rf", *later], check=True)
        subprocess.run(["cp", "-aT", backup, to], check=True)
        return
    shutil.rmtree(to)
    if not rig.CONTROL:
        subprocess.run(["cp", "-rT", "--attributes-only", backup, to], check=True)
        time.sleep(0.05)  # File times move only with the kernel's tick.
    subprocess.run(["cp", "-rT", backup, to], check=True)


def trial(folder: Path) -> tuple[bool, str]:
    def start(*hosts: rig.Host) -> None:
        for host in hosts:
            host.start()
            host.cli("set-root", "--none")
            host.cli("allow-signing", 0)  # The key signs only at the very end.

    new, rig.KESTREL = rig.KESTREL, os.environ["LAST_KESTREL"]
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    first, peer, spare = net.hosts
    net.make_spare(spare)
    start(*net.hosts)
    spare.cli("take-over", "--from", first.config)
    for host in net.hosts:
        host.stop()
    rig.KESTREL = new
    subprocess.run(["cp", "-a", spare.folder, folder / "backup"], check=True)
    net.prepare_failing_back(first, [peer])
    start(*net.hosts)
    first.cli("take-over", "--from", spare.config)
    spare.stop()
    restore(folder / "backup", spare.folder)
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    start(spare)
    stands_by = spare.status().stands_by
    for host in net.hosts:
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=4, leader=bytes.fromhex(net.keys[0])))
    codes = []
    codes.append(spare.publish(4, None, os.urandom(300_000), pause=lambda: codes.append(first.publish(4, None, b"first")[0]))[0])
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return not stands_by, f"the restored spare stands by: {stands_by}; the publishes gave {codes}; the peer has {len(proofs)} proofs"


rig.main(trial)
