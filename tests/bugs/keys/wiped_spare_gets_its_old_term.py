"""1760: a spare that is wiped and takes over again signs beside a host that it cannot reach.

The near spare's signer is stopped, and the spare hands over to a far one that signs by itself. It then loses its data folder
and its terms, catches up, and is asked to take over while the two cannot reach each other. In the control it keeps its terms.
With --restore its data folder comes from a backup of its own term, and nobody asks it to take over.
"""

import shutil
import sys
import time
from pathlib import Path

import keysrig as rig

RESTORE = "--restore" in sys.argv


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=2, options=["--remote-signers"])
    first, peer, near, far = net.hosts
    net.make_spare(near)
    net.make_spare(far)
    far.drop("remote_signer")
    shutil.copy(net.signing_key(0), far.folder / "own.key")
    far.put('signing_key_file = "own.key"')
    for host in net.hosts:
        host.start()
    for host, key in (first, 0), (peer, 1), (near, 0):
        host.start_signer(net.signing_key(key))
    engine = rig.Engine(net, {first: 0, peer: 1, near: 0, far: 0}, [peer])

    def signed(host: rig.Host) -> set[int]:
        return {it["slot"] for it in engine.calls if it["host"] is host and it["block"]}

    for host in net.hosts:
        host.cli("status", "--wait", 20)
    near.cli("take-over", "--from", first.config)
    rig.until(lambda: signed(near), "a block of the near spare")
    if RESTORE:
        near.stop()
        shutil.copytree(near.folder / "data", folder / "backup")
        near.start()
        near.cli("status", "--wait", 20)
        time.sleep(1)
    for host in first, near:
        host.signer.terminate()
        host.signer.wait()
    first.stop()
    far.cli("take-over", "--from", near.config)
    near.stop()
    shutil.rmtree(near.folder / "data")
    if RESTORE:
        shutil.copytree(folder / "backup", near.folder / "data")
    else:
        near.cli("format")
    for terms in [] if rig.CONTROL else list(near.folder.glob("*.terms")):
        shutil.rmtree(terms)
    rig.keep_apart(near, far)
    near.start()
    near.start_signer(net.signing_key(0))
    near.cli("status", "--wait", 20)

    def has_seen_far() -> bool:
        seen = {it.complete.info.block.id for _, it in near.told("complete")}
        return any(it["host"] is far and it["block"] in seen for it in engine.calls)

    if not RESTORE:
        rig.until(has_seen_far, "a block of the far spare at the near one")
        print(near.cli("take-over", check=False).said)
    since = net.slot()
    time.sleep(8)
    assert signed(near) & signed(far) or max(signed(near) | signed(far)) > since + 5, "the validator has stopped leading"
    return net.judge({slot: [it.index for it in (near, far) if slot in signed(it)] for slot in signed(near) | signed(far)})


rig.main(trial)
