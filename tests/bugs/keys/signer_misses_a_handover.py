"""1346: a signer does not notice that its node has handed over, and still claims to fence the validator.

The first host and a near spare share a signer. A far spare signs by itself, so the first host hands over to it.
A plain `take-over` at the near spare must then be refused. In the control the first host restarts, so that its signer connects anew.
"""

import os
import shutil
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
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7502, 7503} udp dport {7502, 7503} drop; }; }")
    for host in net.hosts:
        host.start()
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)
    for host in first, near:
        host.start_signer(net.signing_key(0))
        host.cli("status", "--wait", 20)
    far.cli("take-over", "--from", first.config)
    if rig.CONTROL:
        first.stop()
        first.start()
    time.sleep(3)
    done = near.cli("take-over", check=False)
    print("the near spare:", done.said)
    for host in net.hosts:
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=4, leader=bytes.fromhex(net.keys[0])))
    codes = []
    codes.append(near.publish(4, None, os.urandom(300_000), pause=lambda: codes.append(far.publish(4, None, b"far")[0]))[0])
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return done.returncode == 0, f"the two spares' publishes gave {codes}; the peer has {len(proofs)} proofs"


rig.main(trial)
