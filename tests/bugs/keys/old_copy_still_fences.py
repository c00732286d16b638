"""702 again: the key moves as the guide says, but the spare's signer is started on the old copy. In the control both use the new one."""
import shutil
import time

import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers"])
    a, peer, b = net.hosts
    net.make_spare(b)
    for host, key in (a, 0), (peer, 1), (b, 0):
        host.start()
        host.start_signer(net.signing_key(key))
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    time.sleep(3)
    a.stop_signer(), b.stop_signer()
    moved = shutil.copy(net.signing_key(0), folder / "moved.key")
    shutil.copytree(f"{net.signing_key(0)}.slots", f"{moved}.slots")
    (folder / "moved.key.slots" / net.keys[0] / net.cluster).write_text(f"{net.slot()}\n")
    a.start_signer(moved, folder / "record-a")
    b.start_signer(moved if rig.CONTROL else net.signing_key(0))
    for host in a, b:
        host.cli("status", "--wait", 20)
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    print(b.cli("take-over", check=False).said)
    time.sleep(5)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (a, b)]
    twice, proofs = sorted(slots[0] & slots[1]), len(peer.told("equivocation"))
    return bool(twice or proofs), f"signed twice: {twice}; the peer has {proofs} proofs"


rig.main(trial)
