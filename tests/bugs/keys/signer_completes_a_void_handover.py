"""1520: a signer completes an interrupted handover by itself, although another host has been forced since.

The first host and a near spare share a signer. The near spare dies during `take-over --from`, and is back before its signer.
Both stand by, so a far spare, which signs by itself, is forced. In the control the first host stops, in place of handing over.
With --behind the near spare has missed two terms. With --repeat its command is run again.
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
    if "--behind" in sys.argv:
        near.stop_signer()
        far.cli("take-over", "--from", first.config)
        first.stop()
        net.prepare_failing_back(first, [peer])
        first.start()
        rig.until(lambda: not first.status().signer_down, "the signer")
        first.cli("take-over", "--from", far.config)
    if rig.CONTROL:
        first.stop()
        near.stop(signal.SIGKILL)
    else:
        first.process.send_signal(signal.SIGSTOP)
        command = rig.spawn("take-over", "--from", first.config, "--config", near.config, log=folder / "command")
        time.sleep(1.5)
        near.stop(signal.SIGKILL)
        first.process.send_signal(signal.SIGCONT)
        assert command.wait() != 0 and first.status().stands_by
    near.stop_signer()
    near.start()
    near.cli("set-root", "--none")
    near.cli("allow-signing", 0)  # The key signs only at the very end.
    assert near.status().stands_by
    far.cli("take-over", "--force", "--floor", 0)
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7502, 7503} udp dport {7502, 7503} drop; }; }")
    near.start_signer(net.signing_key(0))
    rig.until(lambda: not near.status().signer_down, "the signer")
    time.sleep(1)
    if "--repeat" in sys.argv:
        print(near.cli("take-over", "--from", first.config, check=False).said)
    stands_by = near.status().stands_by
    for host in net.hosts:
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=4, leader=bytes.fromhex(net.keys[0])))
    codes = []
    codes.append(near.publish(4, None, os.urandom(300_000), pause=lambda: codes.append(far.publish(4, None, b"far")[0]))[0])
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return not stands_by, f"the two spares' publishes gave {codes}; the peer has {len(proofs)} proofs"


rig.main(trial)
