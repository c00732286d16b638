"""1250: a handover from a host whose data disk hangs leaves both hosts standing by. Its directory of terms is on a sound disk.

In the control the disk hangs too, but only the data folder is mounted from it, so `DATA_DIR.terms` is on the sound one.
"""

import subprocess
import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder)

    sh(
        "truncate -s 256M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
    )
    net = rig.Net(folder, 2, followers=1)
    old, peer, spare = net.hosts
    net.make_spare(spare)
    sh("mkdir disk/data data && mount --bind disk/data data")
    old.edit(
        'data_dir = "data"',
        f'data_dir = "{folder / ("data" if rig.CONTROL else "disk/data")}"',
    )
    old.cli("format")
    for host in net.hosts:
        host.start()
    engine = rig.Engine(net, {old: 0, peer: 1, spare: 0}, [peer])
    rig.until(lambda: len(engine.final) > 3, "a chain")
    sh("fsfreeze --freeze disk")
    try:
        for _ in range(2):
            print(
                spare.cli(
                    "take-over", "--from", old.config, "--wait", 5, check=False
                ).said
            )
        time.sleep(3)
        standing_by = [host.status().stands_by for host in (old, spare)]
    finally:
        sh("fsfreeze --unfreeze disk")
    led = sum(it["host"] is spare and bool(it["block"]) for it in engine.calls)
    return (
        all(standing_by),
        f"the old host and the spare stand by: {standing_by}; the spare has led {led} slots",
    )


rig.main(trial)
