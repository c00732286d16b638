"""1073: a validator stands by for good because another validator has failed over.

Its folder began as a copy of the other's, and they share an archive. It leads well until `kestrel recover` is run.
With --later-copy the copy is made after the failover, and no `recover` is needed. The control leaves out `recover`.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import keysrig as rig

LATER = "--later-copy" in sys.argv


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--slot-ms", "100", "--block-size", "100000"])
    first, other, spare = net.hosts
    net.make_spare(spare)
    archive = folder / "archive"
    archive.mkdir()
    rig.run("archive", "init", archive)
    first.put(f'upstreams = ["127.0.0.1:{other.port}"]')
    for host in net.hosts:
        host.config.write_text(f'{host.config.read_text()}\n[history]\narchive = "{archive}"\nlocal_limit_bytes = 1000000\n')
        host.start()
    engine = rig.Engine(net, {first: 0, other: 1, spare: 0}, [other], size=90_000)

    def leads() -> bool:
        other.start()
        since = time.time()
        time.sleep(3)
        return any(it["block"] for it in engine.calls if it["host"] is other and it["at"] > since)

    def copy() -> None:
        # Otherwise the folder that is replaced may have the only copy of a final block.
        engine.publishes = False
        time.sleep(1)
        first.stop()
        other.stop()
        shutil.rmtree(other.folder / "data")
        subprocess.run(["cp", "-a", first.folder / "data", other.folder], check=True)
        first.start()
        engine.publishes = True

    time.sleep(2)
    copy()
    assert leads()
    spare.cli("take-over", "--from", first.config)
    since = net.slot()
    has_moved = rig.until(lambda: first.status().archive.archived_before > since + 5, None, 40)
    assert has_moved, (since, [it.status().root.slot for it in net.hosts], [it["why"] for it in engine.calls[-6:]])
    if LATER:
        copy()
    else:
        other.stop()
        if not rig.CONTROL:
            other.cli("recover")
    if leads():
        return False, "the other validator goes on leading"
    assert other.status().stands_by
    other.stop()
    shutil.rmtree(other.folder / "data")
    other.cli("format")
    other.start()
    return True, f"a validator without any spare stands by; on a newly formatted folder too: {other.status().stands_by}"


rig.main(trial)
