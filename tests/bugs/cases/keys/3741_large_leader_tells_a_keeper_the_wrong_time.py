"""3741: bug 3668 is still there if the leader has much stake: a slot is signed twice after its clock and that of ONE keeper of three go back.

The stakes are 55%, 15%, 15% and 15%. Both restart 4.5 s behind, the leader wiped and with a false floor, and are cut off from the other two
for 4 s. The keeper takes itself and the leader for the two thirds that tell the time. In the control, the stakes are equal.
"""

import time

import rig


def start(host):
    host.start()
    host.must("SetRoot", rig.pb.SetRootRequest(cut=rig.pb.Cut(tips=[b""]), last=True))
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=0))


def trial(folder):
    members = {n: {"stake": it} for n, it in enumerate([25] * 4 if rig.CONTROL else [55, 15, 15, 15])}
    net = rig.Net(folder, 4, last=1_000_000, members=members, slot_ms=2000, books=True, leaders=[0])
    hosts = leader, a, b, _ = [net.host(n) for n in range(4)]
    for host in hosts:
        start(host)
    net.wait_for(1)
    rig.cut_off(7503)
    slot = 5
    net.wait_for(slot)
    code, first = leader.publish(slot, None, b"one")
    assert code == "OK", first
    time.sleep(0.1)
    leader.stop()
    a.stop()
    rig.drop(*[f"udp {x} {{ 7500, 7501 }} udp {y} {{ 7502, 7503 }}" for x, y in (("sport", "dport"), ("dport", "sport"))])
    leader.wipe()
    for host in (a, leader):
        host.set_clock(-4.5)
        start(host)
    assert time.time() < net.start_of(slot) + 1.4, "the restart was too slow"
    time.sleep(net.start_of(slot) + 4.2 - time.time())
    rig.cut_off()
    time.sleep(0.4)
    code, second = leader.publish(slot, None, b"two")
    proofs = rig.until(lambda: list(b.api.ListProofs(rig.pb.ListProofsRequest(), timeout=5)), None, 6)
    return code == "OK" and second.block.id != first.block.id, f"the second block got {code} {'' if code == 'OK' else second[:110]}; a peer has {len(proofs)} proofs"


rig.main(trial)
