"""A follower of trusted upstreams never gets an epoch that passed while it was down, and so never reports that epoch's equivocation.

Slots follow consensus, and each epoch lists its leaders. The follower is down for the second of three epochs. In it, a leader signs
a slot twice (an unchanged node, wiped and given a false floor), and consensus skips that slot. The follower comes back and catches up.

    --control   the follower comes back before the root leaves the second epoch
    --leaver    the equivocator is a member of the second epoch only
"""
import shutil
import sys
import time

from rig import *


def main():
    a, b, c, x, f = cluster("--nodes", 3, "--followers", 2, "--consensus-slots", "--last-slot", 9, "--max-block-bytes", "1MB")
    f.trust(a.start(), b.start())
    c.start(), x.start(), f.start()
    cheat, tip = x if "--leaver" in sys.argv else c, None
    second = pb.Epoch(first_slot=10, last_slot=59, validators=[n.entry() for n in (a, b, c, x)], leaders=[a.key, cheat.key])
    third = pb.Epoch(first_slot=60, last_slot=9999, validators=[n.entry() for n in (a, b, c)], leaders=[a.key])
    def grow(*slots):
        nonlocal tip
        for slot in slots:
            for n in a, b:
                n.open_slot(slot, a)
            tip = a.publish(slot, tip, b"block")
            for n in a, b:
                n.set_cut([tip])
            time.sleep(0.4)
    proofs = lambda n: [(p.slot, p.leader_confirmed) for p in n.call("ListProofs", pb.ListProofsRequest())]
    a.allow_signing(0)
    grow(1, 2)
    until(lambda: f.status().root.slot == 2, 15, "the follower's first root")
    f.stop(signal.SIGTERM)
    for n in a, b, c, x:
        n.call("AddEpoch", second), n.call("AddEpoch", third)
    grow(10)
    for n in a, b:
        n.open_slot(11, cheat)
    drop(f"udp dport {cheat.port}")
    for version in b"a", b"b":
        cheat.stop(), shutil.rmtree(cheat.folder / "data"), cheat.cli("format")
        cheat.start().allow_signing(0), cheat.call("AddEpoch", second), cheat.open_slot(11, cheat)
        cheat.publish(11, tip, version * 5000)
    until(lambda: proofs(a) == proofs(b) == [(11, True)], 15, "the validators' proofs")
    cheat.stop()
    grow(12, 14)
    if not CONTROL:
        grow(60)
    events = f.start().watch(from_slot=2)
    until(lambda: f.status().root.slot == tip.slot, 20, "catching up")
    grow(*range(61, 120))
    status = f.status()
    told = [kind for it in events if (kind := it.WhichOneof("kind")) in ("equivocation", "unconfirmed_proof")]
    print(f"follower: current {status.current}, epochs {status.epochs}, refusal {status.feed.refusal!r}, proofs {proofs(f)}, events {told}")
    assert status.root.slot > 100
    if "equivocation" not in told:
        return "a follower that has the whole chain does not report the equivocation that both its upstreams report"
run(main)
