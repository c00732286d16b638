"""3742: a keeper that has lost its file passes for new although it reaches a member that knows the old one, and a slot is signed twice.

The stakes are 55%, 15%, 15% and 15%. The leader and one keeper come back with empty disks, the leader with a false floor. Of the two sound
keepers, one was cut off during the first block and the other is cut off now. In the control, the stakes are equal.
"""

import shutil
import time

import rig


def start(host, floor=0):
    host.start()
    host.must("SetRoot", rig.pb.SetRootRequest(cut=rig.pb.Cut(tips=[b""]), last=True))
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=floor))


def lead(leader, slot, data, others, seconds=10):
    """Returns the id of the block, or else None."""
    for it in (leader, *others):
        it.must("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(leader.net.keys[leader.validator])))
    end = time.time() + seconds
    while (reply := leader.publish(slot, None, data))[0] != "OK" and time.time() < end:
        time.sleep(0.1)
    print(f"slot {slot}, {data}: {reply[0]}", "" if reply[0] == "OK" else reply[1][:110])
    return reply[1].block.id if reply[0] == "OK" else None


def proofs(host):
    return len(rig.until(lambda: list(host.api.ListProofs(rig.pb.ListProofsRequest(), timeout=5)), None, 5))


def trial(folder):
    members = {n: {"stake": it} for n, it in enumerate([25] * 4 if rig.CONTROL else [55, 15, 15, 15])}
    net = rig.Net(folder, 4, last=1_000_000, members=members, consensus=True, books=True, leaders=[0])
    hosts = leader, a, b, c = [net.host(n) for n in range(4)]
    for host in hosts:
        start(host)
    assert lead(leader, 1, b"early", hosts[1:])
    time.sleep(1)
    rig.cut_off(7503)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    for host in (leader, a):
        host.stop()
        host.wipe()
        shutil.rmtree(host.folder / "node.key.terms")
    rig.cut_off(7502)
    start(leader)
    start(a)
    time.sleep(2)
    print("the third keeper has:", *[it for path in (c.folder / "node.key.terms").glob("*.bookings") for it in path.read_text().splitlines() if net.keys[1] in it])
    second = lead(leader, 100, b"two", [a, c], 7)
    rig.cut_off()
    return second and second != first, f"the second block is signed: {bool(second)}; a peer has {proofs(b)} proofs"


rig.main(trial)
