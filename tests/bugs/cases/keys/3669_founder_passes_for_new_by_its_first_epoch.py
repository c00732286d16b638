"""3669: a keeper that once had most of the stake passes for new after losing its disk, although all stakes are equal now.

It had 90% in the validator file's epoch, which is long over. It comes back with an empty disk, and gets the present epoch 1 s after its start.
The leader loses its data folder and gets a false floor. The third keeper is cut off during the first block. In the control it had 25%.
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
    members = {n: {"stake": 27_000 if n == 1 and not rig.CONTROL else 1000} for n in range(4)}
    net = rig.Net(folder, 4, last=49, members=members, consensus=True, books=True, leaders=[0])
    later = net.add_epoch(1_000_000, range(4), leaders=[0]).message()
    hosts = leader, a, b, c = [net.host(n) for n in range(4)]
    for host in hosts:
        start(host)
        host.must("AddEpoch", later)
    assert lead(leader, 1, b"early", hosts[1:])
    rig.cut_off(7503)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    a.stop()
    rig.cut_off()
    a.wipe()
    shutil.rmtree(a.folder / "node.key.terms")
    start(a)
    time.sleep(1)
    a.must("AddEpoch", later)
    time.sleep(5)
    leader.stop()
    leader.wipe()
    start(leader)
    leader.must("AddEpoch", later)
    second = lead(leader, 100, b"two", [a, b, c], 7)
    return second and second != first, f"the second block is signed: {bool(second)}; a peer has {proofs(b)} proofs"


rig.main(trial)
