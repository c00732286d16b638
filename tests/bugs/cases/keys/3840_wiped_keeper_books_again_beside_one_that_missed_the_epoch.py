"""3840: the same with ledgers, where only one keeper and the leader restart.

The stakes are 100 (the leader), 1000, 1000 and 1000. The third keeper is cut off while the second epoch begins, and the leader signs a slot of it.
The second keeper goes down, the first is wiped, and the cut ends. After 7 s both are given the epoch, and the leader comes back with an empty
folder and a false floor. In the control, the third keeper has the epoch in time. It builds on the rig of cases/keys.
"""

import shutil
import time

import rig


def start(host):
    host.start()
    host.must("SetRoot", rig.pb.SetRootRequest(cut=rig.pb.Cut(tips=[b""]), last=True))
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=0))


def lead(leader, slot, data, others):
    """Returns the id of the block, or else None."""
    for it in (leader, *others):
        it.must("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(leader.net.keys[leader.validator])))
    end = time.time() + 10
    while (reply := leader.publish(slot, None, data))[0] != "OK" and time.time() < end:
        time.sleep(0.1)
    print(f"slot {slot}, {data}: {reply[0]}", reply[1].block.id.hex()[:16] if reply[0] == "OK" else reply[1][:110])
    return reply[1].block.id if reply[0] == "OK" else None


def trial(folder):
    members = {n: {"stake": it} for n, it in enumerate([100, 1000, 1000, 1000])}
    net = rig.Net(folder, 4, last=49, members=members, consensus=True, books=True, leaders=[0])
    later = net.add_epoch(1_000_000, leaders=[0]).message()
    hosts = leader, a, b, c = [net.host(n) for n in range(4)]
    for host in hosts:
        start(host)
    assert lead(leader, 1, b"early", hosts[1:])
    rig.cut_off(7503)
    for host in hosts if rig.CONTROL else hosts[:3]:
        host.must("AddEpoch", later)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    b.stop()
    a.stop()
    a.wipe()
    shutil.rmtree(a.folder / "node.key.terms")
    rig.cut_off()
    start(a)
    time.sleep(7)
    leader.stop()
    leader.wipe()
    start(leader)
    for host in (a, c, leader):
        host.must("AddEpoch", later)
    second = lead(leader, 100, b"two", [a, c])
    return second and second != first, f"the second block is signed: {bool(second)}"


rig.main(trial)
