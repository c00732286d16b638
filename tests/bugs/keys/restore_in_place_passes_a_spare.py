"""1560: a spare that has handed over signs beside its successor, once a backup of its own term is restored into the old files.

The restore keeps times, and deletes what the backup lacks, like `rsync -a --inplace --delete`. The control restores nothing.
"""

import subprocess
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    (first, peer, spare), backup = net.hosts, folder / "backup"
    net.make_spare(spare)
    rig.start_unaware(*net.hosts)
    spare.cli("take-over", "--from", first.config)
    for host in first, spare:
        host.stop()
    subprocess.run(["cp", "-a", spare.folder, backup], check=True)
    net.prepare_failing_back(first, [peer])
    rig.start_unaware(first, spare)
    first.cli("take-over", "--from", spare.config)
    spare.stop()
    if not rig.CONTROL:
        later = [it for it in spare.folder.rglob("*") if not (backup / it.relative_to(spare.folder)).exists()]
        subprocess.run(["rm", "-rf", *later], check=True)
        subprocess.run(["cp", "-aT", backup, spare.folder], check=True)
    rig.keep_apart(first, spare)
    rig.start_unaware(spare)
    assert spare.status().stands_by == rig.CONTROL
    return net.judge(net.race([first, spare], range(4, 44)))


rig.main(trial)
