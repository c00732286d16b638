"""1521: a spare that has heard its successor signs again after a restart, since its signer confirms the earlier term.

The successor signs by itself, and was forced while the spare was down. In the control the spare hands over.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=2, options=["--remote-signers", "--consensus-slots"])
    first, peer, near, far = net.hosts
    net.make_spare(near)
    net.make_spare(far)
    far.drop("remote_signer")
    shutil.copy(net.signing_key(0), far.folder / "own.key")
    far.put('signing_key_file = "own.key"')
    for host in net.hosts:
        host.start()
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)
    for host in first, near:
        host.start_signer(net.signing_key(0))
        host.cli("status", "--wait", 20)
    far.cli("take-over", "--from", first.config)
    near.cli("take-over", "--from", far.config)
    if rig.CONTROL:
        far.cli("take-over", "--from", near.config)
    near.stop(signal.SIGKILL)
    if not rig.CONTROL:
        far.cli("take-over", "--force", "--floor", 0)
    near.start()
    rig.until(lambda: not near.status().signer_down, "the signer")
    rig.until(lambda: near.status().stands_by, "the spare to hear its successor")
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7502, 7503} udp dport {7502, 7503} drop; }; }")
    near.stop()
    if "--lose-record" in sys.argv:
        shutil.rmtree(near.folder / "node.key.terms")
    near.start()
    near.cli("set-root", "--none")
    near.cli("allow-signing", 0)  # The key signs only at the very end.
    rig.until(lambda: not near.status().signer_down, "the signer")
    time.sleep(1)
    stands_by = near.status().stands_by
    for host in net.hosts:
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=4, leader=bytes.fromhex(net.keys[0])))
    codes = []
    codes.append(near.publish(4, None, os.urandom(300_000), pause=lambda: codes.append(far.publish(4, None, b"far")[0]))[0])
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return not stands_by, f"the two spares' publishes gave {codes}; the peer has {len(proofs)} proofs"


rig.main(trial)
