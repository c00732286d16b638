"""1013: a signer on a stale copy of the key fences again once the spare has restarted, although that holds later blocks.

The validator leads one slot in twelve. The control leaves out the spare's restart.
"""

import shutil
import time

import keysrig as rig

TURN = 12


def trial(folder):
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers"])
    leaders = net.keys[:1] + net.keys[1:] * (TURN - 1)
    net.file.write_text(net.file.read_text().replace(str(net.keys), str(leaders), 1))
    net.leader = lambda slot, lane=0: int(slot % TURN > 0)
    a, peer, b = net.hosts
    net.make_spare(b)
    for host, key in (a, 0), (peer, 1), (b, 0):
        host.start()
        host.start_signer(net.signing_key(key))
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    time.sleep(3)
    a.stop_signer()
    b.stop_signer()
    moved = shutil.copy(net.signing_key(0), folder / "moved.key")
    shutil.copytree(f"{net.signing_key(0)}.slots", f"{moved}.slots")
    (folder / "moved.key.slots" / net.keys[0] / net.cluster).write_text(f"{net.slot()}\n")
    a.start_signer(moved, folder / "record-a")
    b.start_signer(net.signing_key(0))
    time.sleep(1)
    since = time.time()

    def seen():
        blocks = [it.complete.info for _, it in b.told("complete", since)]
        return [it.block for it in blocks if it.signer.hex() == net.keys[0]]

    later = rig.until(seen, "the spare to see a later block")[0]
    time.sleep(0.6)
    if not rig.CONTROL:
        b.stop()
        b.start()
    b.cli("status", "--wait", 20)
    assert isinstance(b.read(later.id), bytes)
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    print(f"the spare holds the block of slot {later.slot};", b.cli("take-over", check=False).said)
    time.sleep(2.2 * TURN * net.slot_len)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (a, b)]
    twice, proofs = sorted(slots[0] & slots[1]), len(peer.told("equivocation"))
    return bool(twice or proofs), f"signed twice: {twice}; the peer has {proofs} proofs"


rig.main(trial)
